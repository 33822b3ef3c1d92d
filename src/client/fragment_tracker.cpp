#include "client/fragment_tracker.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include <boost/container_hash/hash.hpp>

#include "packet/aes.h"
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

constexpr Verdict kOrphanVerdict = make_verdict(Action::kDrop, Reason::kUnknown);

/// Replaces the two interface identifiers with a one-way function of them, `offset` and `group`
/// (the Davies-Meyer construction). The prefixes remain, for the limits on each address.
void hash_interface_ids(Ipv6Address& source, Ipv6Address& destination, std::uint32_t offset,
                        std::uint32_t group) {
  constexpr std::size_t kIdLength = 8;
  const __m128i ids =
      _mm_unpackhi_epi64(std::bit_cast<__m128i>(source), std::bit_cast<__m128i>(destination));
  const auto hash =
      std::bit_cast<Ipv6Address>(Aes128(make_block(offset, group)).encrypt_block(ids) ^ ids);
  std::copy_n(hash.begin(), kIdLength, source.end() - kIdLength);
  std::copy_n(hash.begin() + kIdLength, kIdLength, destination.end() - kIdLength);
}

bool is_decided(Verdict verdict) { return get_action(verdict) <= Action::kDrop; }

/// Returns the due time of the first timer that remains.
template <typename Timer, typename Callback>
TimePoint run_due_timers(Fifo<Timer>& timers, TimePoint now, const Callback& handle_timer) {
  while (!timers.is_empty()) {
    const Timer timer = timers.get_values().front();
    if (timer.due_time > now) {
      return timer.due_time;
    }
    timers.pop_front(1);
    handle_timer(timer);
  }
  return TimePoint::max();
}

}  // namespace

template <typename Address>
void FragmentTracker::add_fragment(const Origin& origin, const PacketSteps<Address>& steps,
                                   std::uint64_t packet_id) {
  const FragmentHeader& header = steps.fragment;
  const Descriptor<Address>& descriptor = steps.get_all_descriptors().back();
  const ByteSpan descriptors = std::as_bytes(steps.get_all_descriptors());
  const auto iterator =
      select_datagram({header.datagram_id, descriptor.zone, std::is_same_v<Address, Ipv6Address>,
                       origin.device_path_index, origin.input_group,
                       resize_address<Ipv6Address>(descriptor.source_address),
                       resize_address<Ipv6Address>(descriptor.destination_address)},
                      header, descriptors);
  auto& [id, datagram] = *iterator;
  const HeldFragment fragment{header.extent, packet_id, origin.ingress_index};
  update_counts(datagram, 1);
  datagram.has_passed_last = false;
  preceding_packet_id_.reset();
  const bool is_repeated = datagram.fragments.has_fragment(header.extent);
  datagram.is_invalid = !datagram.fragments.add_fragment(header);
  datagram.is_closed = datagram.is_invalid || datagram.fragments.is_complete();
  if (header.extent.begin != 0 && !datagram.is_invalid &&
      add_to_run(iterator, fragment, is_repeated)) {
    remember_fragments(id, 1);
    if (datagram.deferred_fragment) {
      update_datagram(iterator);
    }
    return;
  }
  if (datagram.held_fragments.empty()) {
    unstarted_timers_.push_back(id);
  }
  datagram.held_fragments.push_back(fragment);
  if (header.extent.begin == datagram.held_prefix_end && !datagram.is_invalid) {
    datagram.held_prefix_end = header.extent.end;
    preceding_packet_id_ = datagram.held_prefix_packet_id;
    datagram.held_prefix_packet_id = preceding_packet_id_.value_or(packet_id);
  }
  if (header.extent.begin == 0 && !datagram.is_invalid && !datagram.is_first_undecided) {
    // A verdict that has been returned may be that of another datagram.
    const auto is_pending_first = [](const HeldFragment& held) {
      return held.extent.begin == 0 && held.packet_id;
    };
    if (std::ranges::count_if(datagram.held_fragments, is_pending_first) == 1) {
      datagram.first_verdict = Datagram::kNoFirstVerdict;
    }
    datagram.first_descriptors.assign(descriptors.begin(), descriptors.end());
    datagram.record_offset = 0;
    if (datagram.last_write.offset != 0) {
      datagram.superseded_write = datagram.last_write;
    }
    datagram.is_first_undecided = true;
    datagram.first_fragment_time = now_;
    const std::size_t connection_hash = hash_connection(steps.get_descriptor());
    submit_deferred_fragment(connection_hash);
    if (header.checksum.type == FragmentChecksum::Type::kNone) {
      submit_first_fragment(iterator, origin, steps);
    } else {
      datagram.deferred_fragment =
          std::make_unique<DeferredFragment>(DeferredFragment{origin, steps, connection_hash});
      deferred_datagrams_.emplace(connection_hash, iterator);
    }
  }
  update_datagram(iterator);
}

