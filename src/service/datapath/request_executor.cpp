#include "service/datapath/request_executor.h"

#include "base/check.h"
#include "base/prefetch.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxHeldFragmentCount = 16384;
/// After this wait, a new record takes its page faults on the polling thread.
constexpr Duration kMaxResidentMemoryWait = std::chrono::milliseconds(125);

/// Rule 14: an earlier attempt of a re-sent packet may have had an effect that others have seen.
template <typename Address>
Verdict make_refusal(const Request<Address>& request, Reason reason) {
  return make_verdict(request.is_resent() ? Action::kTimeout : Action::kRefused, reason);
}

/// Answers for a partition without a replica: from existing records, and with no change of state.
template <typename Address>
Verdict answer_without_replica(const Request<Address>& request, Slot& slot,
                               const Decision& decision, bool has_expired) {
  if (has_expired && !slot.value.has_exact_age()) {
    slot.value.shared_flags |= RecordValue::kExactAgeFlag;  // No later repair may revive it.
  }
  const bool is_write = decision.change == RecordChange::kWrite;
  const bool changes_state = is_write && has_state_change(slot.value, decision.value);
  // A close may go unrecorded. A step of a handshake may not, or the next step would be invalid.
  const bool needs_write =
      decision.change == RecordChange::kCreate || (is_write && has_expired) ||
      (changes_state &&
       (is_unconfirmed(slot.value.state) || is_unconfirmed(decision.value.state))) ||
      request.get_kind() == PacketKind::kFragmentVerdict || is_deletion(request.get_kind()) ||
      request.get_kind() == PacketKind::kLoadRecord;
  // The last replica may have failed before it saved the record of an earlier attempt.
  const bool may_be_unsaved = decision.verdict == make_verdict(Action::kAccept, Reason::kNew) &&
                              (slot.value.local_flags & RecordValue::kDirtyFlag) != 0;
  if (needs_write || may_be_unsaved) {
    return make_refusal(request, Reason::kUnavailable);
  }
  if (changes_state) {
    restart_idle_timer(slot.value, decision.value.last_seen_ms);
  } else if (is_write || decision.change == RecordChange::kLocal) {
    slot.value = decision.value;
    if ((slot.value.local_flags & RecordValue::kSteadyFlag) != 0) {
      slot.value.local_flags |= RecordValue::kDirtyFlag;  // No replica acknowledged it (rule 9).
    }
  }
  return decision.verdict;
}

}  // namespace

bool RequestExecutor::acquire_authority(const Partition& partition, TimePoint now) {
  // Leases are requested while awaiting a release too, which detects an old owner that has failed.
  bool has_authority = partition.get_role() == PartitionRole::kOwner && !partition.is_fenced();
  for (const RemoteCopy& remote : partition.get_remote_copies()) {
    has_authority &= peers_.acquire_lease(remote.peer, now);
  }
  return has_authority;
}

bool RequestExecutor::can_write_records(const Partition& partition, TimePoint now) {
  return acquire_authority(partition, now) &&
         std::none_of(partition.get_remote_copies().begin(), partition.get_remote_copies().end(),
                      [&](const RemoteCopy& remote) {
                        return peers_.get_peer(remote.peer).stream.is_congested();
                      });
}

template <typename Address>
[[gnu::flatten]] Verdict RequestExecutor::execute_request(const Request<Address>& request,
                                                          Slot* slot,
                                                          WriteNumber lookup_write_number,
                                                          const RequestOrigin& origin,
                                                          TimePoint now) {
  Partition* partition = store_.find_partition(store_.to_partition(request.id));
  if (partition == nullptr) [[unlikely]] {
    return kRedirectReply;
  }
  if (partition->get_hold_state() == HoldState::kAwaitingAuthority) [[unlikely]] {
    execute_older_requests(*partition, now);
  }
  if constexpr (kIsIpv6<Address>) {
    if (unkeyed_.may_have_requests(request.id)) [[unlikely]] {
      release_unkeyed_requests(request.id, request.key, now);
    }
  }
  // Only a write moves the entries of an owned partition while requests run.
  if (partition->get_last_write_number() > lookup_write_number) {
    slot = &store_.find_slot(request.id, kIsIpv6<Address>);
  }
  return run_request(partition, request, *slot, origin, now);
}

