#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include <boost/unordered_map.hpp>

#include "base/clock.h"
#include "base/fifo.h"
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
///
/// A fragment is released only after the previous one with its addresses and identifier, and a
/// later fragment at once after it. One that precedes its first fragment is released directly
/// before it, or after every earlier packet while that one has not been read. The client thus gets
/// the fragments of a datagram in order and together, however long the queue of its connection is.
class PacketScheduler {
  struct Datagram;

 public:
  using SlotIndex = std::uint32_t;
  using QueueIndex = std::uint32_t;

  struct alignas(64) Slot {
    std::uint64_t packet_index = 0;
    TimePoint submit_time;
    /// Of a fragment.
    Datagram* datagram = nullptr;
    SlotIndex next_slot = 0;
    /// The blocked fragment that waits for this one.
    SlotIndex next_fragment = 0;
    /// Of a first fragment: the earliest of the fragments that precede it and wait for it.
    SlotIndex preceding_fragment = 0;
    QueueIndex queue_index = 0;
    bool is_reversed = false;
    /// The packet is a run by itself: it has two steps, or later packets need the record that it
    /// may be refused.
    bool is_exclusive = false;
    /// Submitting the packet again after a refusal changes no other packet's verdict.
    bool can_retry = false;
    /// Until the previous fragment of its Datagram is released.
    bool is_blocked = false;
    /// It precedes its first fragment. Until all earlier packets are released.
    bool is_early_fragment = false;
    bool is_released = false;
    /// For the caller.
    bool was_refused = false;
    ParsedPacket packet;

    bool is_later_fragment() const { return queue_index == kFragmentQueue; }
    /// Consecutive for the two directions, so they use different interface cards.
    std::uint32_t get_ingress_index() const { return queue_index + (is_reversed ? 1 : 0); }
  };

  /// Parses `frame` into a slot, or returns the parser's verdict.
  /// Invalidates references to slots, and its previous result.
  const Verdict* stage_packet(const CapturedFrame& frame, std::uint64_t packet_index);

  Slot& get_slot(SlotIndex slot_index) { return slots_[slot_index]; }

  /// Appends the staged packets to their queues, in order.
  void enqueue_staged_packets();

  /// The caller submits ready packets in this order.
  bool has_ready_packet() const { return ready_list_.head != kNoSlot; }
  SlotIndex peek_ready_packet() const { return ready_list_.head; }
  void pop_ready_packet() { pop_slot(ready_list_); }
  /// Returns false if another attempt could change another packet's verdict. That of a fragment
  /// would join a later datagram with its identifier.
  bool can_retry_packet(SlotIndex slot_index) const;
  /// Makes a submitted packet ready again.
  void retry_packet(SlotIndex slot_index) { push_slot(ready_list_, slot_index); }

  void prefetch_queue(SlotIndex slot_index) const {
    prefetch_line(&queues_[slots_[slot_index].queue_index]);
  }

  /// Frees the slot of a packet that has its verdict, and releases those that waited for it.
  void complete_packet(SlotIndex slot_index, Verdict verdict);

  /// Returns the number of packets that are ready or submitted.
  std::size_t get_active_count() const { return active_count_; }
  std::size_t get_allocated_count() const { return slots_.size() - free_slots_.size(); }
  std::size_t get_datagram_count() const { return datagrams_.size(); }

 private:
  static constexpr SlotIndex kNoSlot = UINT32_MAX;
  /// Only counts the later fragments, which name no connection. Lower indexes are for connections.
  static constexpr QueueIndex kFragmentQueue = 1U << 16U;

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

  struct DelayedPacket {
    std::uint64_t packet_index;
    SlotIndex slot_index;
  };

  /// The size of an address, the identifier and both addresses.
  using DatagramKey = std::array<std::uint32_t, 10>;

  /// The latest datagram with one key.
  struct Datagram {
    /// The allocated slots of all datagrams with the key.
    std::uint32_t slot_count = 0;
    std::uint32_t byte_count = 0;
    /// 0 until the last fragment has been read.
    std::uint32_t length = 0;
    bool has_first_fragment = false;
    std::uint64_t start_index = 0;
    /// The datagram's earliest fragment, and the one for which that was blocked.
    SlotIndex start_slot = kNoSlot;
    SlotIndex blocking_slot = kNoSlot;
    /// The latest fragment.
    DelayedPacket fragment{0, kNoSlot};

    bool is_complete() const { return length != 0 && byte_count >= length; }
  };

  template <typename Address>
  void link_fragment(const PacketSteps<Address>& steps, SlotIndex slot_index);
  /// Lets the first fragment `slot_index` take the position of the early ones in their chain.
  void attach_early_fragments(const Datagram& datagram, SlotIndex slot_index);
  /// Bounds `datagrams_`. `packet_index` is that of the packet that is being read.
  void remove_unused_datagrams(std::uint64_t packet_index);
  template <typename Address>
  static void classify_packet(const PacketSteps<Address>& steps, Slot& slot);
  void push_slot(SlotList& list, SlotIndex slot_index);
  SlotIndex pop_slot(SlotList& list);
  void release_packets(Queue& queue);
  /// Releases a packet and the later fragments that waited only for it.
  void release_packet(SlotIndex slot_index);
  void release_unblocked_queues();
  void release_early_fragments();

  std::vector<Queue> queues_ = std::vector<Queue>(kFragmentQueue + 1);
  /// Slots point to its values.
  boost::unordered_map<DatagramKey, Datagram> datagrams_;
  std::size_t max_datagram_count_ = 0;
  /// Those whose first fragment has been unblocked since the last release_unblocked_queues().
  std::vector<QueueIndex> unblocked_queues_;
  std::vector<Slot> slots_;
  std::vector<SlotIndex> free_slots_;
  std::vector<SlotIndex> staged_slots_;
  /// The packets that were not released at once, in capture order.
  Fifo<DelayedPacket> delayed_packets_;
  SlotList ready_list_;
  std::size_t active_count_ = 0;
};

}  // namespace flowring