template <typename Address>
std::size_t FragmentTracker::hash_connection(const Descriptor<Address>& descriptor) {
  const auto hash_endpoint = [&](const Address& address, std::uint16_t port) {
    return boost::hash_value(std::tie(address, port, descriptor.zone, descriptor.protocol));
  };
  return hash_endpoint(descriptor.source_address, descriptor.source_port) +
         hash_endpoint(descriptor.destination_address, descriptor.destination_port);
}

template std::size_t FragmentTracker::hash_connection(const Ipv4Descriptor&);
template std::size_t FragmentTracker::hash_connection(const Ipv6Descriptor&);

void FragmentTracker::submit_deferred_fragment(std::size_t connection_hash) {
  const auto position = deferred_datagrams_.find(connection_hash);
  if (position == deferred_datagrams_.end()) {
    return;
  }
  const DatagramIterator iterator = position->second;
  deferred_datagrams_.erase(position);
  Datagram& datagram = iterator->second;
  const std::unique_ptr<DeferredFragment> first = std::move(datagram.deferred_fragment);
  // A finished run was an orphan, and may stand for a fragment that has reached another client.
  if (!datagram.has_finished_run && datagram.fragments.has_bad_checksum()) {
    std::visit([](auto& steps) { steps.mark_invalid(); }, first->steps);
  }
  submit_first_fragment(iterator, first->origin, first->steps);
}

void FragmentTracker::submit_first_fragment(DatagramIterator iterator, const Origin& origin,
                                            const AnyPacketSteps& steps) {
  requesters_.emplace(next_serial_number_, Requester{iterator, std::nullopt});
  listener_.submit_fragment_request(origin, steps, next_serial_number_++);
}

template void FragmentTracker::add_fragment(const Origin&, const Ipv4PacketSteps&, std::uint64_t);
template void FragmentTracker::add_fragment(const Origin&, const Ipv6PacketSteps&, std::uint64_t);

bool FragmentTracker::add_to_run(DatagramIterator iterator, const HeldFragment& fragment,
                                 bool is_repeated) {
  Datagram& datagram = iterator->second;
  const FragmentExtent& extent = fragment.extent;
  if (is_repeated) {
    auto run = datagram.runs.upper_bound(extent.begin);
    if (run == datagram.runs.begin() || (--run)->second.extent.end < extent.end) {
      return false;
    }
    run->second.fragments.push_back(fragment);
    return true;
  }
  Run* const preceding_run = find_preceding_run(datagram, extent.begin);
  if (preceding_run == nullptr) {
    return false;
  }
  preceding_packet_id_ = preceding_run->fragments.front().packet_id;
  if (preceding_run->step == Run::Step::kPeek || preceding_run->step == Run::Step::kFollow) {
    preceding_run->extent = {preceding_run->extent.begin, extent.end, extent.has_more_fragments};
    preceding_run->fragments.push_back(fragment);
    start_split_timer(iterator);
  } else {
    Run run{extent, fragment.ingress_index, {fragment}, Verdict{}, false};
    const bool may_follow_duplicate = preceding_run->is_awaiting_record();
    run.step = may_follow_duplicate ? Run::Step::kStart : Run::Step::kFollow;
    const auto run_iterator = datagram.runs.emplace(extent.begin, std::move(run));
    if (may_follow_duplicate) {
      advance_run(iterator, run_iterator);
    }
  }
  return true;
}

