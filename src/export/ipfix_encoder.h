#pragma once

#include <bitset>
#include <string>

#include "base/clock.h"
#include "cluster/flow_record.h"
#include "export/message_encoder.h"
#include "packet/flow_hasher.h"

namespace flowring {

/// IPFIX (RFC 7011), with the reverse elements of RFC 5103. docs/flow-log.md lists the elements.
class IpfixEncoder final : public MessageEncoder {
 public:
  /// With `is_datagram`, each message fits an Ethernet frame, and templates are repeated.
  IpfixEncoder(const FlowHasher& hasher, std::uint32_t observation_domain_id, bool is_datagram);

  void restart_session() override;
  void encode_records(ByteSpan records, const Sender& send) override;

 private:
  void append_record(const FlowRecord& record, const Sender& send);
  void append_template(const FlowRecord& record, std::uint16_t template_id);
  void start_set(std::uint16_t set_id);
  void finish_set();
  void finish_message(const Sender& send);

  FlowHasher hasher_;
  std::uint32_t observation_domain_id_;
  bool is_datagram_;

  /// The data records of the session's earlier messages, and of this one.
  std::uint32_t sequence_number_ = 0;
  std::uint32_t record_count_ = 0;
  /// By template id, from the first.
  std::bitset<16> is_template_sent_;
  TimePoint template_expiry_time_ = TimePoint::min();

  std::vector<char> buffer_;
  /// The end of the message in `buffer_`.
  char* end_ = nullptr;
  /// The open set, or nullptr.
  char* set_ = nullptr;
  std::uint16_t set_id_ = 0;
};

}  // namespace flowring
