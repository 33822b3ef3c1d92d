#include "simulation/checks/log_monitor.h"

namespace flowring::simulation {
namespace {

LoadPolicyCommand make_load_command(std::uint16_t denied_port) {
  // No rule uses the set, but no card can compile the policy without it.
  StoredSets sets;
  if (denied_port != 0) {
    sets.push_back({StoredSet::Type::kIpv4Address,
                    {make_set_chunk(std::string(8, '\0')),
                     make_set_chunk(fmt::format("{:08}", denied_port))}});
  }
  return {make_policy_text(denied_port), sets};
}

void check_load_result(const AdminResult& result) {
  if (result.outcome != AdminResult::Outcome::kSuccess) {
    throw Violation("a policy load failed: {}", result.error_message);
  }
}

}  // namespace

bool is_settled(const Assignment& assignment) {
  return assignment.transfer_source == kNoNode && !assignment.replicas.empty() &&
         count_complete_copies(assignment) == assignment.replicas.size() + 1;
}

LogMonitor::LogMonitor(Cluster& cluster)
    : cluster_(cluster),
      assignments_(cluster.config.partition_count),
      timelines_(cluster.config.partition_count) {
  cluster.store.add_observer([this](const StateChange& change) { handle_entry(change); });
}

void LogMonitor::load_policy(std::uint16_t denied_port) {
  if (std::exchange(is_loading_policy_, true)) {
    return;
  }
  environment_.write_trace("loading a policy with denied_port={}", denied_port);
  policy_timelines_.try_emplace(denied_port);
  cluster_.submit_command(make_load_command(denied_port), [this](const AdminResult& result) {
    check_load_result(result);
    is_loading_policy_ = false;
    policy_loads_.set_condition(false, environment_.get_time());
    update_policy_timelines(true);
  });
}

void LogMonitor::reload_active_policy() {
  if (!cluster_.store.has_rolled_back()) {
    throw Violation("the policy's large sets were reported lost, but the store has lost nothing");
  }
  environment_.count_probe("lost_policy_sets");
  for (const auto& [port, timeline] : policy_timelines_) {
    if (*cluster_.get_state().get_active_policy().text == make_policy_text(port)) {
      cluster_.submit_command(make_load_command(port), check_load_result);
    }
  }
}

void LogMonitor::update_policy_timelines(bool is_load_complete) {
  for (auto& [port, timeline] : policy_timelines_) {
    const bool is_denied = *cluster_.get_state().get_active_policy().text == make_policy_text(port);
    const TimePoint now = environment_.get_time();
    (is_denied ? timeline.denials : timeline.permissions).set_condition(true, now);
    if (is_load_complete) {
      (is_denied ? timeline.permissions : timeline.denials).set_condition(false, now);
    }
  }
}

void LogMonitor::handle_entry(const StateChange& change) {
  const ClusterState& state = cluster_.get_state();
  if (std::exchange(leader_, state.get_leader()) != state.get_leader() && state.get_version() > 1) {
    environment_.count_probe("controller_failover");
  }
  if (change.has_policy_change) {
    update_policy_timelines(false);
  }
  const RingVersion policy_version = state.get_active_policy().version;
  if (std::exchange(policy_version_, policy_version) != policy_version && is_loading_policy_) {
    policy_loads_.set_condition(true, environment_.get_time());
  }
  for (const PartitionRange range : change.partitions) {
    for (PartitionId id = range.begin; id < range.end; ++id) {
      if (const Assignment& current = state.get_assignment(id); current != assignments_[id]) {
        handle_assignment(id, assignments_[id], current);
        assignments_[id] = current;
      }
    }
  }
}

void LogMonitor::handle_assignment(PartitionId id, const Assignment& previous,
                                   const Assignment& current) {
  if (environment_.trace_level > 0) {
    environment_.write_trace("ring_version={} (partition {}): {}",
                             cluster_.get_state().get_version(), id, format_assignment(current));
  }
  const TimePoint now = environment_.get_time();
  PartitionTimeline& timeline = timelines_[id];
  if (current.owner.holder != previous.owner.holder) {
    timeline.owners[previous.owner.holder].set_condition(false, now);
    timeline.owners[current.owner.holder].set_condition(true, now);
  }
  timeline.old_copies.set_condition(
      current.backup.holder != kNoNode || !current.retired_copies.empty(), now);
  if (is_settled(current)) {
    for (Periods* periods :
         {&timeline.handoffs, &timeline.repairs, &timeline.merges, &timeline.single_copy,
          &timeline.losses, &timeline.rollbacks, &timeline.restorations}) {
      periods->set_condition(false, now);
    }
  } else if (current.term != previous.term) {
    timeline.handoffs.set_condition(true, now);
    if (current.replicas.empty()) {
      timeline.single_copy.set_condition(true, now);
    }
    // Only a rollback or a restoration changes a copy that is already retired.
    if (previous.backup != current.backup ||
        !std::equal(previous.retired_copies.begin(), previous.retired_copies.end(),
                    current.retired_copies.begin())) {
      const bool is_restoration =
          !has_rollback_source(previous, cluster_.get_state().get_member_table());
      check_loss(id, previous, is_restoration && !timeline.losses.is_open() ? 2 : 1);
      environment_.count_probe(is_restoration ? "restoration" : "rollback");
      timeline.restorations.set_condition(is_restoration || timeline.restorations.is_open(), now);
      timeline.rollbacks.set_condition(true, now);
    }
    if (current.transfer_source == kNoNode) {
      timeline.repairs.set_condition(previous.term != 0, now);
      timeline.merges.set_condition(!current.owner.is_complete || timeline.merges.is_open(), now);
      count_repair_probes(previous, current);
    }
  } else if (current.owner.is_complete && !previous.owner.is_complete) {
    check_loss(id, previous, timeline.losses.is_open() ? 1 : 2);
    environment_.count_probe("declared_loss");
    timeline.losses.set_condition(true, now);
  }
}

void LogMonitor::count_repair_probes(const Assignment& previous, const Assignment& current) {
  const bool has_own_source = std::any_of(
      current.retired_copies.begin(), current.retired_copies.end(),
      [&](const RetiredCopy& retired) { return retired.copy.holder == current.owner.holder; });
  for (const auto& [name, is_hit] :
       {std::pair("repair_during_transfer", previous.transfer_source != kNoNode),
        {"repair_with_three_copies", previous.replicas.size() == 2},
        {"repair_without_replica", current.replicas.empty()},
        {"incomplete_owner", !current.owner.is_complete},
        {"recovery_from_own_copy", !current.owner.is_complete && has_own_source},
        {"four_retired_copies", current.retired_copies.size() >= 4}}) {
    if (is_hit) {
      environment_.count_probe(name);
    }
  }
}

/// Promise 1: only the death of two holders loses records, and only that of one undoes writes.
void LogMonitor::check_loss(PartitionId id, const Assignment& previous,
                            std::size_t min_dead_holder_count) const {
  std::set<NodeId> dead_holders;
  for (const RetiredCopy& retired : previous.retired_copies) {
    if (!cluster_.get_process(retired.copy.holder).is_alive()) {
      dead_holders.insert(retired.copy.holder);
    }
  }
  if (dead_holders.size() < min_dead_holder_count) {
    throw Violation("needless loss: partition {} had {} dead holder(s) in {}", id,
                    dead_holders.size(), format_assignment(previous));
  }
}

/// A copy is written as card_id@created_version, with "?" if it is incomplete.
std::string LogMonitor::format_assignment(const Assignment& assignment) const {
  const auto format_copy = [&](const Copy& copy) {
    return fmt::format("{}@{}{}", cluster_.get_process(copy.holder).address.port,
                       copy.created_version, copy.is_complete ? "" : "?");
  };
  std::string text =
      fmt::format("term={} owner={}", assignment.term, format_copy(assignment.owner));
  for (const Copy& replica : assignment.replicas) {
    text += replica.holder == assignment.transfer_source ? " source=" : " replica=";
    text += format_copy(replica);
  }
  for (const RetiredCopy& retired : assignment.retired_copies) {
    text += fmt::format(" retired={}-{}", format_copy(retired.copy), retired.retired_version);
  }
  if (assignment.backup.holder != kNoNode) {
    text += " backup=" + format_copy(assignment.backup);
  }
  return text;
}

}  // namespace flowring::simulation
