// The part of RequestExecutor that holds requests, and runs them later.

#include "service/datapath/request_executor.h"

namespace flowring {

bool RequestExecutor::handle_remainders(ByteSpan message, TimePoint now) {
  const FlowHasher& hasher = store_.get_table_context().get_hasher();
  ByteReader reader(message);
  reader.read_value<MessageHeader>();
  const std::span keys =
      reader.read_array<SplitKey>(reader.get_remaining_bytes().size() / sizeof(SplitKey));
  for (const SplitKey& key : keys) {
    if (unkeyed_.may_have_requests(key.id)) {
      store_.prefetch_slot(key.id, true, true);
      store_.prefetch_partition(store_.to_partition(key.id));
      replicator_.prefetch_write_number(key.id.get_hash());
    }
  }
  for (const SplitKey& key : keys) {
    if (unkeyed_.may_have_requests(key.id)) {
      release_unkeyed_requests(key.id, hasher.restore_key<Ipv6Address>(key.id, &key.remainder),
                               now);
    }
  }
  return reader.get_remaining_bytes().empty();
}

[[gnu::noinline]] void RequestExecutor::release_unkeyed_requests(const FlowId& id,
                                                                 const FlowKey<Ipv6Address>& key,
                                                                 TimePoint now) {
  // An older request of `id` calls this function too, even if it is held again.
  const std::vector<HeldRequest> requests = unkeyed_.take_requests(id, key);
  Partition* partition = store_.find_partition(store_.to_partition(id));
  if (!requests.empty() && partition != nullptr &&
      partition->get_hold_state() == HoldState::kAwaitingAuthority) {
    execute_older_requests(*partition, now);
  }
  execute_held_requests(requests, now);
}

/// Held requests precede a new one, even if the retry has not reached their partition yet.
[[gnu::noinline]] void RequestExecutor::execute_older_requests(Partition& partition,
                                                               TimePoint now) {
  if (acquire_authority(partition, now)) {
    std::vector<HeldRequest> older_requests;
    held_.extract_group(partition.get_id(), older_requests);
    set_hold_state(partition, HoldState::kNone);
    execute_partition_requests(older_requests, now);
  }
}

template <typename Address>
[[gnu::noinline]] Verdict RequestExecutor::hold_request(const StagedRequest<Address>& staged,
                                                        HoldState hold_state) {
  Partition& partition = *staged.partition;
  held_.add_request(partition.get_id(), {staged.origin, staged.request});
  // The next request of a partition runs those that await authority.
  if (!staged.was_held && hold_state == HoldState::kAwaitingEntry) {
    held_.record_arrival();
  }
  if (partition.get_hold_state() != HoldState::kAwaitingAuthority) {
    set_hold_state(partition, hold_state);
  }
  return kDeferredReply;
}

void RequestExecutor::set_hold_state(Partition& partition, HoldState hold_state) {
  partition.set_hold_state(hold_state);
  store_.refresh_views(partition);
}

void RequestExecutor::handle_merge(Partition& partition) {
  if (partition.get_hold_state() == HoldState::kAwaitingEntry) {
    partition.set_hold_state(HoldState::kAwaitingAuthority);
    schedule_retry();
  }
}

void RequestExecutor::redirect_held_requests(NodeId interface_card) {
  const ReplyLink link = replies_.find_or_add_link(interface_card);
  for (const auto& targets : {held_.cancel_requests(link), unkeyed_.cancel_requests(link),
                              ambiguous_.cancel_requests(link)}) {
    for (const ReplyTarget& target : targets) {
      replies_.add_deferred_reply(target, kRedirectReply);
    }
  }
}

TimePoint RequestExecutor::retry_held_requests(TimePoint now) {
  if (held_.get_request_count() != 0) {
    retry_partitions(now);
  }
  if (unkeyed_.get_request_count() != 0) {
    redirect_late_unkeyed_requests(now);
  }
  if (ambiguous_.get_request_count() != 0) {
    retry_ambiguous_requests(now);
  }
  result_index_.discard_old_indexes(to_tick_ms(now));
  return std::min({held_.get_next_step_time(now), ambiguous_.get_next_step_time(now),
                   fragments_.process_timeouts(now), unkeyed_.get_next_step_time(now)});
}

void RequestExecutor::redirect_late_unkeyed_requests(TimePoint now) {
  const Duration max_hold = state_.get_settings().max_hold;
  // After a repair, the interface card cancels the attempt and sends no key.
  const auto is_late = [&](FlowHash hash, const RequestOrigin& origin) {
    return now - origin.arrival_time >= max_hold ||
           origin.ring_version < state_.get_assignment(store_.to_partition(hash)).repair_version;
  };
  for (const HeldRequest& late : unkeyed_.take_late_requests(max_hold / 32, now, is_late)) {
    if (!late.is_cancelled) {
      replies_.add_deferred_reply(late.origin.target, kLateReply);
    }
  }
}

void RequestExecutor::retry_partitions(TimePoint now) {
  const Settings& settings = state_.get_settings();
  const auto end_hold = [&](PartitionId id, const RequestOrigin& oldest) {
    Partition* partition = store_.find_partition(id);
    if (partition == nullptr) {
      return true;
    }
    const bool awaits_merge =
        partition->get_hold_state() == HoldState::kAwaitingEntry && !partition->is_complete();
    if (partition->accepts_requests(oldest.ring_version) &&
        now - oldest.arrival_time < settings.max_hold &&
        (!acquire_authority(*partition, now) || awaits_merge)) {
      return false;
    }
    set_hold_state(*partition, HoldState::kNone);
    return true;
  };
  execute_partition_requests(held_.extract_ready_groups(settings.lease_duration / 4, now, end_hold),
                             now);
}

/// Runs whole groups of `held_`, and then the unkeyed requests of their flows, which are newer.
void RequestExecutor::execute_partition_requests(const std::vector<HeldRequest>& requests,
                                                 TimePoint now) {
  execute_held_requests(requests, now);
  // Otherwise later packets could overtake them once the record is steady.
  for (const HeldRequest& held : requests) {
    const auto* request = std::get_if<Ipv6Request>(&held.request);
    if (request != nullptr && unkeyed_.may_have_requests(request->id)) {
      release_unkeyed_requests(request->id, request->key, now);
    }
  }
}

/// Runs only `requests`, because a caller further up may have older ones than any that still wait.
void RequestExecutor::execute_held_requests(const std::vector<HeldRequest>& requests,
                                            TimePoint now) {
  for (const HeldRequest& held : requests) {
    std::visit(
        [&]<typename Address>(const Request<Address>& request) {
          store_.prefetch_slot(request.id, kIsIpv6<Address>, true);
        },
        held.request);
  }
  for (const HeldRequest& held : requests) {
    if (held.is_cancelled) {
      continue;
    }
    const auto execute = [&]<typename Address>(const Request<Address>& request) {
      StagedRequest<Address> staged{};
      staged.request = request;
      staged.origin = held.origin;
      staged.partition = store_.find_partition(store_.to_partition(request.id));
      staged.header = store_.find_header(store_.to_partition(request.id));
      staged.has_key = staged.was_held = true;
      return execute_request(staged, now);
    };
    // The request must not act any more. An interface card with a slower clock would send a
    // redirected one again, behind the later packets of its connection.
    if (now - held.origin.arrival_time >= state_.get_settings().max_hold) {
      ReplyTarget target = held.origin.target;
      target.is_counted = false;  // The interface card counts timeouts.
      replies_.add_deferred_reply(target, make_verdict(Action::kTimeout, Reason::kUnavailable));
      continue;
    }
    const Verdict verdict = std::visit(execute, held.request);
    if (verdict != kDeferredReply) {
      replies_.add_deferred_reply(held.origin.target, verdict);
    }
  }
}

template Verdict RequestExecutor::hold_request(const StagedRequest<Ipv4Address>&, HoldState);
template Verdict RequestExecutor::hold_request(const StagedRequest<Ipv6Address>&, HoldState);

}  // namespace flowring
