#include "simulation/random/fault_injector.h"

namespace flowring::simulation {

void FaultInjector::schedule_faults(Duration mean_interval,
                                    const std::function<void()>& inject_fault) {
  environment_.schedule_event(random_.draw_duration({}, 2 * mean_interval), [=, this] {
    if (!is_stopped_) {
      inject_fault();
      schedule_faults(mean_interval, inject_fault);
    }
  });
}

void FaultInjector::enable_domain_faults() {
  if (cluster_.config.failure_domain_count != 0) {
    enabled_injectors_.insert(enabled_injectors_.end(), 4, &FaultInjector::fail_domain);
  }
}

void FaultInjector::start_single_faults() {
  enabled_injectors_ = {&FaultInjector::crash_member,   &FaultInjector::pause_member,
                        &FaultInjector::isolate_member, &FaultInjector::cut_link,
                        &FaultInjector::suspect_member, &FaultInjector::cut_host};
  enable_domain_faults();
  has_single_faults_ = true;
  cluster_.store.add_observer([this](const StateChange&) { detect_split_domain(); });
  schedule_faults(30ms, [this] {
    const ClusterState& state = cluster_.get_state();
    const auto members = cluster_.list_live_members();
    const auto& runs = state.get_assignments().get_runs();
    const bool has_recovered =
        active_faults_.empty() && simulation_.clients.is_connected() &&
        std::all_of(members.begin(), members.end(),
                    [&](const auto* member) { return state.is_reachable(member->node_id); }) &&
        std::all_of(runs.begin(), runs.end(),
                    [](const auto& run) { return count_complete_copies(run.assignment) >= 2; });
    if (!has_recovered) {
      last_degraded_time_ = environment_.get_time();
      return;
    }
    simulation_.expectations.double_failures.set_condition(false, environment_.get_time());
    if (environment_.get_time() - last_degraded_time_ > 100ms) {
      failed_domain_nodes_.clear();
      (this->*random_.draw_element(enabled_injectors_))(draw_target());
      last_degraded_time_ = environment_.get_time();
    }
  });
}

void FaultInjector::start_failover_races() {
  enabled_injectors_ = {&FaultInjector::split_network, &FaultInjector::split_network,
                        &FaultInjector::delay_channel, &FaultInjector::withhold_log,
                        &FaultInjector::pause_member};
  max_duration_ = 150ms;
  schedule_faults(20ms, [this] {
    const PartitionId partition = workload_.draw_partition();
    if (active_faults_.empty() && is_settled(cluster_.get_state().get_assignment(partition))) {
      replace_owner(partition);
    }
  });
}

void FaultInjector::replace_owner(PartitionId partition) {
  MemberProcess& owner =
      cluster_.get_process(cluster_.get_state().get_assignment(partition).owner.holder);
  inject_concurrent_fault(owner);
  environment_.schedule_event(random_.draw_duration({}, 4ms), [this, &owner, partition] {
    if (is_stopped_) {
      return;
    }
    suspect_member(owner);
    if (random_.draw_boolean(0.4)) {
      const Duration max_delay = cluster_.config.settings.lease_duration * 3 / 2;
      environment_.schedule_event(random_.draw_duration({}, max_delay),
                                  [this, partition] { replace_owner(partition); });
    }
  });
}

void FaultInjector::start_concurrent_faults() {
  while (enabled_injectors_.empty()) {
    for (const Injector injector :
         {&FaultInjector::crash_member, &FaultInjector::replace_member,
          &FaultInjector::pause_member, &FaultInjector::pause_client, &FaultInjector::fail_host,
          &FaultInjector::isolate_member, &FaultInjector::cut_link, &FaultInjector::split_network,
          &FaultInjector::delay_channel, &FaultInjector::withhold_log,
          &FaultInjector::suspect_member, &FaultInjector::suspect_member,
          &FaultInjector::reset_links, &FaultInjector::stop_store,
          &FaultInjector::roll_back_store}) {
      enabled_injectors_.insert(enabled_injectors_.end(),
                                random_.draw_element(std::array{0, 0, 1, 3}), injector);
    }
  }
  enable_domain_faults();
  avoids_loss_ = random_.draw_boolean(0.6);
  max_duration_ = random_.draw_element(std::array{60ms, 250ms, 800ms});
  trigger_probability_ = random_.draw_element(std::array{0.0, 0.2, 0.6});
  cluster_.store.unknown_outcome_probability = random_.draw_element(std::array{0.0, 0.0, 0.15});
  cluster_.store.add_observer([this](const StateChange& change) { handle_entry(change); });
  schedule_faults(random_.draw_element(std::array{25ms, 80ms, 200ms}),
                  [this] { inject_concurrent_fault(draw_target()); });
}

void FaultInjector::inject_concurrent_fault(MemberProcess& target) {
  constexpr std::size_t kMaxActiveFaultCount = 6;
  // Entries that the store has lost survive only if a process that has them stays reachable.
  if (!is_stopped_ && target.is_alive() && cluster_.store.is_disk_current() &&
      active_faults_.size() < kMaxActiveFaultCount) {
    (this->*random_.draw_element(enabled_injectors_))(target);
  }
}

void FaultInjector::handle_entry(const StateChange& change) {
  const PartitionId id = workload_.draw_partition();
  const bool is_changed =
      std::any_of(change.partitions.begin(), change.partitions.end(),
                  [&](PartitionRange range) { return range.begin <= id && id < range.end; });
  while (is_changed && random_.draw_boolean(trigger_probability_)) {
    environment_.schedule_event(random_.draw_duration({}, 4ms), [this, target = &draw_holder(id)] {
      inject_concurrent_fault(*target);
    });
  }
}

void FaultInjector::schedule_end(std::function<void()> end_fault) {
  active_faults_[++last_fault_id_] = std::move(end_fault);
  const Duration limit = random_.draw_boolean(0.3) ? 30ms : max_duration_;
  environment_.schedule_event(random_.draw_duration(1ms, limit), [this, id = last_fault_id_] {
    if (const auto fault = active_faults_.extract(id)) {
      last_degraded_time_ = environment_.get_time();
      fault.mapped()();
    }
  });
}

void FaultInjector::end_faults() {
  environment_.write_trace("all faults end");
  is_stopped_ = true;
  for (const auto& [id, end_fault] : std::exchange(active_faults_, {})) {
    end_fault();
  }
  cluster_.store.unknown_outcome_probability = 0;
  cluster_.network.config.loss_probability = 0;
}

MemberProcess& FaultInjector::draw_holder(PartitionId partition) {
  const Assignment& assignment = cluster_.get_state().get_assignment(partition);
  const bool is_owner = assignment.replicas.empty() || random_.draw_boolean(0.6);
  return cluster_.get_process(
      (is_owner ? assignment.owner : random_.draw_element(assignment.replicas)).holder);
}

MemberProcess& FaultInjector::draw_target() {
  const auto members = cluster_.list_live_members();
  return members.empty() || random_.draw_boolean(0.5) ? draw_holder(workload_.draw_partition())
                                                      : *random_.draw_element(members);
}

}  // namespace flowring::simulation