Verdict RequestExecutor::execute_unkeyed_request(Ipv6Request request, const RequestOrigin& origin,
                                                 TimePoint now) {
  const Partition* partition = store_.find_partition(store_.to_partition(request.id));
  if (partition == nullptr || !partition->accepts_requests(origin.ring_version)) {
    return kRedirectReply;
  }
  // An earlier request of this duty cycle may have created the entry.
  const KeyRemainder* remainder = store_.find_remainder(request.id);
  if (remainder == nullptr) {
    unkeyed_.add_request(request, origin);
    return kRemainderNeededReply;
  }
  const std::uint8_t flags = request.key.flags;
  request.key =
      store_.get_table_context().get_hasher().restore_key<Ipv6Address>(request.id, remainder);
  request.key.flags = flags;
  return execute_request(request, &store_.find_slot(request.id, true),
                         partition->get_last_write_number(), origin, now);
}

bool RequestExecutor::handle_remainders(ByteSpan message, TimePoint now) {
  const FlowHasher& hasher = store_.get_table_context().get_hasher();
  ByteReader reader(message);
  reader.read_value<MessageHeader>();
  for (const SplitKey& key :
       reader.read_array<SplitKey>(reader.get_remaining_bytes().size() / sizeof(SplitKey))) {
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
  Partition* partition = store_.find_partition(store_.to_partition(id));
  if (partition != nullptr && partition->get_hold_state() == HoldState::kAwaitingAuthority) {
    execute_older_requests(*partition, now);
  }
  execute_held_requests(unkeyed_.take_requests(id, key), now);
}

/// Held requests precede a new one, even if the retry has not reached their partition yet.
[[gnu::noinline]] void RequestExecutor::execute_older_requests(Partition& partition,
                                                               TimePoint now) {
  if (acquire_authority(partition, now)) {
    std::vector<HeldRequest> older_requests;
    held_.extract_group(partition.get_id(), older_requests);
    set_hold_state(partition, HoldState::kNone);
    execute_held_requests(older_requests, now);
  }
}

template <typename Address>
Verdict RequestExecutor::run_request(Partition* partition, const Request<Address>& request,
                                     Slot& slot, const RequestOrigin& origin, TimePoint now) {
  if (partition == nullptr || !partition->accepts_requests(origin.ring_version)) {
    return kRedirectReply;
  }
  const bool needs_record = !is_stateless(request.get_kind());
  const bool is_live = needs_record && slot.value.is_live();
  if (!acquire_authority(*partition, now)) {
    return hold_request(*partition, HoldState::kAwaitingAuthority, {origin, request});
  }
  const RecordTable& table = partition->get_table(kIsIpv6<Address>);
  if constexpr (kIsIpv6<Address>) {
    if (!slot.is_empty() && !has_remainder(request.key, *table.get_view().get_remainder(slot)))
        [[unlikely]] {
      ++collision_count_;
      return make_refusal(request, Reason::kTableFull);
    }
  }
  // A miss waits for recovery (rule 10), and for any held request, which may create its record.
  if (needs_record && !is_live &&
      ((slot.is_empty() && !partition->is_complete()) ||
       partition->get_hold_state() != HoldState::kNone)) {
    return hold_request(*partition, HoldState::kAwaitingEntry, {origin, request});
  }

  const std::uint32_t now_ms = to_tick_ms(now);
  const bool has_replica = !partition->get_remote_copies().empty();
  if (is_live && partition->may_lack_packets(slot.value, now)) [[unlikely]] {
    slot.value = partition->get_current_value(slot.value, now);
  }
  const auto has_expired = [&] {
    return is_live && is_expired(request.key, slot.value, *policy_.get_rules().timeouts, now_ms);
  };
  Decision decision =
      decide_packet(request, is_live ? &slot.value : nullptr, policy_.get_rules(), now_ms,
                    {origin.device_path_id, table.get_device_path_id(slot)});
  if (decision.change == RecordChange::kAwaitFragment) {
    if (now - origin.arrival_time < state_.get_settings().fragment_timeout) {
      return hold_fragment(request, origin);
    }
    // An expired record is deleted, or it would return when a repair restarts its idle timer.
    ++orphan_fragment_count_;
    decision = {{},
                kNoRule,
                kOrphanFragmentVerdict,
                has_expired() ? RecordChange::kDelete : RecordChange::kNone};
  }
  if (decision.change == RecordChange::kCreate && has_replica) {
    if (const std::optional<Verdict> refusal =
            check_admission(*partition, request, decision.value.state, origin.arrival_time, now)) {
      if (*refusal == kDeferredReply) {
        return hold_request(*partition, HoldState::kAwaitingEntry, {origin, request});
      }
      refusal_sampler_.record_refusal(request);
      decision = {{}, kNoRule, make_refusal(request, get_reason(*refusal)), RecordChange::kNone};
    }
  } else if (decision.change == RecordChange::kWrite && has_replica) {
    admission_.record_transition(request, slot.value, decision.value, now);
  }
  policy_.count_rule_hits(decision.rule_index);
  if (!needs_record) {
    return decision.verdict;
  }
  if (!has_replica) [[unlikely]] {
    return answer_without_replica(request, slot, decision, has_expired());
  }
  return commit_decision(*partition, request, slot, decision, origin, now);
}

/// Applies `decision` to the table, and defers its verdict if it depends on a dirty entry.
template <typename Address>
Verdict RequestExecutor::commit_decision(Partition& partition, const Request<Address>& request,
                                         Slot& slot, const Decision& decision,
                                         const RequestOrigin& origin, TimePoint now) {
  const RecordTable& table = partition.get_table(kIsIpv6<Address>);
  const bool has_entry = !slot.is_empty();
  if (decision.change == RecordChange::kLocal) {
    slot.value = decision.value;
  }

  const bool is_unsent = partition.is_unsent(table, slot);
  const auto may_lack_fence = [&](const RemoteCopy& remote) {
    return peers_.may_lack_session_fence(remote.peer, now);
  };
  static constexpr RecordValue kTombstone = PartitionStore::make_tombstone();
  const RecordValue* written_value = nullptr;
  DevicePathId device_path_id = 0;
  if (decision.change == RecordChange::kCreate || decision.change == RecordChange::kWrite) {
    written_value = &decision.value;
    device_path_id = decision.device_path_id;
    if (decision.value.state == RecordState::kFragment &&
        fragments_.has_group(request.id.get_hash())) {
      written_fragment_hashes_.push_back(request.id.get_hash());
    }
  } else if (decision.change == RecordChange::kDelete || (!has_entry && request.is_resent())) {
    written_value = &kTombstone;  // Rules 4 and 6.
  } else if (has_entry && ((is_unsent && !partition.is_backfill_sent()) ||
                           (request.is_resent() &&
                            std::ranges::any_of(partition.get_remote_copies(), may_lack_fence)))) {
    written_value = &slot.value;  // Rules 9 and 15.
    device_path_id = table.get_device_path_id(slot);
  } else if (has_entry && (is_unsent || (slot.value.local_flags & RecordValue::kDirtyFlag) != 0)) {
    slot.value.local_flags |= RecordValue::kDirtyFlag;
  } else {
    return decision.verdict;
  }

  if (written_value != nullptr) {
    const KeyRemainder remainder = get_remainder(request.key);
    replicator_.write_entry(partition, kIsIpv6<Address>, slot, request.id, &remainder,
                            *written_value, device_path_id, now);
  }
  const WriteNumber write_number =
      written_value != nullptr || is_unsent
          ? partition.get_last_write_number()
          : replicator_.get_last_write_number(partition, request.id.get_hash());
  if (output_commit_.defer_verdict(
          partition, {origin.target, write_number, origin.ring_version,
                      static_cast<std::uint16_t>(partition.get_id()), decision.verdict})) {
    return kDeferredReply;
  }
  FLOWRING_CHECK(written_value ==
                 nullptr);  // No verdict precedes the replica's copy of its record.
  slot.value.local_flags &= ~RecordValue::kDirtyFlag;
  return decision.verdict;
}

/// Returns the refusal of a new record, kDeferredReply if credit or memory is on its way, or
/// nothing.
template <typename Address>
std::optional<Verdict> RequestExecutor::check_admission(const Partition& partition,
                                                        const Request<Address>& request,
                                                        RecordState state, TimePoint arrival_time,
                                                        TimePoint now) {
  if (store_.get_free_record_count() == 0) {
    return make_verdict(Action::kRefused, Reason::kTableFull);
  }
  if (store_.get_resident_headroom() < kMinHeadroomForCreation &&
      now - arrival_time < kMaxResidentMemoryWait) {
    return kDeferredReply;
  }
  Occupancy occupancy{.owned_partition_count = store_.get_owned_partition_count(),
                      .unconfirmed_count = store_.get_owned_counts().unconfirmed_count,
                      .free_record_count = store_.get_free_record_count(),
                      .owned_record_count = store_.get_owned_counts().live_count};
  for (const RemoteCopy& remote : partition.get_remote_copies()) {
    const ServicePeer& peer = peers_.get_peer(remote.peer);
    if (!peer.has_create_credit()) {
      return peer.credit.added_count == 0 ? make_verdict(Action::kRefused, Reason::kReplicaFull)
                                          : kDeferredReply;
    }
    // The backlog of a silent replica waits for the failover, which must refuse nothing.
    if (!peer.liveness.is_overdue(4)) {
      occupancy.replica_backlog =
          std::max(occupancy.replica_backlog, peer.sent_create_count - peer.credit.received_count);
    }
  }
  const std::optional<Reason> reason =
      is_unconfirmed(state) ? admission_.admit_connection(request, occupancy, now) : std::nullopt;
  return reason ? std::optional(make_verdict(Action::kRefused, *reason)) : std::nullopt;
}

[[gnu::noinline]] Verdict RequestExecutor::hold_request(Partition& partition, HoldState hold_state,
                                                        const HeldRequest& request) {
  held_.add_request(partition.get_id(), request);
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

template <typename Address>
[[gnu::noinline]] Verdict RequestExecutor::hold_fragment(const Request<Address>& request,
                                                         const RequestOrigin& origin) {
  if (fragments_.get_request_count() >= kMaxHeldFragmentCount) {
    return make_verdict(Action::kRefused, Reason::kOverload);
  }
  fragments_.add_request(request.id.get_hash(), {origin, request});
  return kDeferredReply;
}

void RequestExecutor::redirect_held_requests(NodeId interface_card) {
  for (const auto& targets :
       {held_.cancel_requests(interface_card), unkeyed_.cancel_requests(interface_card)}) {
    for (const ReplyTarget& target : targets) {
      replies_.add_deferred_reply(target, kRedirectReply);
    }
  }
}

TimePoint RequestExecutor::retry_held_requests(TimePoint now) {
  if (held_.get_request_count() != 0) {
    retry_partitions(now);
  }
  if (fragments_.get_request_count() != 0) {
    retry_fragments(now);
  }
  if (unkeyed_.get_request_count() != 0) {
    redirect_late_unkeyed_requests(now);
  }
  return std::min({held_.get_next_step_time(now), fragments_.get_next_step_time(now),
                   unkeyed_.get_next_step_time(now)});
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
  execute_held_requests(held_.extract_ready_groups(settings.lease_duration / 4, now, end_hold),
                        now);
}

void RequestExecutor::retry_fragments(TimePoint now) {
  const Duration timeout = state_.get_settings().fragment_timeout;
  const auto can_progress = [&](FlowHash hash, const RequestOrigin& oldest) {
    return now - oldest.arrival_time >= timeout ||
           oldest.ring_version < state_.get_assignment(store_.to_partition(hash)).term;
  };
  std::vector<HeldRequest> requests =
      fragments_.extract_ready_groups(timeout / 32, now, can_progress);
  for (const FlowHash hash : std::exchange(written_fragment_hashes_, {})) {
    fragments_.extract_group(hash, requests);
  }
  execute_held_requests(requests, now);
}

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
      return run_request(store_.find_partition(store_.to_partition(request.id)), request,
                         store_.find_slot(request.id, kIsIpv6<Address>), held.origin, now);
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
  // Otherwise later packets could overtake them once the record is steady.
  for (const HeldRequest& held : requests) {
    const auto* request = std::get_if<Ipv6Request>(&held.request);
    if (request != nullptr && unkeyed_.may_have_requests(request->id)) {
      release_unkeyed_requests(request->id, request->key, now);
    }
  }
}

template Verdict RequestExecutor::execute_request(const Ipv4Request&, Slot*, WriteNumber,
                                                  const RequestOrigin&, TimePoint);
template Verdict RequestExecutor::execute_request(const Ipv6Request&, Slot*, WriteNumber,
                                                  const RequestOrigin&, TimePoint);

}  // namespace flowring
