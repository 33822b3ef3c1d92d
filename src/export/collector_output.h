#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/clock.h"
#include "export/message_encoder.h"
#include "export/record_output.h"
#include "transport/file_descriptor.h"

namespace flowring {

struct CollectorConfig {
  /// "HOST:PORT", with an IPv6 address in brackets.
  std::string endpoint;
  bool uses_tcp = false;
  /// UDP has no flow control, and a burst would overflow the collector's socket.
  std::uint32_t max_datagrams_per_second = 50'000;
};

/// Sends records to a collector. After an error, it connects again and repeats the whole batch,
/// until `is_aborted`. It reports errors and recoveries on standard error.
///
/// Over TCP, a batch is written once the collector's host has acknowledged every byte.
class CollectorOutput final : public RecordOutput {
 public:
  /// Throws std::invalid_argument for a malformed endpoint.
  CollectorOutput(const CollectorConfig& config, std::unique_ptr<MessageEncoder> encoder,
                  const std::atomic<bool>& is_aborted);

  void write_records(ByteSpan records) override;

 private:
  void connect_socket();
  void send_records(ByteSpan records);
  void send_bytes(std::string_view bytes);
  void send_datagram(std::string_view message);
  void wait_until_writable() const;
  void wait_until_delivered() const;
  void check_socket() const;

  CollectorConfig config_;
  std::string host_;
  std::string port_;
  std::unique_ptr<MessageEncoder> encoder_;
  const std::atomic<bool>& is_aborted_;
  FileDescriptor socket_;
  std::size_t connection_count_ = 0;
  TimePoint next_datagram_time_ = TimePoint::min();
  /// Empty while the collector takes the records.
  std::string last_error_;
};

}  // namespace flowring
