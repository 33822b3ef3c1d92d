#include "client/fragment_tracker.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "packet/packet_parser.h"

namespace flowring {
namespace {

/// Truncates `address` or pads it with zeros.
template <typename Result, typename Address>
Result resize_address(const Address& address) {
  Result result{};
  std::copy_n(address.begin(), std::min(address.size(), result.size()), result.begin());
  return result;
}

}  // namespace

template <typename Address>
void FragmentTracker::add_fragment(std::size_t ingress_index, const PacketSteps<Address>& steps,
                                   std::uint64_t packet_id) {
  const FragmentHeader& header = steps.fragment;
  const Descriptor<Address>& descriptor = steps.get_all_descriptors().back();
  const ByteSpan descriptors = std::as_bytes(steps.get_all_descriptors());
  const auto iterator =
      select_datagram({header.datagram_id, descriptor.zone, std::is_same_v<Address, Ipv6Address>,
                       resize_address<Ipv6Address>(descriptor.source_address),
                       resize_address<Ipv6Address>(descriptor.destination_address)},
                      header.extent, descriptors);
  auto& [id, datagram] = *iterator;
  ++pending_count_;
  if (auto run = datagram.runs.upper_bound(header.extent.begin);
      run != datagram.runs.begin() && (--run)->second.extent.end >= header.extent.end &&
      header.extent.begin != 0 && datagram.fragments.has_fragment(header.extent)) {
    run->second.packet_ids.push_back(packet_id);
    return;
  }
  if (datagram.held_fragments.empty()) {
    unstarted_timers_.push_back(id);
  }
  datagram.held_fragments.push_back({header.extent, packet_id, ingress_index});
  datagram.is_invalid = !datagram.fragments.add_fragment(header);
  datagram.is_closed = datagram.is_invalid || datagram.fragments.is_complete();
  if (header.extent.begin == 0 && !datagram.is_invalid) {
    // It is submitted at once, to stay in order with the other packets of its connection.
    datagram.first_descriptors.assign(descriptors.begin(), descriptors.end());
    datagram.record_offset = 0;
    ++datagram.undecided_first_count;
    requesters_.emplace(next_serial_number_, Requester{iterator, std::nullopt});
    listener_.submit_fragment_request(ingress_index, steps, next_serial_number_++);
  }
  update_datagram(iterator);
}

template void FragmentTracker::add_fragment(std::size_t, const Ipv4PacketSteps&, std::uint64_t);
template void FragmentTracker::add_fragment(std::size_t, const Ipv6PacketSteps&, std::uint64_t);

FragmentTracker::DatagramIterator FragmentTracker::select_datagram(const DatagramKey& key,
                                                                   const FragmentExtent& extent,
                                                                   ByteSpan descriptors) {
  const DatagramId new_id{key, next_serial_number_++};
  const auto position = datagrams_.lower_bound(new_id);
  if (position == datagrams_.begin() || std::prev(position)->first.key != key) {
    return datagrams_.try_emplace(position, new_id);
  }
  const auto latest = std::prev(position);
  Datagram& datagram = latest->second;
  const bool has_other_first = extent.begin == 0 && !datagram.first_descriptors.empty() &&
                               !std::ranges::equal(datagram.first_descriptors, descriptors);
  // Other clients may have completed a shared datagram, so what seems to overlap or to repeat its
  // fragments may belong to the next one.
  const bool is_repeated = datagram.is_idle() && datagram.fragments.has_fragment(extent);
  if (!datagram.is_closed && !is_repeated &&
      !(datagram.fragments.has_conflict(extent) ? datagram.is_shared : has_other_first)) {
    return latest;
  }
  const auto successor = datagrams_.try_emplace(position, new_id);
  if (is_repeated && extent.begin != 0) {
    successor->second.first_verdict = datagram.first_verdict;
    successor->second.record_offset = datagram.record_offset;
  }
  datagram.is_closed = true;
  update_datagram(latest);
  return successor;
}

void FragmentTracker::update_datagram(DatagramIterator iterator) {
  Datagram& datagram = iterator->second;
  if (datagram.undecided_first_count != 0) {
    return;
  }
  if (datagram.is_invalid || (datagram.fragments.is_complete() && !datagram.is_shared)) {
    for (const HeldFragment& fragment : datagram.held_fragments) {
      listener_.add_fragment_result(
          fragment.packet_id, datagram.is_invalid ? kMalformedVerdict : datagram.first_verdict);
    }
    pending_count_ -= datagram.held_fragments.size();
    datagram.held_fragments.clear();
  }
  if (datagram.is_closed && datagram.is_idle()) {
    datagrams_.erase(iterator);
  }
}

TimePoint FragmentTracker::process_timeouts(TimePoint now, Duration max_hold) {
  for (const DatagramId& id : unstarted_timers_) {
    hold_timers_.push_back({id, now, now + kHoldTime});
  }
  unstarted_timers_.clear();
  while (!hold_timers_.is_empty() && hold_timers_.get_values().front().due_time <= now) {
    const HoldTimer timer = hold_timers_.get_values().front();
    hold_timers_.pop_front(1);
    process_hold_timer(timer, now, max_hold);
  }

  // The fragments of a forgotten datagram still find its fragment records.
  for (; !shared_fragments_.is_empty(); shared_fragments_.pop_front(1)) {
    const SharedFragments& oldest = shared_fragments_.get_values().front();
    if (now - oldest.time < 2 * max_hold && remembered_count_ <= kMaxRememberedCount) {
      break;
    }
    remembered_count_ -= oldest.count;
    if (const auto iterator = datagrams_.find(oldest.datagram_id); iterator != datagrams_.end()) {
      iterator->second.is_closed = true;
      update_datagram(iterator);
    }
  }
  return hold_timers_.is_empty() ? TimePoint::max() : hold_timers_.get_values().front().due_time;
}

void FragmentTracker::process_hold_timer(const HoldTimer& timer, TimePoint now, Duration max_hold) {
  const auto iterator = datagrams_.find(timer.datagram_id);
  if (iterator == datagrams_.end() || iterator->second.held_fragments.empty()) {
    return;
  }
  auto& [id, datagram] = *iterator;
  // An older datagram with this key uses the same fragment records. It gets time for a failover,
  // but not for the fragment timeout, since it may be waiting for a record of this datagram.
  const bool awaits_older = iterator != datagrams_.begin() &&
                            std::prev(iterator)->first.key == id.key &&
                            now - timer.start_time < max_hold / 4;
  if (awaits_older || datagram.undecided_first_count != 0) {
    hold_timers_.push_back({id, timer.start_time, now + kHoldTime});
    return;
  }
  shared_fragments_.push_back({id, now, datagram.held_fragments.size()});
  remembered_count_ += datagram.held_fragments.size();
  start_runs(iterator);
  update_datagram(iterator);
}

void FragmentTracker::start_runs(DatagramIterator iterator) {
  Datagram& datagram = iterator->second;
  datagram.is_shared = true;
  std::vector<HeldFragment> fragments = std::exchange(datagram.held_fragments, {});
  std::ranges::sort(fragments, {}, [](const HeldFragment& held) { return held.extent.begin; });
  for (auto next = fragments.begin(); next != fragments.end();) {
    const std::uint32_t begin = next->extent.begin;
    Run run{next->extent, next->ingress_index, {}, datagram.first_verdict, begin == 0};
    for (; next != fragments.end() && next->extent.begin <= run.extent.end; ++next) {
      run.extent = {begin, next->extent.end, next->extent.has_more_fragments};
      run.packet_ids.push_back(next->packet_id);
    }
    advance_run(iterator, datagram.runs.emplace(begin, std::move(run)));
  }
}

void FragmentTracker::advance_run(DatagramIterator iterator, Runs::iterator run_iterator) {
  using enum Run::Step;
  Datagram& datagram = iterator->second;
  Run& run = run_iterator->second;
  const auto submit_step = [&](Run::Step step, PacketKind kind, std::uint32_t offset) {
    run.step = step;
    last_nonce_ = last_nonce_ % FragmentChange::kMaxNonce + 1;
    const FragmentChange change{static_cast<std::uint32_t>(run.verdict), last_nonce_};
    requesters_.emplace(next_serial_number_, Requester{iterator, run_iterator});
    listener_.submit_fragment_request(
        run.ingress_index, make_record_request(iterator->first.key, offset, kind, change),
        next_serial_number_++);
  };
  const auto [begin, end, has_more_fragments] = run.extent;
  if (!run.has_verdict && run.step == kStart && begin < datagram.record_offset) {
    // The run is a duplicate if no client has taken that record. It then writes it again.
    run.probe_offset = datagram.record_offset;
    submit_step(kProbe, PacketKind::kDeleteFragmentRecord, run.probe_offset);
  } else if (!run.has_verdict) {
    submit_step(kRead, PacketKind::kLaterFragment, begin);
  } else if (run.step == kRead) {
    submit_step(kDelete, PacketKind::kDeleteFragmentRecord, begin);
  } else if (run.step != kWrite && has_more_fragments) {
    if (begin <= datagram.record_offset) {
      datagram.record_offset = std::max(datagram.record_offset, end);
    }
    submit_step(kWrite, PacketKind::kFragmentVerdict,
                run.step == kProbe ? std::max(run.probe_offset, end) : end);
  } else {
    for (const std::uint64_t packet_id : run.packet_ids) {
      listener_.add_fragment_result(packet_id, run.verdict);
    }
    pending_count_ -= run.packet_ids.size();
    datagram.runs.erase(run_iterator);
  }
}

/// The ports hold the identifier, and the protocol field the direction, which keys ignore but
/// identifiers do not. Five bits of the offset fit there too, above the assigned protocol
/// numbers. The other eight change every byte of the identifier: IPv4's highest byte is free, and
/// two IPv6 datagrams then collide only as often as random identifiers do.
AnyPacketSteps FragmentTracker::make_record_request(const DatagramKey& key, std::uint32_t offset,
                                                    PacketKind kind, FragmentChange change) {
  const std::uint32_t ports = key.datagram_id ^ (offset >> 8U) * 0x01010101U;
  const std::uint32_t protocol =
      (key.source_address < key.destination_address ? 0xC0U : 0xE0U) | (offset & 0xFFU) >> 3U;
  const auto make_steps = [&]<typename Address>(Descriptor<Address> descriptor) -> AnyPacketSteps {
    descriptor.source_address = resize_address<Address>(key.source_address);
    descriptor.destination_address = resize_address<Address>(key.destination_address);
    descriptor.source_port = static_cast<std::uint16_t>(ports >> 16U);
    descriptor.destination_port = static_cast<std::uint16_t>(ports);
    descriptor.zone = key.zone;
    descriptor.protocol = static_cast<std::uint8_t>(protocol);
    descriptor.kind = kind;
    descriptor.sequence = std::bit_cast<std::uint32_t>(change);
    return PacketSteps<Address>(descriptor);
  };
  return key.is_ipv6 ? make_steps(Ipv6Descriptor{}) : make_steps(Ipv4Descriptor{});
}

void FragmentTracker::handle_verdict(std::uint64_t request_id, Verdict verdict) {
  const auto [iterator, run_iterator] = requesters_.at(request_id);
  requesters_.erase(request_id);
  Datagram& datagram = iterator->second;
  if (run_iterator) {
    Run& run = (*run_iterator)->second;
    const bool is_accepted = get_action(verdict) == Action::kAccept;
    if (run.step == Run::Step::kProbe) {
      run.has_verdict = is_accepted;
      datagram.record_offset = is_accepted ? datagram.record_offset : 0;
    } else if (run.step == Run::Step::kRead) {
      run.verdict = verdict;
      run.has_verdict = true;
    } else if (run.step == Run::Step::kWrite && !is_accepted &&
               get_action(run.verdict) == Action::kAccept) {
      // Without the record the next run is dropped. The first fragment had its effect, so the
      // datagram cannot be reported as refused.
      run.verdict = make_verdict(Action::kTimeout, get_reason(verdict));
    }
    advance_run(iterator, *run_iterator);
  } else {
    datagram.first_verdict = verdict;
    --datagram.undecided_first_count;
  }
  update_datagram(iterator);
}

}  // namespace flowring
