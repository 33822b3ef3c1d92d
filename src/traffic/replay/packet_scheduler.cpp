#include "traffic/replay/packet_scheduler.h"

#include <immintrin.h>

#include <array>
#include <bit>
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

inline PacketScheduler::Slot& PacketScheduler::prepare_free_slot() {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<SlotIndex>(slots_.size()));
    slots_.emplace_back();
  }
  if (free_slots_.size() > kPrefetchDistance) {
    prefetch_object(&slots_[free_slots_[free_slots_.size() - 1 - kPrefetchDistance]]);
  }
  return slots_[free_slots_.back()];
}

inline void PacketScheduler::stage_free_slot(std::uint64_t packet_index, bool is_reassembled) {
  Slot& slot = slots_[free_slots_.back()];
  slot.packet_index = packet_index;
  slot.is_reassembled = is_reassembled;
  staged_slots_.push_back(free_slots_.back());
  free_slots_.pop_back();
}

const ParsedPacket* PacketScheduler::stage_packet(const CapturedFrame& frame,
                                                  std::uint64_t packet_index) {
  // A copy would stall on the parser's narrow stores.
  const ParsedPacket* packet = new (&prepare_free_slot().packet) ParsedPacket(parse_packet(frame));
  if (std::holds_alternative<Verdict>(*packet) || packet->is_fragment()) [[unlikely]] {
    return packet;
  }
  stage_free_slot(packet_index, false);
  return nullptr;
}

void PacketScheduler::stage_datagram(const AnyPacketSteps& steps, std::uint64_t packet_index) {
  prepare_free_slot().packet = make_parsed_packet(steps);
  stage_free_slot(packet_index, true);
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
  const bool starts_handshake = kind == PacketKind::kTcpSyn || kind == PacketKind::kSctpInit;
  slot.queue_index = (source_hash + destination_hash + descriptor.protocol) % kQueueCount;
  slot.is_reversed = source_hash > destination_hash;
  slot.is_exclusive = starts_handshake || steps.has_follow_up();
  slot.can_retry = starts_handshake || (descriptor.protocol != ip_protocol::kTcp &&
                                        descriptor.protocol != ip_protocol::kSctp);
}

void PacketScheduler::enqueue_staged_packets() {
  // In stage_packet(), these loads would stall on the parser's narrow stores.
  for (const SlotIndex slot_index : staged_slots_) {
    Slot& slot = slots_[slot_index];
    if (const auto* ipv4_steps = std::get_if<Ipv4PacketSteps>(&slot.packet)) {
      classify_packet(*ipv4_steps, slot);
    } else {
      classify_packet(std::get<Ipv6PacketSteps>(slot.packet), slot);
    }
    prefetch_queue(slot_index);
  }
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
    Slot& slot = slots_[queue.waiting_list.head];
    const bool is_direction_change = queue.is_reversed != slot.is_reversed;
    const bool can_overtake =
        queue.active_count > 0 && (is_direction_change || queue.is_exclusive || slot.is_exclusive);
    if (can_overtake && queue.direction_change_count < kOrderedRunCount) {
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
