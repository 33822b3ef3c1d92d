#include "service/datapath/fragment_table.h"

#include <algorithm>

#include "packet/packet_parser.h"

namespace flowring {

void FragmentTable::add_request(const Key& key, const FragmentRequest& request,
                                const RequestOrigin& origin, Attempt attempt, TimePoint now) {
  if (request.type == FragmentRequest::Type::kWithdraw) {
    withdraw_part(key, request.part_id, now);
    listener_.send_fragment_reply(key, origin, kWithdrawnReply);
    return;
  }
  // The margin covers the drift of the clocks.
  const TimePoint deadline = now -
                             std::chrono::milliseconds(to_tick_ms(now) - origin.submission_ms) +
                             settings_.max_hold - settings_.max_hold / 32;
  const Fragment fragment{request, origin, attempt, deadline};
  if (request.type == FragmentRequest::Type::kReject) {
    if (!replace_request(key, fragment, now)) {
      listener_.send_fragment_reply(key, origin, kMalformedVerdict);
    }
    return;
  }
  const bool is_resent = attempt != Attempt::kFirst;
  const bool may_be_known = is_resent || request.type == FragmentRequest::Type::kPublish;
  if (!may_be_known || !replace_request(key, fragment, now)) {
    insert_fragment(key, fragment, now);
  }
  for (const Queue* queue : {&incomplete_, &complete_}) {
    while (queue->fragment_count > kMaxFragmentCount) {
      evicted_count_ += abandon_datagram(queue->positions.begin()->second,
                                         make_verdict(Action::kRefused, Reason::kOverload));
    }
  }
}

bool FragmentTable::replace_request(const Key& key, const Fragment& fragment, TimePoint now) {
  const auto is_same_fragment = [&](const Fragment& other) {
    return other.request.part_id == fragment.request.part_id &&
           other.request.header.extent == fragment.request.header.extent;
  };
  for (auto [position, end] = datagrams_.equal_range(key); position != end; ++position) {
    Datagram& datagram = position->second;
    const auto earlier = std::ranges::find_if(datagram.fragments, is_same_fragment);
    if (earlier == datagram.fragments.end()) {
      continue;
    }
    if (!earlier->is_answered) {
      listener_.send_fragment_reply(key, earlier->origin, kRedirectAppliedReply);
    }
    *earlier = {fragment.request, fragment.origin, fragment.attempt, fragment.deadline,
                earlier->is_ignored};
    if (datagram.is_complete) {
      advance_datagram(position, now);
    }
    return true;
  }
  return false;
}

FragmentTable::Position FragmentTable::find_or_add_datagram(const Key& key,
                                                            const Fragment& fragment,
                                                            TimePoint now) {
  const bool is_ipv6 = fragment.request.is_ipv6;
  auto [position, end] = datagrams_.equal_range(key);
  for (; position != end; ++position) {
    const Datagram& datagram = position->second;
    if (!datagram.is_complete &&
        !listener_.distinguishes_paths(is_ipv6, datagram.fragments.front().origin.device_path_id,
                                       fragment.origin.device_path_id)) {
      if (now < datagram.deadline) {
        return position;
      }
      // A deadline can be early. The interface cards know the ages, and send live requests again.
      answer_fragments(position, kRedirectReply);
      break;
    }
  }
  position = datagrams_.emplace_hint(end, key, Datagram{.set = FragmentSet(is_ipv6)});
  position->second.queue_position =
      incomplete_.positions.emplace_hint(incomplete_.positions.end(), now, position);
  return position;
}

void FragmentTable::requeue_datagram(Datagram& datagram, Queue& queue, TimePoint start_time) {
  auto node = get_queue(datagram).positions.extract(datagram.queue_position);
  node.key() = start_time;
  datagram.queue_position = queue.positions.insert(queue.positions.end(), std::move(node));
}

void FragmentTable::insert_fragment(const Key& key, Fragment fragment, TimePoint now) {
  using enum FragmentOutcome;
  const auto position = find_or_add_datagram(key, fragment, now);
  Datagram& datagram = position->second;
  const FragmentHeader& header = fragment.request.header;
  const FragmentOutcome outcome = datagram.set.add_fragment(header);
  // Two clients' first fragments may have different ports, which only those clients know.
  fragment.is_ignored = outcome == kIgnored || (outcome == kRepeated && header.extent.begin == 0);
  datagram.fragments.push_back(fragment);
  datagram.deadline = std::min(datagram.deadline, fragment.deadline);
  ++incomplete_.fragment_count;
  const TimePoint start_time =
      fragment.origin.arrival_time - std::chrono::milliseconds(fragment.origin.interface_wait_ms);
  if (start_time < datagram.queue_position->first) {
    requeue_datagram(datagram, incomplete_, start_time);
  }
  if (outcome == kDiscarded) {
    answer_fragments(position, kMalformedVerdict);
  } else if (outcome == kCompleted) {
    incomplete_.fragment_count -= datagram.fragments.size();
    complete_.fragment_count += datagram.fragments.size();
    requeue_datagram(datagram, complete_, now);
    datagram.is_complete = true;
    advance_datagram(position, now);
  }
}

void FragmentTable::withdraw_part(const Key& key, std::uint64_t part_id, TimePoint now) {
  const auto is_withdrawn = [&](const Fragment& fragment) {
    return fragment.request.part_id == part_id &&
           fragment.request.type == FragmentRequest::Type::kAdd;
  };
  std::vector<Fragment> fragments;
  for (auto [next, end] = datagrams_.equal_range(key); next != end;) {
    const auto position = next++;
    if (!position->second.is_complete &&
        std::ranges::any_of(position->second.fragments, is_withdrawn)) {
      std::ranges::copy(take_fragments(position), std::back_inserter(fragments));
    }
  }
  // A fragment that was ignored can take the position of a withdrawn one.
  for (const Fragment& fragment : fragments) {
    if (is_withdrawn(fragment)) {
      listener_.send_fragment_reply(key, fragment.origin, kWithdrawnReply);
    } else {
      insert_fragment(key, fragment, now);
    }
  }
}

void FragmentTable::advance_datagram(Position position, TimePoint now) {
  const Key key = position->first;
  Datagram& datagram = position->second;
  Fragment& first = *std::ranges::find_if(datagram.fragments, [](const Fragment& fragment) {
    return fragment.request.header.extent.begin == 0 && !fragment.is_ignored;
  });
  if (first.request.type == FragmentRequest::Type::kAdd) {
    if (!std::exchange(first.is_answered, true)) {
      listener_.log_datagram_completion(key, now);
      listener_.send_fragment_reply(
          key, first.origin,
          datagram.set.is_corrupt() ? kCorruptDatagramReply : kIntactDatagramReply);
    }
    return;
  }
  std::vector<Reply> replies;
  for (const Fragment& fragment : datagram.fragments) {
    // The policy may have changed since the fragment joined.
    const bool is_excluded =
        fragment.is_ignored ||
        listener_.distinguishes_paths(first.request.is_ipv6, first.origin.device_path_id,
                                      fragment.origin.device_path_id);
    replies.push_back({fragment.origin, is_excluded ? kMalformedVerdict : first.request.verdict});
  }
  take_fragments(position);
  listener_.commit_fragment_results(key, replies, now);
}

std::vector<FragmentTable::Fragment> FragmentTable::take_fragments(Position position) {
  Datagram& datagram = position->second;
  Queue& queue = get_queue(datagram);
  queue.fragment_count -= datagram.fragments.size();
  queue.positions.erase(datagram.queue_position);
  std::vector<Fragment> fragments = std::move(datagram.fragments);
  datagrams_.erase(position);
  std::erase_if(fragments, [](const Fragment& fragment) { return fragment.is_answered; });
  return fragments;
}

void FragmentTable::answer_fragments(Position position, Verdict reply) {
  const Key key = position->first;
  for (const Fragment& fragment : take_fragments(position)) {
    listener_.send_fragment_reply(key, fragment.origin, reply);
  }
}

std::size_t FragmentTable::abandon_datagram(Position position, Verdict verdict) {
  const Key key = position->first;
  const bool is_complete = position->second.is_complete;
  const bool is_orphan = verdict == kOrphanFragmentVerdict;
  const Verdict timeout =
      make_verdict(Action::kTimeout, is_orphan ? Reason::kUnavailable : get_reason(verdict));
  std::size_t count = 0;
  for (const Fragment& fragment : take_fragments(position)) {
    // Rule 14: an earlier attempt may have completed its datagram. That rules out a refusal, and a
    // drop only if that datagram may have been decided.
    const bool may_have_acted =
        is_complete || (is_orphan ? fragment.attempt == Attempt::kResentAfterResult
                                  : fragment.attempt != Attempt::kFirst);
    listener_.send_fragment_reply(key, fragment.origin, may_have_acted ? timeout : verdict);
    count += may_have_acted ? 0 : 1;
  }
  return count;
}

void FragmentTable::redirect_datagrams(PartitionRange range, const ClusterState& state) {
  auto next = datagrams_.lower_bound({range.begin, {}});
  while (next != datagrams_.end() && next->first.partition < range.end) {
    const auto position = next++;
    const auto is_outdated = [&](const Fragment& fragment) {
      return fragment.origin.ring_version < state.get_assignment(position->first.partition).term;
    };
    if (std::ranges::any_of(position->second.fragments, is_outdated)) {
      answer_fragments(position,
                       position->second.is_complete ? kRedirectAppliedReply : kRedirectReply);
    }
  }
}

TimePoint FragmentTable::process_timeouts(TimePoint now) {
  // About 20 us, like a step of background work.
  constexpr int kStepSize = 128;
  // On a contended CPU each step waits for a time slice, and many would outlast `max_hold`.
  const Duration max_delay = settings_.max_hold / 64;
  TimePoint next_time = TimePoint::max();
  for (const auto& [queue, timeout] : {std::pair(&incomplete_, get_orphan_timeout(settings_)),
                                       std::pair(&complete_, settings_.max_hold)}) {
    for (int count = 0; !queue->positions.empty(); ++count) {
      const auto [start_time, position] = *queue->positions.begin();
      const TimePoint expiry_time = start_time + timeout;
      if (now < expiry_time || (count >= kStepSize && now - expiry_time < max_delay)) {
        next_time = std::min(next_time, std::max(expiry_time, now));
        break;
      }
      orphan_count_ += abandon_datagram(position, kOrphanFragmentVerdict);
    }
  }
  return next_time;
}

}  // namespace flowring