FragmentTracker::DatagramIterator FragmentTracker::select_datagram(const DatagramKey& key,
                                                                   const FragmentHeader& header,
                                                                   ByteSpan descriptors) {
  const FragmentExtent& extent = header.extent;
  const DatagramId new_id{key, next_serial_number_++};
  const auto position = datagrams_.lower_bound(new_id);
  if (position == datagrams_.begin() || std::prev(position)->first.key != key) {
    return datagrams_.try_emplace(position, new_id);
  }
  const auto latest = std::prev(position);
  Datagram& datagram = latest->second;
  const bool has_other_first = extent.begin == 0 && !datagram.first_descriptors.empty() &&
                               (!std::ranges::equal(datagram.first_descriptors, descriptors) ||
                                datagram.fragments.has_other_checksum(header));
  // Other clients may have completed a shared datagram, so what seems to overlap or to repeat its
  // fragments may belong to the next one.
  const bool is_repeated = datagram.is_idle() && datagram.fragments.has_fragment(extent);
  // The fragment is corrupt, or precedes the first fragment of the next datagram.
  const bool is_mismatch = !datagram.has_read_record && !extent.has_more_fragments &&
                           extent.begin == datagram.last_write.offset &&
                           extent.begin == datagram.record_offset &&
                           datagram.fragments.would_have_bad_checksum(header);
  if (!datagram.is_closed && !is_repeated && !is_mismatch &&
      !(datagram.fragments.has_conflict(extent) ? datagram.is_shared : has_other_first)) {
    return latest;
  }
  const auto successor = datagrams_.try_emplace(position, new_id);
  if (is_repeated && extent.begin != 0) {
    successor->second.first_verdict = datagram.first_verdict;
    successor->second.record_offset = datagram.record_offset;
    successor->second.verdict_expiry_time = datagram.verdict_expiry_time;
  }
  if (datagram.is_idle()) {  // Otherwise a fragment may still await that write.
    successor->second.superseded_write =
        datagram.last_write.offset != 0 ? datagram.last_write : datagram.superseded_write;
  }
  if (is_mismatch) {
    successor->second.ignored_write = datagram.last_write;
  }
  datagram.is_closed = true;
  update_datagram(latest);
  return successor;
}

void FragmentTracker::update_datagram(DatagramIterator iterator) {
  // The next datagram with this key may be waiting for the erased one.
  for (const DatagramKey key = iterator->first.key;
       iterator != datagrams_.end() && iterator->first.key == key;
       iterator = datagrams_.erase(iterator)) {
    update_held_fragments(iterator);
    if (!iterator->second.is_closed || !iterator->second.is_idle()) {
      return;
    }
  }
}

void FragmentTracker::update_held_fragments(DatagramIterator iterator) {
  Datagram& datagram = iterator->second;
  if (datagram.deferred_fragment && (datagram.is_closed || datagram.hold_end_time)) {
    submit_deferred_fragment(datagram.deferred_fragment->connection_hash);
  }
  if (datagram.is_first_undecided) {
    return;
  }
  const auto close_datagram = [&](Verdict verdict) {
    for (HeldFragment& fragment : std::exchange(datagram.held_fragments, {})) {
      add_result(fragment.packet_id, verdict);
      update_counts(datagram, -1);
    }
    datagram.held_prefix_end = 0;
    datagram.hold_end_time.reset();
    datagram.is_closed = true;
  };
  if (datagram.is_invalid || (datagram.fragments.is_complete() && !datagram.is_shared)) {
    if (!datagram.is_invalid && !datagram.held_fragments.empty()) {
      delete_obsolete_verdicts(iterator, datagram.held_fragments.front().ingress_index);
    }
    close_datagram(datagram.is_invalid ? kMalformedVerdict : datagram.first_verdict);
  }
  if (!datagram.hold_end_time) {
    return;
  }
  if (!awaits_older_datagram(iterator, now_ - *datagram.hold_end_time)) {
    start_runs(iterator);
    return;
  }
  // Only their record has to wait, and their connection's next packets may be waiting for them.
  for (; datagram.visited_count < datagram.held_fragments.size(); ++datagram.visited_count) {
    HeldFragment& fragment = datagram.held_fragments[datagram.visited_count];
    if (fragment.extent.end <= datagram.held_prefix_end) {
      add_result(fragment.packet_id, datagram.first_verdict);
    }
  }
  datagram.held_prefix_packet_id.reset();
  if (pending_count_ > kMaxReusingCount) {
    close_datagram(make_verdict(Action::kRefused, Reason::kOverload));
  }
}

