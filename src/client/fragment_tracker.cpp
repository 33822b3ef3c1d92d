#include "client/fragment_tracker.h"

#include <openssl/sha.h>

#include <algorithm>

#include "packet/packet_parser.h"

namespace flowring {
namespace {

constexpr Verdict kEvictedVerdict = make_verdict(Action::kRefused, Reason::kOverload);

}  // namespace

DatagramDigest compute_datagram_digest(const DatagramKey& key, std::uint32_t input_group) {
  const struct {
    DatagramKey key;
    std::uint32_t input_group;
  } input{key, input_group};
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(&input), sizeof input, hash.data());
  DatagramDigest digest{};
  std::copy_n(hash.begin(), digest.size(), digest.begin());
  return digest;
}

void FragmentTracker::add_fragment(const Origin& origin, const AnyPacketSteps& fragment,
                                   std::uint64_t packet_id, TimePoint now) {
  using enum FragmentOutcome;
  completed_packet_ids_.clear();
  while (waiting_count_ == kMaxWaitingCount) {
    evict_oldest_datagram();
  }
  const DatagramKey key = make_datagram_key(fragment);
  Entry*& open_entry = open_datagrams_[{key, origin.device_path_index}];
  if (open_entry == nullptr) {
    open_entry = &*datagrams_.try_emplace(datagrams_.end(), next_serial_number_++, key, origin);
    hold_timers_.push_back({open_entry->first, now + kHoldTime});
  }
  Entry& entry = *open_entry;
  Datagram& datagram = entry.second;
  const FragmentHeader& header = get_fragment_header(fragment);
  const FragmentOutcome outcome = datagram.assembler.add_fragment(fragment);
  if (outcome == kIgnored) {
    listener_.add_fragment_result(packet_id, kMalformedVerdict);
    return;
  }
  datagram.fragments.push_back({header.extent.begin, packet_id});
  ++pending_count_;
  ++waiting_count_;
  if (header.extent.begin == 0) {
    datagram.first_ingress_index = origin.ingress_index;
  }
  if (outcome == kAdded && datagram.digest) {
    share_fragment(entry, header);
  } else if (outcome == kCompleted) {
    for (const Fragment& completed : datagram.fragments) {
      completed_packet_ids_.push_back(completed.packet_id);
    }
    submit_decision(entry, datagram.assembler.assemble_steps());
    end_locally(entry, {});
  } else if (outcome == kDiscarded) {
    end_locally(entry, kMalformedVerdict);
    erase_if_finished(entry);
  }
}

void FragmentTracker::evict_oldest_datagram() {
  const auto is_open = [](const Entry& entry) {
    return entry.second.state == Datagram::State::kOpen;
  };
  Entry& entry =
      *std::find_if(datagrams_.lower_bound(min_open_serial_number_), datagrams_.end(), is_open);
  min_open_serial_number_ = entry.first;
  if (entry.second.digest) {
    // The owner may have completed it, and it then has an effect.
    close_datagram(entry.second, Datagram::State::kLeftToOwner);
    start_withdrawal(entry);
  } else {
    end_locally(entry, kEvictedVerdict);
    erase_if_finished(entry);
  }
}

void FragmentTracker::close_datagram(Datagram& datagram, Datagram::State state) {
  datagram.state = state;
  open_datagrams_.erase(datagram.get_local_key());
  waiting_count_ -= datagram.fragments.size();
  if (state == Datagram::State::kLeftToOwner) {
    std::ranges::sort(datagram.fragments, {}, &Fragment::offset);
  }
}

void FragmentTracker::end_locally(Entry& entry, Verdict verdict) {
  close_datagram(entry.second, Datagram::State::kEndedLocally);
  entry.second.verdict = verdict;
  if (entry.second.digest) {
    start_withdrawal(entry);
  }
}

void FragmentTracker::start_withdrawal(Entry& entry) {
  entry.second.is_withdrawn = true;
  withdrawn_keys_.insert(entry.second.key);
  submit_request(entry, kWithdrawTag, {.type = FragmentRequest::Type::kWithdraw});
}

void FragmentTracker::share_datagram(Entry& entry, TimePoint now) {
  Datagram& datagram = entry.second;
  if (datagram.state != Datagram::State::kOpen) {
    return;
  }
  if (datagram.fragments.empty()) {  // All were ignored.
    end_locally(entry, {});
    erase_if_finished(entry);
    return;
  }
  if (withdrawn_keys_.contains(datagram.key)) {
    hold_timers_.push_back({entry.first, now + kHoldTime});
    return;
  }
  datagram.digest = compute_datagram_digest(datagram.key, datagram.origin.input_group);
  for (const FragmentHeader& header : datagram.assembler.get_fragments()) {
    share_fragment(entry, header);
  }
}

void FragmentTracker::share_fragment(Entry& entry, const FragmentHeader& header) {
  ++entry.second.shared_count;
  submit_request(entry, header.extent.begin, {.header = header});
}

void FragmentTracker::publish_verdict(Entry& entry, FragmentRequest::Type type, Verdict verdict) {
  submit_request(
      entry, type == FragmentRequest::Type::kPublish ? kPublishTag : kNoTag,
      {.type = type, .header = entry.second.assembler.get_fragments().front(), .verdict = verdict});
}

