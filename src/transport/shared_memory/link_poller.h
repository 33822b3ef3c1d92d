#pragma once

#include <vector>

#include "transport/data_reader.h"
#include "transport/shared_memory/shared_memory_link.h"

namespace flowring {

/// Reads one duty cycle's messages from a node's polled shared memory links. Not thread-safe.
class LinkPoller {
 public:
  explicit LinkPoller(const TransportConfig& config);

  /// Appends messages that stay valid until the next call.
  void read_messages(std::span<SharedMemoryLink* const> links, TimePoint now,
                     std::vector<InboundMessage>& messages);

  /// Makes the next read_messages() include the control channels, which most calls omit.
  void schedule_control_poll() { next_control_poll_time_ = {}; }

  /// Call before `link` is destroyed.
  void remove_link(const SharedMemoryLink* link) { std::erase(read_links_, link); }

 private:
  DataReader<SharedMemoryLink, /*kReadsInRounds=*/true> data_reader_;
  /// The links whose data messages the next cycle releases.
  std::vector<SharedMemoryLink*> read_links_;
  Duration control_poll_interval_;
  TimePoint next_control_poll_time_{};
};

}  // namespace flowring
