#include "traffic/replay/packet_scheduler.h"

#include <immintrin.h>

#include <bit>
#include <utility>

namespace flowring {
namespace {

template <typename Address>
std::uint32_t hash_endpoint(const Address& address, std::uint16_t port) {
  std::uint32_t hash = _mm_crc32_u16(0, port);
  for (const std::uint32_t word :
       std::bit_cast<std::array<std::uint32_t, sizeof address / 4>>(address)) {
    hash = _mm_crc32_u32(hash, word);
  }
  return hash;
}

}  // namespace

template <typename Address>
PacketScheduler::SlotIndex PacketScheduler::allocate_slot(const PacketSteps<Address>& steps,
                                                          std::uint64_t packet_index) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<SlotIndex>(slots_.size()));
    slots_.emplace_back();
  }
  const SlotIndex slot_index = free_slots_.back();
  free_slots_.pop_back();

  // The first descriptor of an ICMP error is the quoted tuple, so it joins that connection's queue.
  const Descriptor<Address>& descriptor = steps.get_descriptor();
  const std::uint32_t source_hash =
      hash_endpoint(descriptor.source_address, descriptor.source_port);
  const std::uint32_t destination_hash =
      hash_endpoint(descriptor.destination_address, descriptor.destination_port);
  Slot& slot = slots_[slot_index];
  slot.packet_index = packet_index;
  slot.packet.emplace<PacketSteps<Address>>(steps);
  if (descriptor.kind == PacketKind::kLaterFragment) {
    slot.queue_index = kOrphanQueue;
    slot.packet_class = PacketClass::kLaterFragment;
  } else {
    slot.queue_index = (source_hash + destination_hash + descriptor.protocol) % kOrphanQueue;
    slot.packet_class =
        source_hash > destination_hash ? PacketClass::kReverse : PacketClass::kForward;
    if (descriptor.kind == PacketKind::kSctpTagLookup) [[unlikely]] {
      slot.packet_class = PacketClass::kExclusive;
    }
  }
  return slot_index;
}

template PacketScheduler::SlotIndex PacketScheduler::allocate_slot(const Ipv4PacketSteps&,
                                                                   std::uint64_t);
template PacketScheduler::SlotIndex PacketScheduler::allocate_slot(const Ipv6PacketSteps&,
                                                                   std::uint64_t);

void PacketScheduler::stage_packet(SlotIndex slot_index) {
  prefetch_queue(slot_index);
  staged_slots_.push_back(slot_index);
}

void PacketScheduler::enqueue_staged_packets() {
  for (const SlotIndex slot_index : staged_slots_) {
    Queue& queue = queues_[slots_[slot_index].queue_index];
    push_slot(queue.waiting_list, slot_index);
    if (queue.waiting_list.head == slot_index) {
      release_packets(queue);
    }
  }
  staged_slots_.clear();
}

void PacketScheduler::complete_packet(SlotIndex slot_index) {
  Queue& queue = queues_[slots_[slot_index].queue_index];
  free_slots_.push_back(slot_index);
  --active_count_;
  if (--queue.active_count == 0) {
    release_packets(queue);
  }
}

void PacketScheduler::release_packets(Queue& queue) {
  while (queue.waiting_list.head != kNoSlot) {
    const PacketClass packet_class = slots_[queue.waiting_list.head].packet_class;
    if (queue.active_count > 0 &&
        (queue.active_class != packet_class || packet_class == PacketClass::kExclusive)) {
      return;
    }
    queue.active_class = packet_class;
    ++queue.active_count;
    ++active_count_;
    push_slot(ready_list_, pop_slot(queue.waiting_list));
  }
}

void PacketScheduler::push_slot(SlotList& list, SlotIndex slot_index) {
  slots_[slot_index].next_slot = kNoSlot;
  (list.head == kNoSlot ? list.head : slots_[list.tail].next_slot) = slot_index;
  list.tail = slot_index;
}

PacketScheduler::SlotIndex PacketScheduler::pop_slot(SlotList& list) {
  return std::exchange(list.head, slots_[list.head].next_slot);
}

}  // namespace flowring