/// An older datagram with the same key uses the same fragment records.
bool FragmentTracker::awaits_older_datagram(DatagramIterator iterator, Duration delay) const {
  if (iterator == datagrams_.begin() || std::prev(iterator)->first.key != iterator->first.key) {
    return false;
  }
  const auto is_reading = [](const auto& entry) { return !entry.second.has_verdict; };
  const Datagram& older = std::prev(iterator)->second;
  return delay < get_reuse_delay() ||
         (delay < max_hold_ &&
          (older.is_first_undecided || !std::ranges::all_of(older.runs, is_reading)));
}

void FragmentTracker::add_result(PendingPacketId& packet_id, Verdict verdict) {
  if (packet_id) {
    listener_.add_fragment_result(*packet_id, verdict);
    packet_id.reset();
  }
}

void FragmentTracker::update_counts(Datagram& datagram, std::ptrdiff_t pending_change,
                                    int read_change) {
  waiting_count_ -= datagram.blocking_read_count != 0 ? datagram.pending_count : 0;
  pending_count_ += pending_change;
  datagram.pending_count += pending_change;
  datagram.blocking_read_count += read_change;
  waiting_count_ += datagram.blocking_read_count != 0 ? datagram.pending_count : 0;
}

/// A read that only waits for a failover still finds its record.
void FragmentTracker::cancel_oldest_reads() {
  while (waiting_count_ > kMaxWaitingCount) {
    const auto [iterator, run_iterator] = requesters_.at(*blocking_reads_.begin());
    blocking_reads_.erase(blocking_reads_.begin());
    update_counts(iterator->second, 0, -1);
    const Run& run = (*run_iterator)->second;
    submit_cancellation(iterator->first.key, run.ingress_index, run.extent.begin,
                        PacketKind::kLaterFragment, kCancelFragmentReads);
  }
}

/// After a repeated first fragment, two chains of records exist, and the last fragment ends one.
void FragmentTracker::delete_obsolete_verdicts(DatagramIterator iterator,
                                               std::size_t ingress_index) {
  Datagram& datagram = iterator->second;
  if (!datagram.superseded_write) {
    return;
  }
  datagram.record_offset = 0;
  datagram.is_closed = true;  // Any fragment that it lacks has passed with its predecessor.
  for (const RecordWrite write :
       {std::exchange(*datagram.superseded_write, {}), std::exchange(datagram.last_write, {})}) {
    if (write.offset != 0) {
      const FragmentChange change{
          .verdict = 0, .names_write = 1, .is_by_writer = 1, .nonce = write.nonce};
      submit_cancellation(iterator->first.key, ingress_index, write.offset,
                          PacketKind::kDeleteFragmentRecord, std::bit_cast<std::uint32_t>(change));
    }
  }
}

void FragmentTracker::submit_cancellation(const DatagramKey& key, std::size_t ingress_index,
                                          std::uint32_t offset, PacketKind kind,
                                          std::uint32_t sequence) {
  ++cancellation_count_;
  listener_.submit_fragment_request({ingress_index, key.device_path_index, key.input_group},
                                    make_record_request(key, offset, kind, sequence),
                                    next_serial_number_++);
}

