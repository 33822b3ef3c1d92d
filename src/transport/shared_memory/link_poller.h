#pragma once

#include <array>
#include <vector>

#include "base/sparse_array.h"
#include "transport/data_reader.h"
#include "transport/shared_memory/shared_memory_link.h"

namespace flowring {

/// A node's links by their index, which also selects their doorbells.
using LinkArray = SparseArray<SharedMemoryLink>;

/// Reads one duty cycle's messages from a node's shared memory links. Not thread-safe.
///
/// A writer announces messages by setting a bit of NodeStatus::doorbells, so a cycle touches no
/// idle link. That costs two more cache-line transfers. A limited number of data queues that have
/// had a message since the last sleep are therefore polled instead.
class LinkPoller {
 public:
  /// All arguments must outlive the poller.
  LinkPoller(const TransportConfig& config, LinkArray& links, NodeStatus& status)
      : links_(links), status_(status), data_reader_(config.has_long_cycles) {}

  /// Makes the next read_messages() read `link`, and later ones answer its doorbells.
  void schedule_read(SharedMemoryLink& link);
  /// Call before `link` is destroyed.
  void remove_link(SharedMemoryLink& link);

  /// Appends messages that stay valid until the next call. Returns whether any is a data message.
  bool read_messages(std::vector<InboundMessage>& messages);

  /// Makes all writers use the doorbells. Call has_input() after a sequentially consistent fence.
  void stop_polling();
  bool has_input();

  std::size_t get_polled_link_count() const { return polled_link_count_; }

 private:
  /// One bit for each of kLinksPerDoorbell consecutive links.
  struct LinkGroup {
    /// Other links are not read. A removed link's writer can still ring its doorbell.
    std::uint64_t enabled_mask = 0;
    /// The links whose data queue every cycle reads.
    std::uint64_t polled_mask = 0;
    /// By channel: the links that the next cycle reads, whatever their doorbells.
    std::array<std::uint64_t, kChannels.size()> scheduled_masks{};
  };

  template <typename Visitor>
  void visit_links(std::size_t group_index, std::uint64_t mask, const Visitor& visit);
  LinkGroup& get_group(const SharedMemoryLink& link) {
    return groups_[link.get_index() / kLinksPerDoorbell];
  }
  std::uint64_t take_announced_links(std::size_t group_index, Channel channel);
  void schedule_read(SharedMemoryLink& link, Channel channel);
  void read_control_messages(SharedMemoryLink& link, std::vector<InboundMessage>& messages);
  void poll_or_schedule(SharedMemoryLink& link);

  LinkArray& links_;
  NodeStatus& status_;
  DataReader<SharedMemoryLink, /*kReadsInRounds=*/true> data_reader_;
  std::vector<SharedMemoryLink*> candidate_links_;
  /// The links whose data messages the next cycle releases.
  std::vector<SharedMemoryLink*> read_links_;
  std::size_t polled_link_count_ = 0;
  std::size_t group_count_ = 0;
  std::array<LinkGroup, kMaxLinkCount / kLinksPerDoorbell> groups_{};
};

}  // namespace flowring
