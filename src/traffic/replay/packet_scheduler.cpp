#include "traffic/replay/packet_scheduler.h"

#include <immintrin.h>

#include <bit>
#include <cstring>
#include <tuple>
#include <utility>

#include "packet/ip_protocol.h"

namespace flowring {
namespace {

/// The first run of a UDP flow may be denied, the second creates the record, and the third replies.
constexpr std::uint8_t kOrderedRunCount = 3;
constexpr std::size_t kPrefetchDistance = 4;

template <typename Address>
std::uint32_t hash_endpoint(const Address& address, std::uint16_t port) {
  std::uint32_t hash = _mm_crc32_u16(0, port);
  for (const std::uint32_t word :
       std::bit_cast<std::array<std::uint32_t, sizeof address / 4>>(address)) {
    hash = _mm_crc32_u32(hash, word);
  }
  return hash;
}

/// Returns true if both are data packets of one connection.
template <typename Address>
bool is_data_pair(const ParsedPacket& left_packet, const ParsedPacket& right_packet) {
  const auto find_data = [](const ParsedPacket& packet) {
    const auto* steps = std::get_if<PacketSteps<Address>>(&packet);
    return steps != nullptr && steps->get_descriptor().kind == PacketKind::kData
               ? &steps->get_descriptor()
               : nullptr;
  };
  const Descriptor<Address>* left = find_data(left_packet);
  const Descriptor<Address>* right = find_data(right_packet);
  if (left == nullptr || right == nullptr || left->protocol != right->protocol) {
    return false;
  }
  const auto endpoints = std::tie(left->source_port, left->destination_port, left->source_address,
                                  left->destination_address);
  return endpoints == std::tie(right->source_port, right->destination_port, right->source_address,
                               right->destination_address) ||
         endpoints == std::tie(right->destination_port, right->source_port,
                               right->destination_address, right->source_address);
}

}  // namespace

const Verdict* PacketScheduler::stage_packet(const CapturedFrame& frame,
                                             std::uint64_t packet_index) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<SlotIndex>(slots_.size()));
    slots_.emplace_back();
  }
  const SlotIndex slot_index = free_slots_.back();
  Slot& slot = slots_[slot_index];
  if (free_slots_.size() > kPrefetchDistance) {
    prefetch_object(&slots_[free_slots_[free_slots_.size() - 1 - kPrefetchDistance]]);
  }
  // A copy would stall on the parser's narrow stores.
  const ParsedPacket* packet = new (&slot.packet) ParsedPacket(parse_packet(frame));
  if (const auto* verdict = std::get_if<Verdict>(packet)) {
    return verdict;
  }
  free_slots_.pop_back();
  slot.packet_index = packet_index;
  slot.is_released = slot.was_refused = false;
  staged_slots_.push_back(slot_index);
  return nullptr;
}

template <typename Address>
inline void PacketScheduler::classify_packet(const PacketSteps<Address>& steps, Slot& slot) {
  // The first descriptor of an ICMP error is the quoted tuple, so it joins that connection's queue.
  const Descriptor<Address>& descriptor = steps.get_descriptor();
  const std::uint32_t source_hash =
      hash_endpoint(descriptor.source_address, descriptor.source_port);
  const std::uint32_t destination_hash =
      hash_endpoint(descriptor.destination_address, descriptor.destination_port);
  const PacketKind kind = get_kind(descriptor);
  const bool is_later_fragment = kind == PacketKind::kLaterFragment;
  const bool starts_handshake = kind == PacketKind::kTcpSyn || kind == PacketKind::kSctpInit;
  slot.queue_index = is_later_fragment
                         ? kFragmentQueue
                         : (source_hash + destination_hash + descriptor.protocol) % kFragmentQueue;
  slot.is_reversed = !is_later_fragment && source_hash > destination_hash;
  slot.is_exclusive = starts_handshake || steps.has_follow_up();
  slot.is_blocked = slot.is_early_fragment = false;
  slot.next_fragment = slot.preceding_fragment = kNoSlot;
  slot.datagram = nullptr;
  // A later fragment does not show a handshake, and is refused with its first.
  slot.can_retry =
      (starts_handshake && !steps.is_fragment()) ||
      (descriptor.protocol != ip_protocol::kTcp && descriptor.protocol != ip_protocol::kSctp);
}

