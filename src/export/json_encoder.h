#pragma once

#include <string>
#include <vector>

#include "export/message_encoder.h"
#include "packet/flow_hasher.h"

namespace flowring {

/// One JSON object on each line, in ASCII. A message has many whole lines.
class JsonEncoder final : public MessageEncoder {
 public:
  /// Every line starts with this.
  static constexpr std::string_view kLinePrefix = R"({"event":")";
  /// Exceeds the longest line plus the overrun of a LineWriter.
  static constexpr std::size_t kMaxLineSize = 2048;

  explicit JsonEncoder(const FlowHasher& hasher) : hasher_(hasher) {}

  void encode_records(ByteSpan records, const Sender& send) override;

 private:
  FlowHasher hasher_;
  std::vector<char> buffer_ = std::vector<char>(256 << 10);
};

/// One message of RFC 5424 for each record, whose text is the record's JSON object.
class SyslogEncoder final : public MessageEncoder {
 public:
  /// With `has_length_prefix`, messages have the octet counting of RFC 6587, for TCP.
  SyslogEncoder(const FlowHasher& hasher, std::string host_name, bool has_length_prefix)
      : hasher_(hasher), host_name_(std::move(host_name)), has_length_prefix_(has_length_prefix) {}

  void encode_records(ByteSpan records, const Sender& send) override;

 private:
  FlowHasher hasher_;
  std::string host_name_;
  bool has_length_prefix_;
};

}  // namespace flowring
