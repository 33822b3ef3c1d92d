#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "packet/fragment_extent.h"
#include "traffic/replay/packet_scheduler.h"

namespace flowring {

/// Feeds packets to a PacketScheduler, and puts each later fragment behind the first fragment of
/// its datagram. Free of I/O; not thread-safe.
///
/// A replay compresses time and runs connections out of order. Without this, a later fragment could
/// time out while its first fragment is still queued, or find the record of an earlier datagram
/// with the same identifier.
class FragmentMatcher {
 public:
  /// A later fragment is submitted as an orphan if this many packets pass without its first.
  static constexpr std::uint64_t kLookaheadPacketCount = 16384;

  explicit FragmentMatcher(PacketScheduler& scheduler) : scheduler_(scheduler) {}

  /// Requires can_add_packet().
  template <typename Address>
  void add_packet(const PacketSteps<Address>& steps, std::uint64_t packet_index) {
    const SlotIndex slot_index = scheduler_.allocate_slot(steps, packet_index);
    const Descriptor<Address>& last_step = steps.get_all_descriptors().back();
    if (last_step.kind < PacketKind::kLaterFragment) [[likely]] {
      scheduler_.stage_packet(slot_index);
      return;
    }
    DatagramKey key{};
    std::memcpy(key.data(), &last_step, offsetof(Descriptor<Address>, kind));
    key.back() = sizeof(Address);
    add_fragment({key, FragmentExtent::from_sequence(last_step.sequence), slot_index});
  }

  bool can_add_packet() const { return !blocked_fragment_ && history_.size() < kMaxHistoryLength; }

  /// Resumes blocked work and discards old state. `read_count` packets have been read, and the
  /// first `decided_count` have verdicts.
  void advance_window(std::uint64_t read_count, std::uint64_t decided_count);

  /// Stops waiting for the first fragments of the packets before `end_index`.
  void release_orphans(std::uint64_t end_index);

 private:
  using SlotIndex = PacketScheduler::SlotIndex;
  using DatagramKey = std::array<std::uint8_t, sizeof(FlowKey<Ipv6Address>)>;
  static constexpr std::size_t kMaxHistoryLength = std::size_t{1} << 18U;

  struct Fragment {
    DatagramKey key;
    FragmentExtent extent;
    SlotIndex slot_index;
  };

  struct Reassembly {
    bool has_first_fragment = false;
    std::uint32_t received_length = 0;
    std::uint32_t total_length = UINT32_MAX;
    boost::container::small_vector<std::uint16_t, 4> received_offsets;

    /// Ignores a duplicate.
    void add_extent(FragmentExtent extent);
  };

  /// The latest datagram with one key.
  struct Datagram {
    Reassembly reassembly;
    std::optional<PacketScheduler::QueueIndex> queue_index;  ///< Of the latest first fragment.
    std::vector<SlotIndex> held_slots;
    std::uint64_t last_packet_index = 0;
  };

  struct Arrival {
    DatagramKey key;
    std::uint64_t packet_index;
  };

  void add_fragment(const Fragment& fragment);
  void enqueue_held_fragments(Datagram& datagram, PacketScheduler::QueueIndex queue_index);

  PacketScheduler& scheduler_;
  boost::unordered_flat_map<DatagramKey, Datagram> datagrams_;
  std::deque<Arrival> history_;
  std::deque<Arrival> held_arrivals_;
  /// A first fragment that would overwrite a record which another queue's packets have yet to read.
  std::optional<Fragment> blocked_fragment_;
};

}  // namespace flowring
