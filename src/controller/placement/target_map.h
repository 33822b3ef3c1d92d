#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "cluster/member_table.h"

namespace flowring {

/// Where the ring puts the copies of consecutive partitions. Either node may be kNoNode if too few
/// cards are available.
struct TargetRun {
  PartitionRange range;
  NodeId owner = kNoNode;
  NodeId replica = kNoNode;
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
  /// Returns a number that changes whenever the runs are recomputed.
  std::uint64_t get_generation() const { return generation_; }

 private:
  std::vector<Member> service_cards_;
  std::vector<Token> tokens_;
  std::vector<TargetRun> runs_;
  std::uint64_t generation_ = 0;
};

inline PartitionRange intersect_ranges(PartitionRange first, PartitionRange second) {
  return {std::max(first.begin, second.begin), std::min(first.end, second.end)};
}

/// Returns the newest incarnation of each service card, dead or alive.
std::vector<Member> list_service_cards(const MemberTable& members);

inline RingCard make_ring_card(const Member& member) {
  return {member.card_id, member.address.host, member.weight};
}

}  // namespace flowring
