#pragma once

#include <vector>

#include "service/partition/promotion_sweeper.h"

namespace flowring {

/// Rule 3: fences a partition whose owner was retired, until the leases that this card granted to
/// that owner have expired or the owner is known to be dead.
class LeaseFences {
 public:
  LeaseFences(const ClusterState& state, PartitionStore& store, const PeerTable& peers,
              PromotionSweeper& promotion_sweeper)
      : state_(state), store_(store), peers_(peers), promotion_sweeper_(promotion_sweeper) {}

  /// Call on applying the entry that retires the copies of `old_owner` in `range`.
  void add_fence(NodeId old_owner, PartitionRange range, TimePoint now);

  /// Returns true if a fence has ended.
  bool remove_ended_fences(TimePoint now);

  TimePoint get_next_expiry() const;

 private:
  struct Fence {
    NodeId old_owner;
    TimePoint expiry;
    std::vector<PartitionRange> ranges;
  };

  bool has_ended(const Fence& fence, TimePoint now) const;
  void repeat_promotion(PartitionRange range, TimePoint now);
  void add_fence_count(PartitionRange range, int count);

  const ClusterState& state_;
  PartitionStore& store_;
  const PeerTable& peers_;
  PromotionSweeper& promotion_sweeper_;
  std::vector<Fence> fences_;
};

}  // namespace flowring