template <typename Address>
void PacketScheduler::link_fragment(const PacketSteps<Address>& steps, SlotIndex slot_index) {
  const Descriptor<Address>& descriptor = steps.get_all_descriptors().back();
  const auto [begin, end, has_more_fragments] = steps.fragment.extent;
  Slot& slot = slots_[slot_index];
  remove_unused_datagrams(slot.packet_index);
  DatagramKey key{sizeof(Address), steps.fragment.datagram_id};
  const std::array addresses{descriptor.source_address, descriptor.destination_address};
  std::memcpy(&key[2], &addresses, sizeof addresses);
  const auto [position, is_new] = datagrams_.try_emplace(key);
  Datagram& datagram = position->second;
  slot.datagram = &datagram;
  ++datagram.slot_count;
  const auto [previous_index, previous_slot] = datagram.fragment;
  if (previous_slot != kNoSlot && slots_[previous_slot].packet_index == previous_index &&
      !slots_[previous_slot].is_released) {
    slots_[previous_slot].next_fragment = slot_index;
    slot.is_blocked = true;
  }
  if (is_new || datagram.is_complete() || (begin == 0 && datagram.has_first_fragment)) {
    datagram = {.slot_count = datagram.slot_count,
                .start_index = slot.packet_index,
                .start_slot = slot_index,
                .blocking_slot = previous_slot};
  } else if (begin == 0 && datagram.start_slot != kNoSlot &&
             slots_[datagram.start_slot].packet_index == datagram.start_index &&
             !slots_[datagram.start_slot].is_released) {
    attach_early_fragments(datagram, slot_index);
  }
  datagram.fragment = {slot.packet_index, slot_index};
  datagram.byte_count += end - begin;
  datagram.length = has_more_fragments ? datagram.length : end;
  datagram.has_first_fragment |= begin == 0;
  slot.is_early_fragment = !datagram.has_first_fragment;
}

void PacketScheduler::remove_unused_datagrams(std::uint64_t packet_index) {
  // After so many packets, the next fragment of an incomplete datagram counts as early.
  constexpr std::uint64_t kMaxDistance = 1U << 16U;
  constexpr std::size_t kMinCount = 1U << 12U;
  if (datagrams_.size() < max_datagram_count_) {
    return;
  }
  erase_if(datagrams_, [&](const auto& item) {
    const Datagram& datagram = item.second;
    return datagram.slot_count == 0 &&
           (datagram.is_complete() || datagram.fragment.packet_index + kMaxDistance < packet_index);
  });
  max_datagram_count_ = std::max(kMinCount, 2 * datagrams_.size());
}

void PacketScheduler::attach_early_fragments(const Datagram& datagram, SlotIndex slot_index) {
  Slot& first = slots_[slot_index];
  first.preceding_fragment = datagram.start_slot;
  first.is_blocked = slots_[datagram.start_slot].is_blocked;
  if (first.is_blocked) {
    slots_[datagram.blocking_slot].next_fragment = slot_index;
  }
  slots_[datagram.fragment.slot_index].next_fragment = kNoSlot;
  for (SlotIndex index = datagram.start_slot; index != kNoSlot;
       index = slots_[index].next_fragment) {
    slots_[index].is_early_fragment = false;
    slots_[index].is_blocked = true;
  }
}

bool PacketScheduler::can_retry_packet(SlotIndex slot_index) const {
  const Slot& slot = slots_[slot_index];
  return slot.can_retry &&
         (slot.datagram == nullptr || slot.datagram->start_index <= slot.packet_index);
}

void PacketScheduler::enqueue_staged_packets() {
  // In stage_packet(), these loads would stall on the parser's narrow stores.
  for (const SlotIndex slot_index : staged_slots_) {
    Slot& slot = slots_[slot_index];
    const auto add_steps = [&](const auto& steps) {
      classify_packet(steps, slot);
      if (steps.is_fragment()) [[unlikely]] {
        link_fragment(steps, slot_index);
      }
    };
    if (const auto* ipv4_steps = std::get_if<Ipv4PacketSteps>(&slot.packet)) {
      add_steps(*ipv4_steps);
    } else {
      add_steps(std::get<Ipv6PacketSteps>(slot.packet));
    }
    prefetch_queue(slot_index);
  }
  for (const SlotIndex slot_index : staged_slots_) {
    const Slot& slot = slots_[slot_index];
    if (slot.queue_index != kFragmentQueue) [[likely]] {
      Queue& queue = queues_[slot.queue_index];
      push_slot(queue.waiting_list, slot_index);
      if (queue.waiting_list.head == slot_index) {
        release_packets(queue);
      }
    } else if (!slot.is_released && !slot.is_blocked && !slot.is_early_fragment) {
      release_packet(slot_index);
    }
    if (!slot.is_released) {
      delayed_packets_.push_back({slot.packet_index, slot_index});
    }
  }
  staged_slots_.clear();
  release_early_fragments();
}

