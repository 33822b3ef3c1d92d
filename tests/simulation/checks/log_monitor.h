#pragma once

#include "simulation/checks/timeline.h"
#include "simulation/runtime/cluster.h"

namespace flowring::simulation {

/// Returns whether all copies are complete, there are at least two, and no transfer is open.
bool is_settled(const Assignment& assignment);

/// Derives the timelines from the committed log, counts probes, and checks each declared loss.
class LogMonitor {
 public:
  /// Construct it before the first entry.
  explicit LogMonitor(Cluster& cluster);

  /// Loads make_policy_text(`denied_port`), unless another load is in progress.
  void load_policy(std::uint16_t denied_port);
  /// Restores large sets that are reported lost. Throws Violation if no fault explains that.
  void reload_active_policy();

  const PartitionTimeline& get_partition_timeline(PartitionId id) const { return timelines_[id]; }
  const PolicyTimeline& get_policy_timeline(std::uint16_t port) { return policy_timelines_[port]; }
  /// Each lasts from the activation by load_policy() until that command completes.
  const Periods& get_policy_loads() const { return policy_loads_; }

 private:
  void handle_entry(const StateChange& change);
  void handle_assignment(PartitionId id, const Assignment& previous, const Assignment& current);
  void count_repair_probes(const Assignment& previous, const Assignment& current);
  void check_loss(PartitionId id, const Assignment& previous,
                  std::size_t min_dead_holder_count) const;
  void update_policy_timelines(bool is_load_complete);
  std::string format_assignment(const Assignment& assignment) const;

  Cluster& cluster_;
  Environment& environment_ = cluster_.environment;
  std::vector<Assignment> assignments_;
  std::vector<PartitionTimeline> timelines_;
  std::map<std::uint16_t, PolicyTimeline> policy_timelines_;
  Periods policy_loads_;
  RingVersion policy_version_ = 0;
  NodeId leader_ = kNoNode;
  bool is_loading_policy_ = false;
};

}  // namespace flowring::simulation
