#pragma once

#include "simulation/random/workload.h"

namespace flowring::simulation {

/// Injects random faults, each of which ends by itself.
class FaultInjector {
 public:
  FaultInjector(Simulation& simulation, Workload& workload)
      : simulation_(simulation), workload_(workload) {}

  /// Fails one card or link at a time, each after the cluster has recovered from the last.
  void start_single_faults();
  /// Replaces owners that still run, often twice within one lease.
  void start_failover_races();
  /// Overlaps faults of a random subset of the kinds, and aims some at handoffs in progress.
  void start_concurrent_faults();
  /// Ends all faults and injects no more.
  void end_faults();

 private:
  using Injector = void (FaultInjector::*)(MemberProcess&);

  void schedule_faults(Duration mean_interval, const std::function<void()>& inject_fault);
  void replace_owner(PartitionId partition);
  void inject_concurrent_fault(MemberProcess& target);
  void handle_entry(const StateChange& change);
  /// Calls `end_fault` after a random time, or from end_faults().
  void schedule_end(std::function<void()> end_fault);
  void add_temporary_cut(const std::string& description, Network::Cut cut);
  void isolate_ports(const std::set<std::uint16_t>& ports);
  MemberProcess& draw_holder(PartitionId partition);
  MemberProcess& draw_target();
  std::vector<Process*> list_processes() const;
  bool can_crash(const MemberProcess& target) const;
  bool can_survive_loss(const std::string& failure_domain) const;
  void enable_domain_faults();
  void detect_split_domain();

  void crash_member(MemberProcess& target);
  void replace_member(MemberProcess& target);
  void pause_member(MemberProcess& target);
  void pause_client(MemberProcess& target);
  void fail_host(MemberProcess& target);
  void fail_domain(MemberProcess& target);
  void isolate_member(MemberProcess& target);
  void cut_host(MemberProcess& target);
  void cut_link(MemberProcess& target);
  void reset_links(MemberProcess& target);
  void split_network(MemberProcess& target);
  void delay_channel(MemberProcess& target);
  void withhold_log(MemberProcess& target);
  void suspect_member(MemberProcess& target);
  void stop_store(MemberProcess& target);
  void roll_back_store(MemberProcess& target);

  Simulation& simulation_;
  Workload& workload_;
  Cluster& cluster_ = simulation_.cluster;
  Environment& environment_ = simulation_.environment;
  Random& random_ = environment_.random;
  std::vector<Injector> enabled_injectors_;
  std::map<std::uint64_t, std::function<void()>> active_faults_;
  std::uint64_t last_fault_id_ = 0;
  /// How likely an entry that changes a partition with traffic is to trigger a fault.
  double trigger_probability_ = 0;
  Duration max_duration_ = 600ms;
  TimePoint last_degraded_time_;
  /// Spaces the crashes, because a declared loss excuses any missing record.
  bool avoids_loss_ = false;
  bool has_single_faults_ = false;
  /// The members of the last failure of a domain that may still await their failover.
  std::vector<NodeId> failed_domain_nodes_;
  bool is_stopped_ = false;
};

}  // namespace flowring::simulation
