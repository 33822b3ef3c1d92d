#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <vector>

#include "cluster/cluster_state.h"
#include "conntrack/tracker.h"
#include "policy/policy.h"
#include "service/partition_store.h"

namespace flowring {

/// The compiled form of the log's active policy, with its rule hit counts. Compiles the staged
/// policy ahead of its activation.
class ActivePolicy {
 public:
  ActivePolicy(const ClusterState& state, PartitionStore& store, bool uses_background_threads)
      : state_(state), store_(store), uses_background_threads_(uses_background_threads) {}

  /// Call after every change of the cluster state.
  void handle_state_change();

  /// Returns true once for each staged policy, when it has been compiled.
  bool poll_compilation();
  bool is_compiling() const { return compiled_version_ < staged_version_; }
  RingVersion get_compiled_version() const { return compiled_version_; }

  const TrackerRules& get_rules() const { return rules_; }

  /// Ignores kNoRule.
  void count_rule_hits(std::uint32_t rule_index, std::uint64_t count = 1) {
    if (rule_index != kNoRule) {
      rule_hit_counts_[rule_index] += count;
    }
  }
  std::uint32_t get_established_rule_index() const { return established_rule_index_; }
  const std::vector<std::uint64_t>& get_rule_hit_counts() const { return rule_hit_counts_; }

 private:
  void start_compilation(const VersionedPolicy& policy);
  void advance_generation();

  const ClusterState& state_;
  PartitionStore& store_;
  bool uses_background_threads_;
  TrackerRules rules_;
  std::uint32_t established_rule_index_ = kNoRule;
  PolicyChange active_;
  std::vector<std::uint64_t> rule_hit_counts_;
  RingVersion active_version_ = 0;
  RingVersion staged_version_ = 0;
  RingVersion compiled_version_ = 0;
  std::future<PolicyChange> staged_change_;
  /// The version of the policy that `staged_change_` replaces.
  RingVersion staged_base_version_ = 0;
  std::uint64_t activation_count_ = 0;
};

}  // namespace flowring
