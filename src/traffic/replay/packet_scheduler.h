#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "base/prefetch.h"
#include "packet/flow_key.h"
#include "packet/packet_parser.h"

namespace flowring {

/// Decides when each packet of a replay may be submitted, so that connections run in parallel and
/// each one's packets are decided in capture order. Free of I/O; not thread-safe.
///
/// Connections are hashed to a fixed number of FIFO queues; a collision only costs parallelism. The
/// client keeps the order of packets that share an ingress, so a queue releases a whole run of
/// packets of one class, and the next run once all of them have their verdicts.
class PacketScheduler {
 public:
  using SlotIndex = std::uint32_t;
  using QueueIndex = std::uint32_t;
  /// The queue of orphan fragments, which depend on nothing.
  static constexpr QueueIndex kOrphanQueue = 1U << 16U;

  /// A kExclusive packet changes its record in a second step, which a packet of the same run would
  /// overtake.
  enum class PacketClass : std::uint8_t { kForward, kReverse, kLaterFragment, kExclusive };

  struct Slot {
    std::uint64_t packet_index = 0;
    TimePoint submit_time;
    SlotIndex next_slot = 0;
    QueueIndex queue_index = kOrphanQueue;
    PacketClass packet_class = PacketClass::kLaterFragment;
    ParsedPacket packet;

    /// Consecutive for the two directions, so they use different interface cards.
    std::size_t get_ingress_index() const {
      return queue_index + static_cast<std::size_t>(packet_class);
    }
  };

  /// Stores a packet, in the queue of its connection or, for a later fragment, in kOrphanQueue.
  /// Invalidates references to slots.
  template <typename Address>
  SlotIndex allocate_slot(const PacketSteps<Address>& steps, std::uint64_t packet_index);

  Slot& get_slot(SlotIndex slot_index) { return slots_[slot_index]; }

  /// Marks an allocated packet for the queue that its slot names, and prefetches that queue.
  void stage_packet(SlotIndex slot_index);
  /// Appends the staged packets to their queues, in order.
  void enqueue_staged_packets();

  /// The caller submits ready packets in this order.
  bool has_ready_packet() const { return ready_list_.head != kNoSlot; }
  SlotIndex peek_ready_packet() const { return ready_list_.head; }
  void pop_ready_packet() { pop_slot(ready_list_); }

  void prefetch_queue(SlotIndex slot_index) const {
    prefetch_line(&queues_[slots_[slot_index].queue_index]);
  }

  /// Frees the slot of a packet that has its verdict, and releases those that waited for it.
  void complete_packet(SlotIndex slot_index);

  /// Ignores staged packets.
  bool is_queue_empty(QueueIndex queue_index) const {
    return queues_[queue_index].active_count == 0;
  }
  /// Returns the number of packets that are ready or submitted.
  std::size_t get_active_count() const { return active_count_; }
  std::size_t get_allocated_count() const { return slots_.size() - free_slots_.size(); }

 private:
  static constexpr SlotIndex kNoSlot = UINT32_MAX;

  struct SlotList {
    SlotIndex head = kNoSlot;
    SlotIndex tail = kNoSlot;
  };

  struct Queue {
    SlotList waiting_list;
    std::uint32_t active_count = 0;
    PacketClass active_class = PacketClass::kForward;
  };

  void push_slot(SlotList& list, SlotIndex slot_index);
  SlotIndex pop_slot(SlotList& list);
  void release_packets(Queue& queue);

  std::vector<Queue> queues_ = std::vector<Queue>(kOrphanQueue + 1);
  std::vector<Slot> slots_;
  std::vector<SlotIndex> free_slots_;
  std::vector<SlotIndex> staged_slots_;
  SlotList ready_list_;
  std::size_t active_count_ = 0;
};

}  // namespace flowring