void PacketScheduler::release_early_fragments() {
  for (; !delayed_packets_.is_empty(); delayed_packets_.pop_front(1)) {
    release_unblocked_queues();
    const auto [packet_index, slot_index] = delayed_packets_.get_values().front();
    Slot& slot = slots_[slot_index];
    // A fragment that waits for a first one behind it must not hold up the packets in between.
    if (slot.packet_index != packet_index || slot.is_released ||
        (slot.is_later_fragment() && !slot.is_early_fragment)) {
      continue;
    }
    if (!slot.is_early_fragment) {
      return;
    }
    release_packet(slot_index);
  }
  release_unblocked_queues();
}

void PacketScheduler::release_unblocked_queues() {
  while (!unblocked_queues_.empty()) {
    const QueueIndex queue_index = unblocked_queues_.back();
    unblocked_queues_.pop_back();
    release_packets(queues_[queue_index]);
  }
}

void PacketScheduler::release_packet(SlotIndex slot_index) {
  if (const SlotIndex early_index = slots_[slot_index].preceding_fragment; early_index != kNoSlot)
      [[unlikely]] {
    release_packet(early_index);
  }
  for (;;) {
    Slot& slot = slots_[slot_index];
    slot.is_released = true;
    ++queues_[slot.queue_index].active_count;
    ++active_count_;
    push_slot(ready_list_, slot_index);
    slot_index = slot.next_fragment;
    if (slot_index == kNoSlot) [[likely]] {
      return;
    }
    Slot& fragment = slots_[slot_index];
    fragment.is_blocked = false;
    if (fragment.queue_index != kFragmentQueue) {
      unblocked_queues_.push_back(fragment.queue_index);
      return;
    }
    if (fragment.is_early_fragment) {
      return;
    }
  }
}

void PacketScheduler::complete_packet(SlotIndex slot_index, Verdict verdict) {
  Queue& queue = queues_[slots_[slot_index].queue_index];
  if (get_reason(verdict) == Reason::kInvalid) [[unlikely]] {
    queue.direction_change_count = 0;  // A corrupt datagram's first fragment was no data packet.
  }
  if (Datagram* datagram = slots_[slot_index].datagram) [[unlikely]] {
    --datagram->slot_count;
  }
  free_slots_.push_back(slot_index);
  --active_count_;
  if (--queue.active_count == 0) {
    release_packets(queue);
  }
}

void PacketScheduler::release_packets(Queue& queue) {
  while (queue.waiting_list.head != kNoSlot) {
    Slot& slot = slots_[queue.waiting_list.head];
    const bool is_direction_change = queue.is_reversed != slot.is_reversed;
    const bool can_overtake =
        queue.active_count > 0 && (is_direction_change || queue.is_exclusive || slot.is_exclusive);
    if (slot.is_blocked || (can_overtake && queue.direction_change_count < kOrderedRunCount)) {
      return;
    }
    const bool precedes_data =
        slot.next_slot != kNoSlot &&
        (is_data_pair<Ipv4Address>(slot.packet, slots_[slot.next_slot].packet) ||
         is_data_pair<Ipv6Address>(slot.packet, slots_[slot.next_slot].packet));
    if (can_overtake && !precedes_data) {
      return;
    }
    if (!precedes_data) {
      queue.direction_change_count = 0;
    } else if (queue.direction_change_count < kOrderedRunCount && queue.is_in_data_sequence &&
               is_direction_change) {
      ++queue.direction_change_count;
    }
    queue.is_in_data_sequence = precedes_data;
    queue.is_reversed = slot.is_reversed;
    queue.is_exclusive = slot.is_exclusive || can_overtake;
    release_packet(pop_slot(queue.waiting_list));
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
