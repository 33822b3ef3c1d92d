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
/// packets of one direction, and the next run once all of them have their verdicts.
///
/// That costs a round trip for each change of direction, so a busy connection falls behind. But
/// once data has travelled both ways, further data packets leave a record's state as it is, and
/// their order matters only within a direction. The queue then releases them together, except the
/// last, which keeps the next packet behind all of them.
class PacketScheduler {
 public:
  using SlotIndex = std::uint32_t;
  using QueueIndex = std::uint32_t;

  struct alignas(64) Slot {
    std::uint64_t packet_index = 0;
    TimePoint submit_time;
    SlotIndex next_slot = 0;
    QueueIndex queue_index = 0;
    bool is_reversed = false;
    /// The packet is a run by itself: it has two steps, or later packets need the record that it
    /// may be refused.
    bool is_exclusive = false;
    /// Submitting the packet again after a refusal changes no other packet's verdict.
    bool can_retry = false;
    /// It stands for the fragments of a datagram.
    bool is_reassembled = false;
    ParsedPacket packet;

    /// Consecutive for the two directions, so they use different interface cards.
    std::uint32_t get_ingress_index() const { return queue_index + (is_reversed ? 1 : 0); }
  };

  /// Parses `frame` into a slot. Returns the parser's result instead if that is a verdict or a
  /// fragment. Invalidates references to slots, and its previous result.
  const ParsedPacket* stage_packet(const CapturedFrame& frame, std::uint64_t packet_index);
  /// As stage_packet(), for the result of FragmentAssembler.
  void stage_datagram(const AnyPacketSteps& steps, std::uint64_t packet_index);

  Slot& get_slot(SlotIndex slot_index) { return slots_[slot_index]; }

  /// Appends the staged packets to their queues, in order.
  void enqueue_staged_packets();

  /// The caller submits ready packets in this order.
  bool has_ready_packet() const { return ready_list_.head != kNoSlot; }
  SlotIndex peek_ready_packet() const { return ready_list_.head; }
  void pop_ready_packet() { pop_slot(ready_list_); }
  /// Makes a submitted packet ready again.
  void retry_packet(SlotIndex slot_index) { push_slot(ready_list_, slot_index); }

  void prefetch_queue(SlotIndex slot_index) const {
    prefetch_line(&queues_[slots_[slot_index].queue_index]);
  }

  /// Frees the slot of a packet that has its verdict, and releases those that waited for it.
  void complete_packet(SlotIndex slot_index);

  /// Returns the number of packets that are ready or submitted.
  std::size_t get_active_count() const { return active_count_; }
  std::size_t get_allocated_count() const { return slots_.size() - free_slots_.size(); }

 private:
  static constexpr SlotIndex kNoSlot = UINT32_MAX;
  static constexpr QueueIndex kQueueCount = 1U << 16U;

  struct SlotList {
    SlotIndex head = kNoSlot;
    SlotIndex tail = kNoSlot;
  };

  struct Queue {
    SlotList waiting_list;
    std::uint32_t active_count = 0;
    /// The direction of the last released packet.
    bool is_reversed = false;
    /// The active packets are an exclusive one, or have both directions.
    bool is_exclusive = false;
    /// Among the consecutive data packets of one connection that end with the next packet.
    std::uint8_t direction_change_count = 0;
    /// The last released packet is one of those.
    bool is_in_data_sequence = false;
  };

  /// Returns the slot that stage_free_slot() takes next.
  Slot& prepare_free_slot();
  void stage_free_slot(std::uint64_t packet_index, bool is_reassembled);
  template <typename Address>
  static void classify_packet(const PacketSteps<Address>& steps, Slot& slot);
  void push_slot(SlotList& list, SlotIndex slot_index);
  SlotIndex pop_slot(SlotList& list);
  void release_packets(Queue& queue);

  std::vector<Queue> queues_ = std::vector<Queue>(kQueueCount);
  std::vector<Slot> slots_;
  std::vector<SlotIndex> free_slots_;
  std::vector<SlotIndex> staged_slots_;
  SlotList ready_list_;
  std::size_t active_count_ = 0;
};

}  // namespace flowring