void FragmentTracker::submit_request(Entry& entry, std::uint32_t tag, FragmentRequest request) {
  const auto& [serial_number, datagram] = entry;
  request.is_ipv6 = datagram.key.is_ipv6();
  request.part_id = first_part_id_ + serial_number;
  listener_.submit_fragment_request(
      datagram.origin, Ipv6PacketSteps(encode_fragment_request(datagram.digest.value(), request)),
      serial_number << kTagBitCount | tag);
}

void FragmentTracker::submit_decision(Entry& entry, const AnyPacketSteps& steps) {
  auto& [serial_number, datagram] = entry;
  datagram.is_being_decided = true;
  Origin origin = datagram.origin;
  origin.ingress_index = datagram.first_ingress_index;
  listener_.submit_fragment_request(origin, steps, serial_number << kTagBitCount | kDecisionTag);
}

void FragmentTracker::handle_verdict(std::uint64_t request_id, Verdict verdict, TimePoint now) {
  const auto position = datagrams_.find(request_id >> kTagBitCount);
  const auto tag = static_cast<std::uint32_t>(request_id % (1U << kTagBitCount));
  if (position == datagrams_.end() || tag == kNoTag) {
    return;
  }
  Entry& entry = *position;
  Datagram& datagram = entry.second;
  if (tag == kWithdrawTag) {
    withdrawal_timers_.push_back({entry.first, now + kWithdrawalInterval});
  } else if (tag == kDecisionTag) {
    datagram.verdict = verdict;
    datagram.is_being_decided = datagram.state == Datagram::State::kLeftToOwner;
    if (datagram.is_being_decided) {
      publish_verdict(entry, FragmentRequest::Type::kPublish, verdict);
    }
  } else if (tag == kPublishTag) {
    datagram.is_being_decided = false;
    // The datagram has had its effect, but its other fragments may lack the verdict.
    const bool is_lost =
        get_action(datagram.verdict) == Action::kAccept && verdict != datagram.verdict;
    add_results(datagram, 0,
                is_lost ? make_verdict(Action::kTimeout, Reason::kUnavailable) : datagram.verdict);
  } else {
    handle_owner_reply(entry, tag, verdict);
  }
  erase_if_finished(entry);
}

void FragmentTracker::handle_owner_reply(Entry& entry, std::uint32_t offset, Verdict reply) {
  Datagram& datagram = entry.second;
  if (--datagram.shared_count == 0 && datagram.is_withdrawn) {
    withdrawn_keys_.erase(withdrawn_keys_.find(datagram.key));
  }
  if (datagram.state == Datagram::State::kOpen) {
    close_datagram(datagram, Datagram::State::kLeftToOwner);
  }
  const bool is_complete = reply == kIntactDatagramReply || reply == kCorruptDatagramReply;
  if (datagram.state == Datagram::State::kEndedLocally) {
    if (is_complete) {  // With other clients' fragments, which repeat or contradict the local ones.
      publish_verdict(entry, FragmentRequest::Type::kReject, kMalformedVerdict);
    }
  } else if (is_complete) {
    submit_decision(entry, datagram.assembler.make_first_steps(reply == kCorruptDatagramReply));
  } else {
    add_results(datagram, offset, reply == kWithdrawnReply ? kEvictedVerdict : reply);
  }
}

void FragmentTracker::add_results(const Datagram& datagram, std::uint32_t offset, Verdict verdict) {
  const Fragment* first = datagram.fragments.data();
  const auto [begin, end] = std::equal_range(
      first, first + datagram.fragments.size(), Fragment{offset, 0},
      [](const Fragment& left, const Fragment& right) { return left.offset < right.offset; });
  add_results({begin, end}, verdict);
}

void FragmentTracker::add_results(std::span<const Fragment> fragments, Verdict verdict) {
  pending_count_ -= fragments.size();
  for (const Fragment& fragment : fragments) {
    listener_.add_fragment_result(fragment.packet_id, verdict);
  }
}

// Results wait for the withdrawal, so the owner has forgotten a datagram before the next firewall
// in a series can receive it.
void FragmentTracker::erase_if_finished(Entry& entry) {
  const auto& [serial_number, datagram] = entry;
  if (datagram.shared_count != 0 || datagram.is_being_decided) {
    return;
  }
  if (datagram.state == Datagram::State::kEndedLocally) {
    add_results({datagram.fragments.data(), datagram.fragments.size()}, datagram.verdict);
  }
  datagrams_.erase(std::uint64_t{serial_number});
}

template <typename Callback>
TimePoint FragmentTracker::run_timers(Fifo<Timer>& timers, TimePoint now,
                                      const Callback& handle_timer) {
  while (!timers.is_empty()) {
    const Timer timer = timers.get_values().front();
    const auto position = datagrams_.find(timer.serial_number);
    if (position != datagrams_.end() && timer.due_time > now) {
      return timer.due_time;
    }
    timers.pop_front(1);
    if (position != datagrams_.end()) {
      handle_timer(*position);
    }
  }
  return TimePoint::max();
}

TimePoint FragmentTracker::process_timeouts(TimePoint now) {
  const auto repeat_withdrawal = [&](Entry& entry) {
    if (entry.second.shared_count != 0) {
      submit_request(entry, kWithdrawTag, {.type = FragmentRequest::Type::kWithdraw});
    }
  };
  const TimePoint withdrawal_time = run_timers(withdrawal_timers_, now, repeat_withdrawal);
  return std::min(withdrawal_time,
                  run_timers(hold_timers_, now, [&](Entry& entry) { share_datagram(entry, now); }));
}

}  // namespace flowring
