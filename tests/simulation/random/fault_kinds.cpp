// The part of FaultInjector that starts and ends each kind of fault.

#include <fmt/ranges.h>

#include "controller/placement/assignment_summary.h"
#include "simulation/checks/card_state.h"
#include "simulation/random/fault_injector.h"
#include "simulation/runtime/uneven_cut.h"

namespace flowring::simulation {

std::vector<Process*> FaultInjector::list_processes() const {
  const auto members = cluster_.list_live_members();
  std::vector<Process*> processes(members.begin(), members.end());
  for (std::size_t index = 0; index < cluster_.config.client_count; ++index) {
    processes.push_back(&simulation_.clients.get_process(index));
  }
  return processes;
}

bool FaultInjector::can_crash(const MemberProcess& target) const {
  const auto survives_crash = [&](const AssignmentRun& run) {
    const auto is_alive = [&](const Copy& copy) {
      return cluster_.get_process(copy.holder).is_alive();
    };
    const Assignment& assignment = run.assignment;
    return is_alive(assignment.owner) && !assignment.replicas.empty() &&
           std::all_of(assignment.replicas.begin(), assignment.replicas.end(), is_alive) &&
           std::all_of(assignment.retired_copies.begin(), assignment.retired_copies.end(),
                       [&](const RetiredCopy& retired) { return is_alive(retired.copy); });
  };
  const auto& runs = cluster_.get_state().get_assignments().get_runs();
  return target.is_alive() &&
         (!avoids_loss_ || std::all_of(runs.begin(), runs.end(), survives_crash));
}

void FaultInjector::crash_member(MemberProcess& target) {
  if (can_crash(target)) {
    target.crash_process(random_.draw_boolean(0.5));
    schedule_end([this, &target] { cluster_.start_member(target.get_config().card_id); });
  }
}

/// The card never returns. The operator removes it by force and adds another.
void FaultInjector::replace_member(MemberProcess& target) {
  if (target.get_config().role != MemberRole::kServiceCard || !can_crash(target)) {
    return;
  }
  target.crash_process(random_.draw_boolean(0.5));
  schedule_end([this, &target] {
    cluster_.add_member(MemberRole::kServiceCard);
    cluster_.submit_command(
        RemoveCardsCommand{{target.get_config().card_id}, "", RemoveCardsCommand::Mode::kForce});
  });
}

void FaultInjector::pause_member(MemberProcess& target) {
  target.pause_process(random_.draw_boolean(0.5));
  schedule_end([&target] { target.resume_process(); });
}

void FaultInjector::pause_client(MemberProcess& /*target*/) {
  Process& client =
      simulation_.clients.get_process(random_.draw_integer(0, cluster_.config.client_count - 1));
  client.pause_process(random_.draw_boolean(0.5));
  schedule_end([&client] { client.resume_process(); });
}

void FaultInjector::fail_host(MemberProcess& target) {
  const bool is_crash = random_.draw_boolean(0.3);
  for (MemberProcess* member : cluster_.list_live_members()) {
    if (member->address.host == target.address.host) {
      is_crash ? crash_member(*member) : pause_member(*member);
    }
  }
}

/// The short `max_hold` of a run does not cover an election before the failover.
bool FaultInjector::can_survive_loss(const std::string& failure_domain) const {
  const ClusterState& state = cluster_.get_state();
  const auto count_survivors = [&](MemberRole role) {
    return std::ranges::count_if(state.get_members(), [&](const Member& card) {
      return card.role == role && card.is_available() &&
             card.get_failure_domain() != failure_domain;
    });
  };
  // A rebalance that is in progress would move both copies of some partitions into such a domain.
  double domain_weight = 0;
  double total_weight = 0;
  for (const Member& card : state.get_members()) {
    if (card.role == MemberRole::kServiceCard && card.is_available()) {
      total_weight += card.weight;
      domain_weight += card.get_failure_domain() == failure_domain ? card.weight : 0;
    }
  }
  return count_unseparated_partitions(state, Separation::kOtherDomain) == 0 &&
         !is_dominant_share(domain_weight / total_weight) &&
         count_survivors(MemberRole::kServiceCard) >= 2 &&
         count_survivors(MemberRole::kInterfaceCard) >= 1 &&
         state.find_member(state.get_leader())->get_failure_domain() != failure_domain;
}

/// If a host changes its domain before the failover, the log can show the failure of two domains.
void FaultInjector::detect_split_domain() {
  const ClusterState& state = cluster_.get_state();
  std::set<std::string> side_names;
  bool awaits_failover = false;
  for (const NodeId node : failed_domain_nodes_) {
    if (const Member* member = state.find_member(node)) {
      side_names.insert(get_side_name(*member, *state.find_member(state.get_leader())));
      awaits_failover |= member->is_reachable();
    }
  }
  if (side_names.size() > 1 && awaits_failover && !active_faults_.empty()) {
    environment_.count_probe("failed_domain_split");
    simulation_.expectations.double_failures.set_condition(true, environment_.get_time());
  }
}

/// Crashes or isolates every member in the failure domain of `target` at once.
void FaultInjector::fail_domain(MemberProcess& target) {
  const ClusterState& state = cluster_.get_state();
  const Member* target_member = state.find_member(target.node_id);
  if (target_member == nullptr ||
      (has_single_faults_ && !can_survive_loss(target_member->get_failure_domain()))) {
    return;
  }
  std::vector<MemberProcess*> processes = cluster_.list_live_members();
  std::erase_if(processes, [&](const MemberProcess* process) {
    const Member* member = state.find_member(process->node_id);
    return member == nullptr || get_separation(*member, *target_member) == Separation::kOtherDomain;
  });
  for (const MemberProcess* process : processes) {
    failed_domain_nodes_.push_back(process->node_id);
  }
  if (random_.draw_boolean(0.5) && can_crash(target)) {
    environment_.count_probe("domain_crash");
    for (MemberProcess* process : processes) {
      process->crash_process(false);
      schedule_end([this, process] { cluster_.start_member(process->get_config().card_id); });
    }
    return;
  }
  environment_.count_probe("domain_isolation");
  std::set<std::uint16_t> ports;
  for (const MemberProcess* process : processes) {
    ports.insert(process->address.port);
  }
  isolate_ports(ports);
}

void FaultInjector::add_temporary_cut(const std::string& description, Network::Cut cut) {
  environment_.write_trace("cut begins: {}", description);
  schedule_end([this, description, id = cluster_.network.add_cut(std::move(cut))] {
    environment_.write_trace("cut ends: {}", description);
    cluster_.network.remove_cut(id);
  });
}

/// Cuts the traffic that leaves `ports`, that enters them, or both.
void FaultInjector::isolate_ports(const std::set<std::uint16_t>& ports) {
  const std::uint32_t direction = random_.draw_integer(0, 3);
  const bool cuts_output = direction != 0;
  const bool cuts_input = direction != 1;
  add_temporary_cut(fmt::format("{}, input={}, output={}", ports, cuts_input, cuts_output),
                    [=](const Process& sender, const Process& receiver, Channel) {
                      const bool is_output = ports.contains(sender.address.port);
                      return is_output != ports.contains(receiver.address.port) &&
                             (is_output ? cuts_output : cuts_input);
                    });
}

void FaultInjector::isolate_member(MemberProcess& target) { isolate_ports({target.address.port}); }

/// The side of `target` keeps a client and an interface card, whose ring version becomes stale.
void FaultInjector::split_network(MemberProcess& target) {
  std::set<std::uint16_t> ports{target.address.port, kFirstClientPort, kFirstInterfaceCardId};
  const double probability = random_.draw_element(std::array{0.0, 0.2, 0.5});
  for (const Process* process : list_processes()) {
    if (random_.draw_boolean(probability)) {
      ports.insert(process->address.port);
    }
  }
  isolate_ports(ports);
  if (random_.draw_boolean(0.5)) {
    suspect_member(target);
  }
}

/// The cut is brief, because the clients of the host wait for its end.
void FaultInjector::cut_host(MemberProcess& target) {
  const auto is_on_host = [&](const Process* card) { return &card->host == &target.host; };
  // A host that can have both copies of a partition, or every interface card, is no single fault.
  if (cluster_.config.host_count < 3 ||
      std::ranges::count_if(cluster_.list_live_members(MemberRole::kServiceCard), is_on_host) > 1 ||
      std::ranges::all_of(cluster_.list_live_members(MemberRole::kInterfaceCard), is_on_host)) {
    return;
  }
  const Duration timeout = cluster_.config.settings.suspicion_timeout;
  const UnevenCut cut{random_.draw_element(UnevenCut::kDirections),
                      random_.draw_duration(timeout / 2, 3 * timeout), timeout / 2, timeout,
                      cluster_.config.has_witness_host && random_.draw_boolean(0.5)};
  environment_.count_probe("uneven_host_cut");
  start_uneven_cut(cluster_, target.address.host, cut);
  active_faults_[++last_fault_id_] = [] {};
  environment_.schedule_event(cut.get_total_duration(),
                              [this, id = last_fault_id_] { active_faults_.erase(id); });
}

void FaultInjector::cut_link(MemberProcess& target) {
  const Process* peer = random_.draw_element(list_processes());
  const bool is_symmetric = random_.draw_boolean(0.3);
  add_temporary_cut(fmt::format("{} to {}, is_symmetric={}", target.name, peer->name, is_symmetric),
                    [=, &target](const Process& sender, const Process& receiver, Channel) {
                      return (&sender == &target && &receiver == peer) ||
                             (is_symmetric && &sender == peer && &receiver == &target);
                    });
}

void FaultInjector::reset_links(MemberProcess& target) {
  for (Process* peer : list_processes()) {
    if (peer != &target && random_.draw_boolean(0.5)) {
      cluster_.network.reset_link(target, *peer);
    }
  }
}

/// Holds back one channel of the messages of `target` to about half of its peers.
void FaultInjector::delay_channel(MemberProcess& target) {
  const Channel delayed_channel = random_.draw_boolean(0.7) ? Channel::kData : Channel::kControl;
  const std::uint64_t port_mask = random_.draw_bits();
  add_temporary_cut(fmt::format("channel {} of {}", static_cast<int>(delayed_channel), target.name),
                    [=, &target](const Process& sender, const Process& receiver, Channel channel) {
                      return &sender == &target && channel == delayed_channel &&
                             (port_mask >> (receiver.address.port % 64U) & 1U) != 0;
                    });
}

/// `target` gets no entries, and then a snapshot that replaces them.
void FaultInjector::withhold_log(MemberProcess& target) {
  const bool includes_cards = random_.draw_boolean(0.5);
  environment_.write_trace("{} gets no entries, includes_cards={}", target.name, includes_cards);
  const auto id = cluster_.network.add_cut(
      [=, this, &target](const Process& sender, const Process& receiver, Channel channel) {
        return &receiver == &target && channel == Channel::kControl &&
               &sender != &cluster_.injector &&
               (includes_cards || sender.address.port >= kFirstControllerId);
      });
  schedule_end([this, &target, id] {
    cluster_.injector.send_log(target, true);
    environment_.schedule_event(1ms, [this, id] { cluster_.network.remove_cut(id); });
  });
}

void FaultInjector::suspect_member(MemberProcess& target) {
  if (target.get_config().role == MemberRole::kController ||
      !cluster_.get_state().is_reachable(target.node_id)) {
    return;
  }
  environment_.write_trace("{} is wrongly suspected", target.name);
  cluster_.injector.commit_entry(
      [&](EntryBuilder& builder) { set_suspected(builder, target.node_id, true); });
  for (const MemberProcess* controller : cluster_.list_live_members(MemberRole::kController)) {
    cluster_.injector.send_log(*controller);
  }
}

void FaultInjector::stop_store(MemberProcess& /*target*/) {
  environment_.write_trace("a store outage begins");
  ++cluster_.store.outage_count;
  schedule_end([this] { --cluster_.store.outage_count; });
}

/// The store returns with an old or empty disk, and the controllers may lose their memory too.
void FaultInjector::roll_back_store(MemberProcess& /*target*/) {
  if (!active_faults_.empty() || !find_unfinished_recovery(cluster_).empty()) {
    return;
  }
  const RingVersion version = cluster_.get_state().get_version();
  cluster_.store.roll_back_disk(random_.draw_boolean(0.3) ? 0
                                                          : random_.draw_integer(0, version - 1));
  const double crash_probability = random_.draw_element(std::array{0.0, 0.5, 1.0});
  for (MemberProcess* controller : cluster_.list_live_members(MemberRole::kController)) {
    if (random_.draw_boolean(crash_probability)) {
      crash_member(*controller);
    }
  }
}

}  // namespace flowring::simulation
