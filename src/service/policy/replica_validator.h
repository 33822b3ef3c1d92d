#pragma once

#include "service/policy/active_policy.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// Evaluates the replicas' records under each new policy, so that their packets need not do it
/// after a failover. It leaves a denied record to its owner.
class ReplicaValidator final : public BackgroundTask {
 public:
  ReplicaValidator(PartitionStore& store, const ActivePolicy& policy)
      : store_(store), rules_(policy.get_rules()) {}

  /// Call after ActivePolicy::handle_state_change().
  void handle_state_change() {
    if (std::exchange(policy_version_, rules_.policy_version) != rules_.policy_version &&
        store_.get_replica_counts().live_count != 0) {
      unvisited_count_ = store_.get_partition_count();
      cursor_ = {};
    }
  }

  TaskDemand get_demand(TimePoint now) const override {
    return {unvisited_count_ == 0 ? TimePoint::max() : now, &cpu_shares::kRevalidation};
  }

  StepWork run_step(std::uint32_t entry_limit, TimePoint /*now*/) override {
    /// The cost of a large classifier that is not cached, in nominal entries.
    constexpr std::uint32_t kLargePolicyFactor = 8;
    for (; unvisited_count_ != 0; --unvisited_count_, cursor_ = {}) {
      const Partition* partition = store_.find_partition(unvisited_count_ - 1);
      if (partition != nullptr && !is_assigned_owner(partition->get_role()) &&
          !cursor_.is_at_end()) {
        const auto validate_slot = [&](const RecordTable& table, Slot& slot) {
          if (slot.value.is_live() && !rules_.is_validated(slot.value)) {
            revalidate_slot(table, slot, rules_);
          }
        };
        const std::uint32_t divisor = rules_.policy->is_small() ? 1 : kLargePolicyFactor;
        return {partition->get_copy().visit_next_entries(cursor_, 1 + entry_limit / divisor,
                                                         validate_slot, /*reads_keys=*/true)};
      }
    }
    return {};
  }

 private:
  PartitionStore& store_;
  const TrackerRules& rules_;
  RingVersion policy_version_ = 0;
  /// The partitions below this id remain.
  PartitionId unvisited_count_ = 0;
  EntryCursor cursor_;
};

}  // namespace flowring