void FragmentTracker::start_split_timer(DatagramIterator iterator) {
  Datagram& datagram = iterator->second;
  if (datagram.blocking_read_count != 0 && datagram.pending_count > 1 &&
      !std::exchange(datagram.has_split_timer, true)) {
    split_timers_.push_back({iterator->first, now_ + kSplitDelay});
  }
}

void FragmentTracker::split_waiting_runs(DatagramIterator iterator) {
  using enum Run::Step;
  Runs& runs = iterator->second.runs;
  std::optional<std::uint32_t> waiting_end;
  for (auto next = runs.begin(); next != runs.end();) {
    Run& run = (next++)->second;
    const bool follows_waiting_run =
        !run.has_verdict && run.step != kProbe && run.extent.begin == waiting_end;
    if (!run.is_awaiting_record() && !follows_waiting_run) {
      continue;
    }
    waiting_end = run.extent.end;
    std::vector<HeldFragment> fragments = std::exchange(run.fragments, {});
    std::ranges::stable_sort(fragments, {},
                             [](const HeldFragment& held) { return held.extent.begin; });
    run.extent = fragments.front().extent;
    Run* part = &run;
    for (const HeldFragment& fragment : fragments) {
      if (const std::uint32_t begin = fragment.extent.begin; begin != part->extent.begin) {
        const auto position = runs.emplace(begin, Run{fragment.extent, fragment.ingress_index});
        submit_step(iterator, position, kPeek, PacketKind::kLaterFragment, begin);
        part = &position->second;
      }
      part->fragments.push_back(fragment);
    }
  }
}

TimePoint FragmentTracker::process_timeouts(TimePoint now, Duration max_hold) {
  now_ = now;
  max_hold_ = max_hold;
  for (const DatagramId& id : unstarted_timers_) {
    hold_timers_.push_back({id, now + kHoldTime});
  }
  unstarted_timers_.clear();
  const TimePoint hold_time = run_due_timers(hold_timers_, now, [&](const HoldTimer& timer) {
    const auto iterator = datagrams_.find(timer.datagram_id);
    if (iterator != datagrams_.end() && !iterator->second.held_fragments.empty()) {
      iterator->second.hold_end_time = now;
      check_waiting_datagram(timer.datagram_id);
    }
  });
  const TimePoint reuse_time = run_due_timers(reuse_timers_, now, [&](const HoldTimer& timer) {
    check_waiting_datagram(timer.datagram_id);
  });
  const TimePoint retry_time = run_due_timers(
      retry_timers_, now, [&](const RetryTimer& timer) { advance_run(timer.datagram, timer.run); });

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
  const TimePoint split_time = run_due_timers(split_timers_, now, [&](const HoldTimer& timer) {
    if (const auto iterator = datagrams_.find(timer.datagram_id); iterator != datagrams_.end()) {
      iterator->second.has_split_timer = false;
      split_waiting_runs(iterator);
    }
  });
  cancel_oldest_reads();
  return std::min({hold_time, reuse_time, retry_time, split_time});
}

void FragmentTracker::check_waiting_datagram(const DatagramId& id) {
  if (const auto iterator = datagrams_.find(id); iterator != datagrams_.end()) {
    update_datagram(iterator);
  }
  if (const auto iterator = datagrams_.find(id);
      iterator != datagrams_.end() && iterator->second.hold_end_time) {
    reuse_timers_.push_back({id, now_ + get_reuse_delay()});
  }
}

void FragmentTracker::remember_fragments(const DatagramId& id, std::size_t count) {
  shared_fragments_.push_back({id, now_, count});
  remembered_count_ += count;
}

