#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster_state.h"
#include "controller/admin/admin.h"
#include "policy/policy_source.h"
#include "traffic/bridge/bridge_report.h"

namespace flowring {

struct RuleDescription {
  std::size_t line = 0;   ///< 0 for the chain's default.
  std::string text;       ///< Valid UTF-8, and truncated.
  std::string file = {};  ///< Empty unless it is an included one.
  std::vector<CounterUse> counter_uses = {};
};

/// Consecutive partitions, as the dashboard draws them.
struct RingSegment {
  enum class Health : std::uint8_t { kReplicated, kMoving, kDegraded, kUnreachable };

  CardId owner = 0;                     ///< Of the first partition; 0 if it has none.
  Health health = Health::kReplicated;  ///< The worst of the partitions.
};

/// What the metrics and the dashboard show at one time.
struct ClusterSample {
  ClusterStatus status;
  std::vector<bridge::BridgeReport> bridges;
  std::uint32_t partition_count = 0;
  std::vector<RingSegment> ring;
  /// By rule index of `status.policy_version`. Never null.
  std::shared_ptr<const std::vector<RuleDescription>> rules =
      std::make_shared<std::vector<RuleDescription>>();

  std::uint64_t get_hit_count(std::size_t rule_index) const {
    return rule_index < status.rule_hit_counts.size() ? status.rule_hit_counts[rule_index] : 0;
  }
};

/// Returns the rules of a valid policy, followed by the chain's default.
std::vector<RuleDescription> describe_rules(const PolicySource& source);

/// Divides the ring into at most 1,024 segments of equal size. `members` can have failures that
/// are not committed.
std::vector<RingSegment> summarize_ring(const ClusterState& state, const MemberTable& members);

}  // namespace flowring
