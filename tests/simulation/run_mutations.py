#!/usr/bin/env python3
"""Shows that the simulator detects the removal of each protocol mechanism.

Each mutation is applied to a scratch copy of the sources, which is then built and run. Exits with
status 1 if the unchanged sources fail, or if neither a seed nor a scenario detects a mutation.
The unit tests of the interface card count as scenarios, because the simulator's batches are too
small to be coalesced.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
SCRATCH_DIRECTORY = REPOSITORY_DIRECTORY / "build" / "mutation"
PROGRAM_DIRECTORY = SCRATCH_DIRECTORY / "build" / "release" / "tests" / "simulation"
# The simulator runs the seeds.
SKIPPED_TESTS = "RandomSeedTest.*"
# These take most of the scenarios' time, so they run last.
LONG_TESTS = ("*Load*:*Slow*:*Distant*:*Weak*:Wrong*:*Cut*:*Issue*:*Contention*:*Throttled*:"
              "*Uneven*:Domain*:*LimitTest*:*PathTest*:PathFault*:MassJoin*:*Overload*:LargeSet*:"
              "*Flood*:ClusterScale*")
# These seeds run before the scenarios are built.
FIRST_SEED_COUNT = 150


@dataclass(frozen=True)
class Edit:
    """Replaces `original`, which must occur once in src/`path`, ignoring line breaks."""

    path: str
    original: str
    replacement: str


MUTATIONS = {
    "lease": Edit(
        "service/replication/lease.h", "*request_time_ + duration_ / 4;", "TimePoint::max();"),
    "flow_log_backfill": Edit(
        "service/flow_log/flow_log.cpp", "if (log == nullptr ||",
        "if (log == nullptr || header.type == ItemType::kFlowLog ||"),
    "flow_log_steps": Edit(
        "service/flow_log/flow_log.cpp", "if (byte_count > byte_limit)",
        "if (byte_count > byte_limit && false)"),
    "flow_log_merge": Edit(
        "service/flow_log/exporter_log.cpp", "retired = is_kept ?", "retired = is_kept && false ?"),
    "flow_log_output_commit": Edit(
        "service/flow_log/flow_log_server.cpp",
        "replicator_.find_lagging_peer(partition, last_write_number) == kNoPeer", "true"),
    "flow_log_early_write": Edit(
        "service/flow_log/flow_log.cpp", "has_same_endpoints(record.summary, summary)",
        "has_same_endpoints(record.summary, summary) && false"),
    "flow_log_atomic_end": Edit(
        "service/flow_log/flow_log.cpp", "reserve_message_space(kMaxEndSize)",
        "reserve_message_space(0)"),
    "flow_log_lost_count": Edit(
        "service/flow_log/flow_log.cpp", "log.raise_lost_count(item.lost_count);", ""),
    "purge_awaits_saved_deletions": Edit(
        "service/inspection/address_scanner.cpp", "!is_deletion_saved(partition, table, slot)",
        "false"),
    "purge_includes_ended_records": Edit(
        "service/inspection/address_scanner.cpp", "remaining_s || reader->is_deleting()",
        "remaining_s"),
    "purge_needs_authority": Edit(
        "service/inspection/read_access.h", "executor.acquire_authority(partition, now) &&", ""),
    "purge_needs_complete_copy": Edit(
        "service/inspection/read_access.h", "&& partition.is_complete()", ""),
    "repair_memory_reserve": Edit(
        "cluster/capacity.cpp", "? 1 : find_limiting_host().limit_fraction;", "? 1 : 1;"),
    "undone_removal": Edit(
        "controller/admin/admin_operation.cpp", "removes_members() ? !member->is_leaving :", ""),
    "outside_holder": Edit(
        "controller/placement/repair_steps.cpp", "outside_holder != kNoNode ?", "false ?"),
    "expired_fragment_request": Edit(
        "steering/packet_router.cpp", "if (verdict == kRedirectReply &&", "if (false &&"),
    "rule_3_wait": Edit(
        "service/replication/lease_fences.cpp", "peer->granted_lease.get_expiry() <= now",
        "now == now"),
    "output_commit": Edit(
        "service/datapath/request_executor.cpp",
        "output_commit_.defer_written_verdict(",
        "if (now == now) { return decision.verdict; } output_commit_.defer_written_verdict("),
    "output_commit_of_first_packets": Edit(
        "service/datapath/short_path.h", "output_commit_.await_sole_replica(header, origin.target, "
        "origin.ring_version, decision.verdict); return kDeferredReply;",
        "return decision.verdict;"),
    "output_commit_of_updates": Edit(
        "service/datapath/short_path.h", "output_commit_.await_sole_replica(header, packet.target, "
        "packet.ring_version, verdict); return kDeferredReply;", "return verdict;"),
    "output_commit_of_reads": Edit(
        "service/replication/output_commit.h", "RecordValue::kDirtyFlag) != 0 &&",
        "RecordValue::kDirtyFlag) != 0 && false &&"),
    "rule_4_tombstone": Edit(
        "service/replication/stream_receiver.cpp",
        "if (partition.is_complete()) { if (!slot.is_empty()) {",
        "if (item.header.type != ItemType::kMergeEntry) { if (!slot.is_empty()) {"),
    "rule_6_tombstone": Edit(
        "service/datapath/request_executor.cpp", "!has_entry && request.is_resent()", "false"),
    "merge_gap": Edit(
        "service/replication/stream_receiver.cpp",
        "partition.get_result_gaps().add_gap(0, now_ms);", "(void)now_ms;"),
    "unfinished_backfill_results": Edit(
        "service/replication/stream_receiver.cpp",
        "partition.get_result_gaps().has_copied_results = true;", ""),
    "previous_record": Edit(
        "conntrack/resent_packet.h", "if (!verdict && !attempts.later_writes.empty())",
        "if (false)"),
    "next_write_after_a_gap": Edit(
        "conntrack/resent_packet.h", "verdict && *verdict != decision.verdict", "false"),
    "order_dependent_write": Edit(
        "conntrack/resent_packet.h", "&& !attempts.may_follow_order_dependent_write", ""),
    "order_history_of_an_incomplete_copy": Edit(
        "service/partition/partition.h", "is_complete() || order_history.has_earlier_writes",
        "true"),
    "number_that_verified_a_reset": Edit(
        "conntrack/result_index.cpp", "logged.result.checked_ack_mask != 0", "false"),
    "resent_steady_packet": Edit(
        "service/datapath/batch_processor.cpp", "& ~FlowKey<Ipv4Address>::kReversedFlag) == 0",
        "& FlowKey<Ipv4Address>::kKindMask) == 0"),
    "ignored_reset_write": Edit(
        "conntrack/resent_packet.h", "RecordChange::kLocal && depends_on_local_state(request)",
        "RecordChange::kLocal && depends_on_local_state(request) && false"),
    "reset_result_on_last_card": Edit(
        "service/datapath/request_executor_last_card.cpp", "if (needs_result)",
        "if (needs_result && false)"),
    "concurrent_writes": Edit(
        "service/datapath/request_executor_resend.cpp", "writes.size() > 1 &&", "false &&"),
    "reverse_assignment": Edit("conntrack/resent_packet.h", "writes = writes.subspan(index);", ""),
    "refusal_bit": Edit(
        "service/datapath/request_executor_resend.cpp", "writes.front().follows_refusal == 0 &&",
        ""),
    "refusal_by_interface_card": Edit(
        "steering/request_pool.h", "refusals_.record_refusal();", ""),
    "immediate_refusal": Edit(
        "service/datapath/request_executor.cpp", "staged.request.is_resent() ? commit_decision",
        "true ? commit_decision"),
    "waiting_verdict_order": Edit(
        "service/replication/output_commit.cpp", "verdicts.size() > 1 &&", "false &&"),
    "tombstone_verdict_order": Edit(
        "service/replication/replicator.h", "return slot.value.is_live() ? bound",
        "return true ? bound"),
    "released_verdict_order": Edit(
        "service/datapath/reply_writer.cpp", "reply.batch_id == batch_id &&", "false &&"),
    "coalesced_verdict_order": Edit(
        "steering/request_pool.cpp", "batch.arrival_time > flushed_times_[batch.session_index]",
        "true"),
    "flushed_batch_order": Edit("steering/request_pool.cpp", "sort_by_time(flushed_batches_);", ""),
    "batch_in_one_message": Edit(
        "interface/client_sessions.cpp", "while (count < groups.size() &&", "while (false &&"),
    "write_term_check": Edit(
        "service/replication/stream_receiver.cpp", "item.term == partition.term", "true"),
    "request_term_check": Edit(
        "service/partition/partition.h", "ring_version >= header_.term", "ring_version > 0"),
    "previous_term_write": Edit(
        "service/replication/stream_receiver.cpp",
        "item.term == assignment.previous_term", "false"),
    "complete_miss": Edit(
        "service/datapath/request_executor.cpp",
        "slot.is_empty() && !partition->is_complete()", "false"),
    "complete_backfill": Edit(
        "service/migration/copy_sender.cpp", "is_backfill && !copy->is_complete()", "false"),
    "dirty_after_repair": Edit(
        "service/partition/assignment_applier.cpp", "lacks_replica = role",
        "lacks_replica = false && role"),
    "dirty_after_promotion": Edit(
        "service/partition/assignment_applier.cpp",
        "return state_.is_confirmed_dead(retired.copy.holder);",
        "return retired.copy.holder != kNoNode;"),
    "dirty_during_backfill": Edit(
        "service/datapath/request_executor.cpp", "slot.value.set_dirty(is_deferred);",
        "slot.value.local_flags &= is_deferred ? 0xFF : 0x7F;"),
    "decision_after_hold": Edit(
        "service/datapath/batch_processor.cpp", "&& view.tags[0] != kNoPeer", ""),
    "decision_before_unkeyed": Edit(
        "service/datapath/batch_processor.cpp",
        "executor_.may_have_unkeyed_requests(*lookup->id)", "false"),
    "slot_after_resize": Edit(
        "service/datapath/batch_processor.cpp", "!= view_version_", "< view_version_"),
    "slot_after_insertion": Edit(
        "service/datapath/batch_processor.cpp",
        "&TableView::continue_probe(lookup.slot, *lookup.id)", "lookup.slot"),
    "first_packet_after_insertion": Edit(
        "service/datapath/short_path.h", "if (!slot.is_empty())", "if (false)"),
    "transition_after_expiry": Edit(
        "service/datapath/short_path.h", "< idle_limits_ms_[to_limit_index(value.state)]",
        "< UINT32_MAX"),
    "transition_of_another_key": Edit(
        "service/datapath/short_path.h", "|| has_other_key(lookup)", ""),
    "steady_packet_order": Edit(
        "service/datapath/batch_processor.cpp",
        "value.local_flags &= ~RecordValue::kSteadyFlag; return false;", "return false;"),
    "late_merge_data": Edit(
        "service/replication/stream_receiver.cpp", "if (!is_recovering(partition))",
        "if (!is_recovering(partition) && item.state == RecordState::kTombstone)"),
    "idle_timer_restart": Edit(
        "service/partition/partition.h", "promoted_at_ = now;", "(void)now;"),
    "promotion_time_in_header": Edit(
        "service/partition/partition.h", "header_.promotion_ms = to_tick_ms(now);", ""),
    "expiry_before_exact_age": Edit(
        "service/replication/replicator.h",
        "slot.value.has_exact_age() && is_acknowledged(partition.get_header(), slot);",
        "slot.value.is_live() || is_acknowledged(partition.get_header(), slot);"),
    "packet_expiry_before_exact_age": Edit(
        "service/datapath/request_executor.cpp", "decision.has_expired &&", "false &&"),
    "unacknowledged_ages": Edit(
        "service/partition/assignment_applier.cpp",
        "replicator_.revoke_unacknowledged_ages(partition, now);", "(void)now;"),
    "unacknowledged_saved_numbers": Edit(
        "service/maintenance/expiry_sweeper.cpp", "partition.record_saved_acks_write();", ""),
    "acknowledged_saved_numbers": Edit(
        "service/replication/replicator.cpp", "slot.value.has_exact_age() &&", "false &&"),
    "releasing_owner_ages": Edit(
        "service/partition/assignment_applier.cpp",
        "partition.get_role() == PartitionRole::kReleasing)) {", "false)) {"),
    "sweep_marks_clean": Edit(
        "service/maintenance/expiry_sweeper.cpp",
        "replicator_.mark_clean_if_acknowledged(partition, slot);", ""),
    "resent_packet_in_repair": Edit(
        "service/partition/partition.h", "|| may_have_changed_state ||",
        "|| (may_have_changed_state && false) ||"),
    "promotion_sweep": Edit("service/partition/partition.h", "promotion_cursor_ = {};", ""),
    "promotion_ahead_of_the_sweep": Edit(
        "service/datapath/batch_processor.cpp",
        "partition->promote_entry(partition->get_table(lookup.is_ipv6), *lookup.slot, now);", ""),
    "inherited_steady_flag": Edit(
        "service/partition/partition.h", "is_unsent(table, slot) ?",
        "is_unsent(table, slot) && false ?"),
    "inherited_acknowledgements": Edit(
        "service/partition/partition.h", "slot.value.assume_lost_acks();", ""),
    "inherited_policy_version": Edit(
        "service/replication/entry_validation.h", "argument == rules.policy_version",
        "argument != 0"),
    "unkeyed_inherited_record": Edit(
        "service/replication/stream_receiver.cpp", "executor_.may_have_unkeyed_requests(item.id)",
        "false"),
    "exact_age_write": Edit(
        "conntrack/tracker.cpp", "} else if (existing->has_exact_age()) {", "} else if (false) {"),
    "idle_age_write": Edit(
        "service/maintenance/sweep_filter.h", "kExactAgeDivisor = 8", "kExactAgeDivisor = 2"),
    "restarted_timer_write": Edit(
        "conntrack/record.h", "| kRestartedTimerFlag;", ";"),
    "merged_idle_age": Edit(
        "service/migration/copy_sender.cpp", "if (!value.has_exact_age())", "if (true)"),
    "merged_timer_restart": Edit(
        "service/migration/copy_sender.cpp", "if (!value.has_exact_age())", "if (false)"),
    "rollback_timer_restart": Edit(
        "service/migration/copy_sender.cpp", ").is_rolled_back;", ").term == 0;"),
    "carried_acknowledgements": Edit(
        "service/replication/peer_messages.h", "idle_ms = age_ms;",
        "max_ack = {}; idle_ms = age_ms;"),
    "carried_flags": Edit(
        "conntrack/record.h", "kCarriedFlags = 0x7F", "kCarriedFlags = kRestartedTimerFlag"),
    "stale_acknowledgements": Edit(
        "conntrack/record.h", "    assume_lost_acks();", ""),
    "duplicate_after_failover": Edit("conntrack/tcp_state.cpp", "|| value.has_lost_acks()", ""),
    "segment_lifetime": Edit(
        "service/partition/partition.h", "std::chrono::seconds(120)", "std::chrono::seconds(240)"),
    "segment_lifetime_after_move": Edit(
        "service/partition/partition.h", "? ownership_start_time_ : now",
        "? ownership_start_time_ : TimePoint(-kMaxSegmentLifetime)"),
    "sequence_range_write": Edit(
        "conntrack/tcp_sequence.h", "1U << 29U;", "1U << 31U;"),
    "first_advance_write": Edit(
        "conntrack/tcp_sequence.h", "!= 0 ? 1U :", "!= 0 ? 1U << 29U :"),
    "saved_handshake_numbers": Edit(
        "conntrack/tcp_state.cpp", "(was_in_handshake ||", "((was_in_handshake && false) ||"),
    "outdated_exact_reset": Edit(
        "conntrack/tcp_state.cpp", "if (!has_local_flag(value, tcp_flags::kAckCurrentPair,",
        "if (distance != 0 && !has_local_flag(value, tcp_flags::kAckCurrentPair,"),
    "inexact_reset": Edit(
        "conntrack/tcp_state.cpp", "if (is_at_segment_end) {", "if (distance != 0) {"),
    "rollback_saved_numbers": Edit("conntrack/record.h", "? kFixedAckFlag : 0", "? 0 : 0"),
    "idle_half_closed_numbers": Edit(
        "service/maintenance/expiry_sweeper.cpp", "!has_saved_acks(value)",
        "!has_saved_acks(value) && can_save_acks(value)"),
    "idle_acknowledgement_write": Edit(
        "service/maintenance/expiry_sweeper.cpp", "idle_ms >= kAckReplicationAgeMs", "false"),
    "own_write_number": Edit(
        "service/replication/replicator.h", "size()] = write_number;",
        "size()] = 0;"),
    "replica_timer_restart": Edit(
        "service/replication/lease_fences.cpp", "partition->get_role() == PartitionRole::kOwner",
        "true"),
    "late_held_request": Edit(
        "service/datapath/request_executor_hold.cpp",
        "target, make_verdict(Action::kTimeout, Reason::kUnavailable)", "target, kRedirectReply"),
    "ring_balance": Edit(
        "ring/load_model.cpp", "kPreferredFraction = 0.018", "kPreferredFraction = 0.3"),
    "own_isolation": Edit(
        "controller/failure/report_verifier.cpp", "host_monitor_.was_cut_off(self_, now) &&",
        "false &&"),
    "isolation_from_a_large_domain": Edit(
        "controller/failure/host_monitor.cpp", "!has_all_partitions_without(state_, silent_nodes)",
        "false"),
    "survivor_allowance": Edit(
        "controller/failure/host_monitor.cpp", "= !host.has_missed_round;", "= false;"),
    "stall_allowance": Edit(
        "controller/failure/detection_timeouts.h", "kStallFactor = 4", "kStallFactor = 0"),
    "client_stall_allowance": Edit(
        "client/card_directory.cpp", "= std::max(stall_allowance_, allowance);", "= {};"),
    "lease_for_late_grants": Edit(
        "service/replication/peer_table.cpp", "peer.held_lease.has_recurring_late_grants(now)",
        "false"),
    "extended_lease_limit": Edit(
        "cluster/extended_lease.h", "settings.max_hold / 4", "settings.max_stall"),
    "overload_guard": Edit(
        "controller/failure/slow_part.cpp", "backlogs.is_overloaded() ||", "false ||"),
    "merge_detour": Edit(
        "service/replication/peer_monitor.cpp", "detour_.repeat_items(peer, now);", ""),
    "links_after_a_cut": Edit(
        "controller/failure/report_verifier.cpp", "timeouts_.get_recovery_timeout()", "Duration{}"),
    "backlogs_after_a_cut": Edit(
        "controller/failure/failure_detector.cpp", "host_monitor_.was_cut_off(sender, now)",
        "false"),
    "unkeyed_order": Edit(
        "service/datapath/request_executor.cpp", "unkeyed_.may_have_requests(request.id)", "false"),
    "unkeyed_release_order": Edit(
        "service/datapath/request_executor_resend.cpp", "execute_held_requests(requests, now);",
        "execute_partition_requests(requests, now);"),
    "unkeyed_fence": Edit(
        "service/datapath/unkeyed_requests.h", "cancel_requests(link);",
        "cancel_requests({link.index, UINT16_MAX});"),
    "session_fence": Edit(
        "service/datapath/fenced_cards.h", "unconfirmed_fences_.empty() ||", "true ||"),
    "fence_in_stream": Edit(
        "service/replication/peer_table.cpp",
        "session_fences_.forward_fences(sink_, peer.node_id, header.header.ring_version, now) &&",
        ""),
    "fence_of_held_requests": Edit(
        "service/service_card.cpp", "executor_.redirect_held_requests(fence.interface_card);", ""),
    "overtaken_packets": Edit(
        "steering/packet_router.cpp", "refuse_unsent_packets(link, *time);", ""),
    "fence_commit": Edit(
        "service/replication/peer_table.h",
        "return has_session_fences(now) &&", "return now != now &&"),
    "reported_copy_name": Edit(
        "controller/placement/report_queue.cpp",
        "replica->created_version == item.created_version()",
        "true"),
    "reported_transfer_term": Edit(
        "controller/placement/report_queue.cpp", "assignment->term == item.term()", "true"),
    "loss_awaits_retired_holders": Edit(
        "controller/placement/report_queue.cpp",
        "return is_dead(retired.copy.holder) ||", "return true ||"),
    "grace_period": Edit(
        "conntrack/record_timeout.h", "- timeouts.grace_ms", "- timeouts.grace_ms / 2"),
    "grace_period_end": Edit(
        "conntrack/record_timeout.h", "- timeouts.grace_ms", "- timeouts.grace_ms - 10"),
    "old_packet_miss": Edit(
        "service/datapath/request_executor.h", "return to_tick_ms(now) - origin.submission_ms >=",
        "return false && to_tick_ms(now) - origin.submission_ms >="),
    "old_packet_expiry": Edit(
        "service/datapath/request_executor.cpp", "!is_live || staged.decision.has_expired",
        "!is_live"),
    "last_card_write": Edit(
        "service/datapath/request_executor_last_card.cpp", "!(is_read || keeps_state(staged))",
        "(!is_read && (slot.is_empty() || decision.change == RecordChange::kDelete))"),
    "last_card_resent_drop": Edit(
        "service/datapath/request_executor_last_card.cpp", "if (may_drop_applied_packet ||",
        "if ((may_drop_applied_packet && false) ||"),
    "last_card_unsaved_read": Edit(
        "service/datapath/request_executor_last_card.cpp",
        "!replicator_.has_saved_state(*staged.header, slot)", "false"),
    "saved_state_of_a_refresh": Edit(
        "service/replication/replicator.h", "keeps_state && has_saved_state(",
        "false && keeps_state && has_saved_state("),
    "saved_state_of_a_change": Edit(
        "service/replication/replicator.h", "keeps_state && has_saved_state(",
        "(keeps_state || true) && has_saved_state("),
    "saved_state_of_a_merge": Edit(
        "service/migration/copy_sender.cpp", "set_saved_state(slot.value.has_saved_state())",
        "set_saved_state(true)"),
    "policy_sweep": Edit(
        "controller/admin/policy_rollout.cpp", "if (is_swept && builder", "if (builder"),
    "policy_sweep_in_repair": Edit(
        "service/policy/policy_sweeper.cpp", "(partition->is_repairing() &&", "(false &&"),
    "fragment_results": Edit(
        "service/datapath/request_executor_fragments.cpp", "if (request.is_resent()) {",
        "if (false) {"),
    "fragment_lost_result": Edit(
        "service/datapath/request_executor_fragments.cpp", "? kResentAfterResult :", "? kResent :"),
    "fragment_completion": Edit(
        "service/datapath/fragment_table.cpp", "listener_.log_datagram_completion(key, now);", ""),
    "fragment_output_commit": Edit(
        "service/datapath/request_executor_fragments.cpp", "if (reply >= kDeferredReply ||",
        "if (true ||"),
    "fragment_fence": Edit(
        "service/datapath/request_executor_fragments.cpp",
        "write_fragment_tombstone(partition, request.id, nullptr, now);", ""),
    "fragment_second_attempt": Edit(
        "service/datapath/fragment_table.cpp", "may_be_known = is_resent ||", "may_be_known ="),
    "fragment_redirect": Edit(
        "service/service_card.cpp", "executor_.redirect_fragments(change.partitions, now);", ""),
    "fragment_orphan_timeout": Edit(
        "service/datapath/fragment_table.h", "settings.max_hold / 8", "settings.max_hold / 2"),
    "fragment_timeout_restart": Edit(
        "service/datapath/fragment_table.cpp", "fragment.origin.interface_wait_ms", "0"),
    "fragment_verdict_reason": Edit(
        "client/fragment_tracker.cpp", "    datagram.verdict = verdict;",
        "datagram.verdict = verdict = get_action(verdict) == Action::kAccept"
        " ? make_verdict(Action::kAccept, Reason::kNew) : verdict;"),
    "fragment_batch_deadline": Edit(
        "steering/service_link.cpp", "if (count < packet_count) {", "if (count == 0) {"),
    "fragment_withdrawal": Edit(
        "service/datapath/fragment_table.cpp", "withdraw_part(key, request.part_id, now);", ""),
    "domain_placement": Edit(
        "ring/card_set.cpp", "card->host : card->failure_domain", "card->host : card->host"),
    "domain_is_one_failure": Edit(
        "controller/failure/quorum.cpp", "silent_sides.insert(get_side_name(*host.member, self_));",
        "silent_sides.insert(name);"),
    "domain_cut_off": Edit(
        "controller/failure/quorum.cpp", "other_hosts_, &other_domains_}) {", "other_hosts_}) {"),
    "domain_link_sides": Edit(
        "controller/failure/link_cover.cpp", "new_suspects, get_domain);",
        "new_suspects, members.get_members().empty() ? get_domain : get_host);"),
    "domain_backup": Edit(
        "controller/placement/backup_steps.cpp", "< get_node_separation(survivor);",
        "< std::min(get_node_separation(survivor), Separation::kOtherHost);"),
    "syn_cookie": Edit(
        "service/admission/syn_challenger.cpp",
        "sequence == cookies_.compute_cookie(id, is_reversed)",
        "sequence != 0 || is_reversed"),
    "retransmission_interval": Edit(
        "service/admission/syn_challenger.cpp", "match->age < kMinRetransmissionInterval",
        "match->age < -kMinRetransmissionInterval"),
    "challenge_rate": Edit("service/admission/syn_challenger.cpp", "--token_count_;", ""),
    "reply_opt_in": Edit("client/client_core.cpp", "&& !sends_replies_", "&& false"),
    "limit_directive_age": Edit(
        "service/limits/tracked_subscribers.h", "limited_until = report_time +",
        "limited_until = now +"),
    "limit_poll_version": Edit(
        "service/limits/connection_counter.cpp", "|| header->term > count_->poll.ring_version", ""),
    "limit_cache_write": Edit(
        "service/limits/connection_counter.cpp", "*found &= ~kOpenFlag;", ""),
    "limit_cache_settings": Edit(
        "service/limits/connection_counter.cpp", "&& subscriber.ring_version >= settings_version_",
        ""),
    "limit_takeover": Edit(
        "service/limits/index_rebuilder.cpp", "if (is_owned && !is_owned_[id]) {", "if (false) {"),
    "limit_debt_share": Edit(
        "service/limits/rate_meter.cpp", "token_count * limits_.get_share() < 0.5",
        "token_count * limits_.get_share() < -1e9"),
    "limit_resent_token": Edit(
        "service/limits/limiter.h", "if (!reached.limit->is_count() && !is_resent) {",
        "if (!reached.limit->is_count() && (is_resent || !is_resent)) {"),
    "limit_resent_position": Edit(
        "conntrack/resent_packet.h", "|| !rules.policy->get_limits().empty()", ""),
}


def copy_sources() -> None:
    shutil.rmtree(SCRATCH_DIRECTORY, ignore_errors=True)
    shutil.copytree(REPOSITORY_DIRECTORY, SCRATCH_DIRECTORY,
                    ignore=shutil.ignore_patterns("build", ".git"))
    subprocess.run(["cmake", "--preset", "release"], cwd=SCRATCH_DIRECTORY,
                   stdout=subprocess.DEVNULL, check=True)


def apply_edit(edit: Edit, text: str) -> str:
    pattern = r"\s+".join(re.escape(word) for word in edit.original.split())
    edited_text, match_count = re.subn(pattern, edit.replacement, text)
    if match_count != 1:
        sys.exit(f"src/{edit.path} has {match_count} occurrences of '{edit.original}'; expected 1")
    return edited_text


def build_targets(targets: list[str], job_count: int) -> None:
    build = subprocess.run(
        ["cmake", "--build", "build/release", "--parallel", str(job_count), "--target", *targets],
        cwd=SCRATCH_DIRECTORY, capture_output=True, text=True)
    if build.returncode != 0:
        sys.exit(build.stdout + build.stderr)


def find_failing_seed(seeds: range, job_count: int) -> str | None:
    """Returns the simulator's report of the first failure, or None if all seeds pass."""
    if not seeds:
        return None
    build_targets(["simulator"], job_count)
    run = subprocess.run(
        [PROGRAM_DIRECTORY / "simulator", f"--seed={seeds.start}", f"--count={len(seeds)}",
         f"--jobs={job_count}", "--max-failures=1"], capture_output=True, text=True)
    if run.returncode == 0:
        return None
    return (run.stdout.splitlines() or [f"the simulator exited with status {run.returncode}"])[0]