void FragmentTracker::start_runs(DatagramIterator iterator) {
  Datagram& datagram = iterator->second;
  datagram.is_shared = true;
  remember_fragments(iterator->first, datagram.held_fragments.size());
  if (std::exchange(datagram.held_prefix_end, 0) != 0) {
    datagram.verdict_expiry_time = now_ + 2 * max_hold_;
  }
  datagram.held_prefix_packet_id.reset();
  datagram.hold_end_time.reset();
  datagram.visited_count = 0;
  std::vector<HeldFragment> fragments = std::exchange(datagram.held_fragments, {});
  std::ranges::stable_sort(fragments, {},
                           [](const HeldFragment& held) { return held.extent.begin; });
  for (auto next = fragments.begin(); next != fragments.end();) {
    const std::uint32_t begin = next->extent.begin;
    Run run{next->extent, next->ingress_index, {}, datagram.first_verdict, begin == 0};
    for (; next != fragments.end() && next->extent.begin <= run.extent.end; ++next) {
      run.extent = {begin, next->extent.end, next->extent.has_more_fragments};
      run.fragments.push_back(*next);
    }
    advance_run(iterator, datagram.runs.emplace(begin, std::move(run)));
  }
  start_split_timer(iterator);
}

FragmentTracker::Run* FragmentTracker::find_preceding_run(Datagram& datagram,
                                                          std::uint32_t offset) {
  const auto next = datagram.runs.lower_bound(offset);
  if (next == datagram.runs.begin()) {
    return nullptr;
  }
  Run& run = std::prev(next)->second;
  return run.extent.end == offset ? &run : nullptr;
}

void FragmentTracker::submit_step(DatagramIterator iterator, Runs::iterator run_iterator,
                                  Run::Step step, PacketKind kind, std::uint32_t offset) {
  using enum Run::Step;
  const DatagramKey& key = iterator->first.key;
  Datagram& datagram = iterator->second;
  Run& run = run_iterator->second;
  run.step = step;
  datagram.has_read_record |= !run.has_verdict;
  last_nonce_ = last_nonce_ % FragmentChange::kMaxNonce + 1;
  const bool is_by_writer =
      step != kWrite && offset == datagram.record_offset && now_ < datagram.verdict_expiry_time;
  const Verdict verdict = step == kRead ? datagram.first_verdict : run.verdict;
  const bool ignores_write = step == kRead && offset == datagram.ignored_write.offset;
  const FragmentChange change{static_cast<std::uint32_t>(verdict), ignores_write ? 1U : 0U,
                              is_by_writer ? 1U : 0U,
                              ignores_write ? datagram.ignored_write.nonce : last_nonce_};
  if (step == kWrite && offset == datagram.record_offset) {
    datagram.last_write = {offset, last_nonce_};
  }
  const bool is_non_blocking = step == kPeek || (step == kRead && run.follows_orphan);
  if (step == kRead && !is_non_blocking) {
    run.read_time = std::min(run.read_time, now_);
    blocking_reads_.insert(next_serial_number_);
    update_counts(datagram, 0, 1);
    start_split_timer(iterator);
  }
  requesters_.emplace(next_serial_number_, Requester{iterator, run_iterator});
  const std::uint32_t sequence =
      is_non_blocking ? kNonBlockingFragmentRead : std::bit_cast<std::uint32_t>(change);
  listener_.submit_fragment_request({run.ingress_index, key.device_path_index, key.input_group},
                                    make_record_request(key, offset, kind, sequence),
                                    next_serial_number_++);
}

void FragmentTracker::advance_run(DatagramIterator iterator, Runs::iterator run_iterator) {
  using enum Run::Step;
  Datagram& datagram = iterator->second;
  Run& run = run_iterator->second;
  const auto [begin, end, has_more_fragments] = run.extent;
  if (!run.has_verdict && run.step == kStart && begin < datagram.record_offset &&
      now_ < datagram.verdict_expiry_time) {
    // The run is a duplicate if no client has taken that record. It then writes it again.
    run.probe_offset = datagram.record_offset;
    submit_step(iterator, run_iterator, kProbe, PacketKind::kDeleteFragmentRecord,
                run.probe_offset);
  } else if (const Run* const preceding_run =
                 run.has_verdict ? nullptr : find_preceding_run(datagram, begin)) {
    if (run.step < kPeek && preceding_run->is_awaiting_record()) {
      submit_step(iterator, run_iterator, kPeek, PacketKind::kLaterFragment, begin);
    } else {
      run.step = kFollow;
    }
  } else if (!run.has_verdict) {
    submit_step(iterator, run_iterator, kRead, PacketKind::kLaterFragment, begin);
  } else if (run.step == kRead || run.step == kPeek || run.step == kFollow) {
    submit_step(iterator, run_iterator, kDelete, PacketKind::kDeleteFragmentRecord, begin);
  } else if (run.step != kWrite && has_more_fragments &&
             // An orphan's write would replace the record that this client's next run is about to
             // read.
             !(run.verdict == kOrphanVerdict && datagram.runs.contains(end))) {
    if (begin <= datagram.record_offset) {
      datagram.record_offset = std::max(datagram.record_offset, end);
    }
    submit_step(iterator, run_iterator, kWrite, PacketKind::kFragmentVerdict,
                run.step == kProbe ? std::max(run.probe_offset, end) : end);
  } else {
    finish_run(iterator, run_iterator);
  }
}

