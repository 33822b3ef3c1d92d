#include "unit/controller/fake_card.h"

#include <algorithm>
#include <utility>

#include "cluster/partition_step.h"

namespace flowring::test {
namespace {

MemberConfig set_node_id(MemberConfig config, NodeId node_id) {
  config.node_id = node_id;
  return config;
}

}  // namespace

FakeCard::FakeCard(FakeNetwork& network, MemberConfig config, bool has_traffic)
    : FakeNode(network, config.address),
      agent_(set_node_id(std::move(config), get_node_id()), *this, *this),
      has_traffic_(has_traffic) {}

void FakeCard::handle_messages(std::span<const InboundMessage> messages, TimePoint now) {
  for (const InboundMessage& message : messages) {
    agent_.admit_message(message, now);
  }
}

TimePoint FakeCard::process_timeouts(TimePoint now) {
  if (agent_.is_removed()) {
    crash_process(true);
  }
  if (now >= report_time_) {
    report_time_ = now + get_state().get_settings().suspicion_timeout / 5;
    report_partitions();
    report_overdue_peers(now);
    if (compiled_policy_version_ != newest_policy_version_ && now >= compile_end_time_) {
      compiled_policy_version_ = newest_policy_version_;
      agent_.request_heartbeat();
    }
  }
  return std::min(report_time_, agent_.process_timeouts(now));
}

void FakeCard::handle_state_change(const StateChange& /*change*/, TimePoint now) {
  const ClusterState& state = get_state();
  held_runs_.clear();
  for (const AssignmentRun& run : state.get_assignments().get_runs()) {
    if (holds_live_copy(run.assignment, get_node_id())) {
      held_runs_.push_back(run);
    }
  }
  had_uncompiled_policy_ |=
      compiled_policy_version_ != 0 && compiled_policy_version_ < state.get_active_policy().version;
  const RingVersion version =
      std::max(state.get_active_policy().version, state.get_staged_policy().version);
  if (std::exchange(newest_policy_version_, version) != version) {
    compile_end_time_ = now + kCompileDuration;
  }
}

void FakeCard::fill_statistics(CardStatistics& statistics) {
  statistics.compiled_policy_version = compiled_policy_version_;
  statistics.swept_policy_version = get_state().get_active_policy().version;
  statistics.swept_term = is_sweep_finished_ ? get_state().get_version() : 0;
  statistics.counters["held_run_count"] = held_runs_.size();
  for (const auto& [range, assignment] : held_runs_) {
    (assignment.owner.holder == get_node_id() ? statistics.owned_record_count
                                              : statistics.replica_record_count) +=
        std::uint64_t{range.end - range.begin} * kRecordsPerPartition;
  }
  statistics.copied_record_count = completed_backfills_.size() * kRecordsPerPartition;
}

bool FakeCard::is_connected(NodeId peer) const {
  return network_.get_node(peer).is_running() && !network_.is_cut(get_node_id(), peer) &&
         !network_.is_cut(peer, get_node_id());
}

void FakeCard::add_report_items(PartitionId partition, const Assignment& assignment,
                                PartitionReport& report) const {
  if (assignment.transfer_source != kNoNode && is_connected(assignment.transfer_source)) {
    report.active_transfers.push_back({partition, assignment.term, kRecordsPerPartition});
  }
  bool is_complete = assignment.owner.is_complete;
  std::vector<Copy> sources;
  for (const RetiredCopy& retired : assignment.retired_copies) {
    if (retired.copy.is_complete) {
      is_complete = is_complete || is_connected(retired.copy.holder);
      sources.push_back(retired.copy);
    }
  }
  if (!is_complete) {
    report.recoveries.push_back({partition, assignment.term, sources});
  }
  for (const Copy& replica : assignment.replicas) {
    if (is_complete && !replica.is_complete && is_connected(replica.holder)) {
      report.complete_copies.push_back({partition, replica.holder, replica.created_version});
    }
  }
}

void FakeCard::report_partitions() {
  PartitionReport report;
  for (const auto& [range, assignment] : held_runs_) {
    for (PartitionId partition = range.begin;
         partition < range.end && assignment.owner.holder == get_node_id(); ++partition) {
      add_report_items(partition, assignment, report);
    }
  }
  for (const PartitionReport::CompleteCopy& copy : report.complete_copies) {
    completed_backfills_.emplace(copy.partition, copy.created_version);
  }
  if (reports_partitions_ && !report.is_empty()) {
    agent_.send_report(report);
  }
}

void FakeCard::report_overdue_peers(TimePoint now) {
  if (!has_traffic_) {
    return;
  }
  std::set<NodeId> peers;
  for (const AssignmentRun& run : held_runs_) {
    for (const Copy& replica : run.assignment.replicas) {
      if (run.assignment.owner.holder == get_node_id()) {
        peers.insert(replica.holder);
      }
    }
  }
  if (agent_.get_config().role == MemberRole::kInterfaceCard) {
    for (const AssignmentRun& run : get_state().get_assignments().get_runs()) {
      peers.insert(run.assignment.owner.holder);
    }
  }
  std::erase_if(contact_times_, [&](const auto& item) { return !peers.contains(item.first); });
  for (const NodeId peer : peers) {
    TimePoint& contact_time = contact_times_.try_emplace(peer, now).first->second;
    if (is_connected(peer)) {
      contact_time = now;
    } else if (now - contact_time >= get_state().get_settings().suspicion_timeout) {
      agent_.report_overdue(peer, now);
    }
  }
}

}  // namespace flowring::test
