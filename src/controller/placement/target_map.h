#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/member_table.h"

namespace flowring {

/// Where the ring puts the copies of consecutive partitions. Either node may be kNoNode if too few
/// cards are available.
struct TargetRun {
  PartitionRange range;
  NodeId owner = kNoNode;
  NodeId replica = kNoNode;
};

/// A move gives a card no partition while it has this many.
struct GainLimits {
  std::uint32_t owned_count = 0;
  std::uint32_t copy_count = 0;
};

/// The ring's placement on the available service cards, as runs of incarnations.
class TargetMap {
 public:
  /// Recomputes the runs, unless the arguments equal those of the last call.
  void update_targets(const MemberTable& members, const std::vector<Token>& tokens,
                      std::uint32_t partition_count);

  /// Returns the runs in partition order.
  const std::vector<TargetRun>& get_runs() const { return runs_; }
  /// Returns the runs that overlap `range`.
  std::span<const TargetRun> get_runs(PartitionRange range) const;
  bool is_target(NodeId node) const { return gain_limits_.contains(node); }
  /// Requires is_target(`node`).
  const GainLimits& get_gain_limits(NodeId node) const { return gain_limits_.at(node); }
  /// Returns a number that changes whenever the runs are recomputed.
  std::uint64_t get_generation() const { return generation_; }
  /// Likewise, but ignores suspicions and rejoins.
  std::uint64_t get_plan_generation() const { return plan_generation_; }

 private:
  void update_gain_limits(std::uint32_t partition_count);

  std::vector<Member> service_cards_;
  std::vector<Token> tokens_;
  std::vector<TargetRun> runs_;
  boost::unordered_flat_map<NodeId, GainLimits> gain_limits_;
  std::uint64_t generation_ = 0;
  std::uint64_t plan_generation_ = 0;
};

inline PartitionRange intersect_ranges(PartitionRange first, PartitionRange second) {
  return {std::max(first.begin, second.begin), std::min(first.end, second.end)};
}

/// Returns the newest incarnation of each service card, dead or alive.
std::vector<Member> list_service_cards(const MemberTable& members);

inline RingCard make_ring_card(const Member& member) {
  return {member.card_id, member.address.host, member.weight, member.get_failure_domain()};
}

}  // namespace flowring