void FragmentTracker::finish_run(DatagramIterator iterator, Runs::iterator run_iterator) {
  Runs& runs = iterator->second.runs;
  Run& run = run_iterator->second;
  for (HeldFragment& fragment : run.fragments) {
    add_result(fragment.packet_id, run.verdict);
  }
  update_counts(iterator->second, -std::ssize(run.fragments));
  iterator->second.has_finished_run = true;
  iterator->second.has_passed_last |=
      !run.extent.has_more_fragments && is_decided(run.verdict) && run.verdict != kOrphanVerdict;
  const std::size_t ingress_index = run.ingress_index;
  const Verdict verdict = run.verdict;
  const std::uint32_t end_offset = run.extent.end;
  runs.erase(run_iterator);
  // A deletion could overtake the write of a repeated first fragment.
  if (iterator->second.has_passed_last && !runs.contains(0)) {
    delete_obsolete_verdicts(iterator, ingress_index);
  }
  for (auto [next, end] = runs.equal_range(end_offset); next != end; ++next) {
    if (next->second.step == Run::Step::kFollow) {
      next->second.verdict = verdict;
      next->second.follows_orphan = verdict == kOrphanVerdict;
      next->second.has_verdict = !next->second.follows_orphan;
      advance_run(iterator, next);  // Submits a request or waits, so `next` stays valid.
    } else if (next->second.step == Run::Step::kPeek) {
      next->second.follows_orphan = verdict == kOrphanVerdict;
    }
  }
}

/// The ports hold the identifier, and the protocol field the direction, which keys ignore but
/// identifiers do not. Five bits of the offset fit there too, above the assigned protocol
/// numbers. The other eight take the free byte of IPv4's identifier. The input group changes that
/// identifier too, so a datagram that crosses the firewall twice has two sets of records. IPv6's
/// identifier has no free bit, so the offset and the group are hashed into the addresses.
AnyPacketSteps FragmentTracker::make_record_request(const DatagramKey& key, std::uint32_t offset,
                                                    PacketKind kind, std::uint32_t sequence) {
  const std::uint32_t ports =
      key.datagram_id ^
      (key.is_ipv6 ? 0 : (offset >> 8U) * 0x01010101U ^ (key.input_group + 1) * 0x9E3779B1U);
  Ipv6Address source = key.source_address;
  Ipv6Address destination = key.destination_address;
  if (key.is_ipv6) {
    hash_interface_ids(source, destination, offset, key.input_group);
  }
  const std::uint32_t protocol =
      (key.source_address < key.destination_address ? 0xC0U : 0xE0U) | (offset & 0xFFU) >> 3U;
  const auto make_steps = [&]<typename Address>(Descriptor<Address> descriptor) -> AnyPacketSteps {
    descriptor.source_address = resize_address<Address>(source);
    descriptor.destination_address = resize_address<Address>(destination);
    descriptor.source_port = static_cast<std::uint16_t>(ports >> 16U);
    descriptor.destination_port = static_cast<std::uint16_t>(ports);
    descriptor.zone = key.zone;
    descriptor.protocol = static_cast<std::uint8_t>(protocol);
    descriptor.kind = kind;
    descriptor.sequence = sequence;
    return PacketSteps<Address>(descriptor);
  };
  return key.is_ipv6 ? make_steps(Ipv6Descriptor{}) : make_steps(Ipv4Descriptor{});
}

