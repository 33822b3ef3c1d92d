#pragma once

#include <vector>

#include <boost/container/vector.hpp>

#include "transport/shared_memory/shared_memory_link.h"

namespace flowring {

/// Reads one duty cycle's messages from a node's polled shared memory links. Not thread-safe.
///
/// A header that another core wrote takes about 250 ns to load, and says where the next one is. So
/// the links are read in rounds of one message each, within which those loads overlap.
class LinkPoller {
 public:
  /// See TransportConfig::has_long_cycles.
  explicit LinkPoller(bool has_long_cycles)
      : cycle_byte_budget_(has_long_cycles ? 2 * kCycleByteBudget : kCycleByteBudget),
        link_byte_budget_(has_long_cycles ? cycle_byte_budget_ : kChannelByteBudget) {}

  /// Appends messages that stay valid until the next call.
  void read_messages(std::span<SharedMemoryLink* const> links, TimePoint now,
                     std::vector<InboundMessage>& messages);

  /// Makes the next read_messages() include the control channels, which most calls omit.
  void schedule_control_poll() { next_control_poll_time_ = {}; }

  /// Call before `link` is destroyed.
  void remove_link(const SharedMemoryLink* link) { std::erase(read_links_, link); }

 private:
  struct ReadyLink {
    SharedMemoryLink* link;
    /// Read in this cycle.
    std::size_t byte_count;
  };

  void read_data_messages(std::span<SharedMemoryLink* const> links,
                          std::vector<InboundMessage>& messages);
  std::span<ReadyLink> find_ready_links(std::span<SharedMemoryLink* const> links);

  std::size_t cycle_byte_budget_;
  std::size_t link_byte_budget_;
  boost::container::vector<ReadyLink> ready_links_;
  /// The links whose data messages the next cycle releases.
  std::vector<SharedMemoryLink*> read_links_;
  /// The link at which the last cycle ran out of budget. Only compared, so it may be stale.
  const SharedMemoryLink* first_deferred_link_ = nullptr;
  TimePoint next_control_poll_time_{};
};

}  // namespace flowring