def find_failing_scenario(program: Path, test_filter: str, job_count: int) -> str | None:
    """Returns the name of a test of `program` that fails or crashes, or None if all pass."""
    build_targets([program.name], job_count)

    def run_shard(shard_index: int) -> str | None:
        run = subprocess.run(
            [program, f"--gtest_filter={test_filter}", "--gtest_fail_fast"],
            env={**os.environ, "GTEST_TOTAL_SHARDS": str(job_count),
                 "GTEST_SHARD_INDEX": str(shard_index)}, capture_output=True, text=True)
        if run.returncode == 0:
            return None
        names = re.findall(r"FAILED  \] ([\w/]+\.[\w/]+)", run.stdout)
        return str((names or re.findall(r"RUN      \] (\S+)", run.stdout))[-1])

    with ThreadPoolExecutor(job_count) as executor:
        return next(filter(None, executor.map(run_shard, range(job_count))), None)


def detect_failure(name: str, seed_count: int, job_count: int) -> bool:
    """Builds and runs the scratch copy, prints its first failure, and returns whether it has one.

    The cheapest checks come first, because a mutated header recompiles every scenario.
    """
    seeds = range(1, seed_count + 1)
    scenarios = PROGRAM_DIRECTORY / "simulation_test"
    failure = (find_failing_seed(seeds[:FIRST_SEED_COUNT], job_count)
               or find_failing_scenario(scenarios, f"-{SKIPPED_TESTS}:{LONG_TESTS}", job_count)
               or find_failing_scenario(PROGRAM_DIRECTORY.parent / "interface_test",
                                        f"-{SKIPPED_TESTS}", job_count)
               or find_failing_scenario(scenarios, f"{LONG_TESTS}-{SKIPPED_TESTS}", job_count)
               or find_failing_seed(seeds[FIRST_SEED_COUNT:], job_count))
    print(f"{name}: {failure or 'no failure'}", flush=True)
    return failure is not None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mutation", action="append", choices=MUTATIONS, help="default: all")
    parser.add_argument("--count", type=int, default=3000, help="the most seeds per mutation")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--check", action="store_true", help="only check that each edit applies")
    options = parser.parse_args()

    for edit in MUTATIONS.values():
        apply_edit(edit, (REPOSITORY_DIRECTORY / "src" / edit.path).read_text())
    if options.check:
        return
    copy_sources()
    if detect_failure("unchanged", options.count, options.jobs):
        sys.exit("the unchanged sources fail")
    undetected_names = []
    for name in options.mutation or MUTATIONS:
        path = SCRATCH_DIRECTORY / "src" / MUTATIONS[name].path
        text = path.read_text()
        path.write_text(apply_edit(MUTATIONS[name], text))
        if not detect_failure(name, options.count, options.jobs):
            undetected_names.append(name)
        path.write_text(text)
    if undetected_names:
        sys.exit(f"undetected mutations: {', '.join(undetected_names)}")


if __name__ == "__main__":
    main()