void FragmentTracker::handle_verdict(std::uint64_t request_id, Verdict verdict) {
  const auto requester = requesters_.find(request_id);
  if (requester == requesters_.end()) {
    --cancellation_count_;
    return;
  }
  const auto [iterator, run_iterator] = requester->second;
  requesters_.erase(requester);
  Datagram& datagram = iterator->second;
  if (blocking_reads_.erase(request_id) != 0) {
    update_counts(datagram, 0, -1);
  }
  if (!run_iterator) {
    // The failure of a duplicate does not undo the effect of the original.
    if (is_decided(verdict) || get_action(datagram.first_verdict) == Action::kRefused) {
      datagram.first_verdict = verdict;
    }
    datagram.is_first_undecided = false;
  } else if (apply_step_verdict(iterator, (*run_iterator)->second, verdict)) {
    advance_run(iterator, *run_iterator);
  } else {
    retry_timers_.push_back({iterator, *run_iterator, now_ + kDeletionRetryInterval});
  }
  update_datagram(iterator);
}

/// Returns true if the next datagram with the same key has yet to write the record that `run`
/// reads, and would have done so within the fragment timeout but for a stall.
bool FragmentTracker::awaits_newer_datagram(DatagramIterator iterator, const Run& run) const {
  const auto next = std::next(iterator);
  if (next == datagrams_.end() || next->first.key != iterator->first.key ||
      run.read_time == TimePoint::max()) {
    return false;
  }
  Datagram& newer = next->second;
  const Run* const preceding_run = find_preceding_run(newer, run.extent.begin);
  return newer.first_fragment_time < run.read_time + get_reuse_delay() &&
         (newer.held_prefix_end == run.extent.begin ||
          (preceding_run != nullptr && preceding_run->extent.begin == 0));
}

bool FragmentTracker::apply_step_verdict(DatagramIterator iterator, Run& run,
                                         Verdict verdict) const {
  using enum Run::Step;
  Datagram& datagram = iterator->second;
  const bool is_accepted = get_action(verdict) == Action::kAccept;
  if (run.step == kProbe) {
    run.has_verdict = is_accepted;
    datagram.record_offset = is_accepted ? datagram.record_offset : 0;
  } else if (run.step == kPeek) {
    run.verdict = verdict;
    run.has_verdict = is_decided(verdict) && verdict != kOrphanVerdict;
  } else if (run.step == kRead) {
    const bool lacks_record = verdict == make_verdict(Action::kRefused, Reason::kOverload);
    verdict = run.follows_orphan && lacks_record ? kOrphanVerdict : verdict;
    run.verdict = verdict;
    // The run is no orphan if the fragments before it are here, but still wait for the cluster.
    run.has_verdict =
        verdict != kOrphanVerdict || (datagram.held_prefix_end == 0 &&
                                      find_preceding_run(datagram, run.extent.begin) == nullptr &&
                                      !awaits_newer_datagram(iterator, run));
  } else if (run.step == kDelete && !is_decided(verdict) && is_decided(run.verdict) &&
             run.verdict != kOrphanVerdict) {
    // The next datagram would find the verdict until the record expires.
    run.deletion_deadline = std::min(run.deletion_deadline, now_ + 2 * max_hold_);
    if (now_ < run.deletion_deadline) {
      run.step = kRead;
      return false;
    }
    run.verdict = make_verdict(Action::kTimeout, get_reason(verdict));
  } else if (run.step == kWrite && !is_accepted && get_action(run.verdict) == Action::kAccept) {
    // Without the record the next run is dropped. The first fragment had its effect, so the
    // datagram cannot be reported as refused.
    run.verdict = make_verdict(Action::kTimeout, get_reason(verdict));
  }
  return true;
}

}  // namespace flowring
