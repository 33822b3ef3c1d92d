#include "traffic/replay/fragment_matcher.h"

#include <algorithm>
#include <utility>

namespace flowring {

void FragmentMatcher::Reassembly::add_extent(FragmentExtent extent) {
  if (std::find(received_offsets.begin(), received_offsets.end(), extent.offset) !=
      received_offsets.end()) {
    return;
  }
  received_offsets.push_back(extent.offset);
  received_length += extent.length;
  if (!extent.has_more_fragments) {
    total_length = std::uint32_t{extent.offset} + extent.length;
  }
}

void FragmentMatcher::add_fragment(const Fragment& fragment) {
  const PacketScheduler::Slot& slot = scheduler_.get_slot(fragment.slot_index);
  Datagram& datagram = datagrams_[fragment.key];
  Reassembly& reassembly = datagram.reassembly;
  if (fragment.extent.offset == 0) {
    scheduler_.enqueue_staged_packets();
    if (datagram.queue_index && datagram.queue_index != slot.queue_index &&
        !scheduler_.is_queue_empty(*datagram.queue_index)) {
      blocked_fragment_ = fragment;
      return;
    }
    reassembly.has_first_fragment = true;
    datagram.queue_index = slot.queue_index;
    scheduler_.stage_packet(fragment.slot_index);
  } else {
    datagram.held_slots.push_back(fragment.slot_index);
  }

  datagram.last_packet_index = slot.packet_index;
  history_.push_back({fragment.key, slot.packet_index});
  if (reassembly.has_first_fragment) {
    enqueue_held_fragments(datagram, *datagram.queue_index);
  } else {
    held_arrivals_.push_back(history_.back());
  }

  reassembly.add_extent(fragment.extent);
  if (reassembly.has_first_fragment && reassembly.received_length >= reassembly.total_length) {
    reassembly = {};  // The next fragment with this key belongs to another datagram.
  }
}

void FragmentMatcher::enqueue_held_fragments(Datagram& datagram,
                                             PacketScheduler::QueueIndex queue_index) {
  for (const SlotIndex slot_index : datagram.held_slots) {
    scheduler_.get_slot(slot_index).queue_index = queue_index;
    scheduler_.stage_packet(slot_index);
  }
  datagram.held_slots.clear();
}

void FragmentMatcher::release_orphans(std::uint64_t end_index) {
  for (; !held_arrivals_.empty() && held_arrivals_.front().packet_index < end_index;
       held_arrivals_.pop_front()) {
    Datagram& datagram = datagrams_.at(held_arrivals_.front().key);
    if (!datagram.held_slots.empty() &&
        scheduler_.get_slot(datagram.held_slots.front()).packet_index < end_index) {
      enqueue_held_fragments(datagram, PacketScheduler::kOrphanQueue);
    }
  }
}

void FragmentMatcher::advance_window(std::uint64_t read_count, std::uint64_t decided_count) {
  if (const std::optional<Fragment> fragment = std::exchange(blocked_fragment_, std::nullopt)) {
    add_fragment(*fragment);
  }
  const std::uint64_t window_start = read_count - std::min(read_count, kLookaheadPacketCount);
  release_orphans(window_start);
  for (; !history_.empty() && history_.front().packet_index < std::min(window_start, decided_count);
       history_.pop_front()) {
    const auto iterator = datagrams_.find(history_.front().key);
    if (iterator->second.last_packet_index == history_.front().packet_index) {
      datagrams_.erase(iterator);
    }
  }
}

}  // namespace flowring
