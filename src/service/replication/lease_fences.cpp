#include "service/replication/lease_fences.h"

#include <algorithm>

namespace flowring {

void LeaseFences::add_fence(NodeId old_owner, PartitionRange range, TimePoint now) {
  const ServicePeer* peer = peers_.find_peer(old_owner);
  if (peer == nullptr || peer->granted_lease.get_expiry() <= now) {
    return;
  }
  auto fence = std::ranges::find_if(fences_, [&](const Fence& existing) {
    return existing.old_owner == old_owner && existing.expiry == peer->granted_lease.get_expiry();
  });
  if (fence == fences_.end()) {
    fence = fences_.insert(fence, {old_owner, peer->granted_lease.get_expiry(), {}});
  }
  fence->ranges.push_back(range);
  add_fence_count(range, 1);
}

bool LeaseFences::remove_ended_fences(TimePoint now) {
  const auto remove_if_ended = [&](const Fence& fence) {
    if (!has_ended(fence, now)) {
      return false;
    }
    for (const PartitionRange range : fence.ranges) {
      add_fence_count(range, -1);
      repeat_promotion(range, now);
    }
    return true;
  };
  return std::erase_if(fences_, remove_if_ended) != 0;
}

TimePoint LeaseFences::get_next_expiry() const {
  TimePoint expiry = TimePoint::max();
  for (const Fence& fence : fences_) {
    expiry = std::min(expiry, fence.expiry);
  }
  return expiry;
}

bool LeaseFences::has_ended(const Fence& fence, TimePoint now) const {
  return now >= fence.expiry || state_.is_confirmed_dead(fence.old_owner) ||
         peers_.find_peer(fence.old_owner)->has_exited;
}

/// Rule 9: the old owner may have accepted packets until now.
void LeaseFences::repeat_promotion(PartitionRange range, TimePoint now) {
  for (PartitionId id = range.begin; id < range.end; ++id) {
    Partition* partition = store_.find_partition(id);
    // A transfer brings idle ages from an owner whose own fence has ended.
    if (partition != nullptr && partition->get_role() == PartitionRole::kOwner &&
        partition->get_term() == state_.get_assignment(id).repair_version) {
      promotion_sweeper_.add_partition(*partition, now);
    }
  }
}

void LeaseFences::add_fence_count(PartitionRange range, int count) {
  for (PartitionId id = range.begin; id < range.end; ++id) {
    store_.add_fence_count(id, count);
  }
}

}  // namespace flowring
