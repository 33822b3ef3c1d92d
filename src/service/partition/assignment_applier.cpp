#include "service/partition/assignment_applier.h"

#include <algorithm>

#include "cluster/partition_step.h"

namespace flowring {
namespace {

constexpr PartitionId kPrefetchDistance = 4;

boost::container::static_vector<Copy, 3> get_live_copies(const Assignment& assignment) {
  boost::container::static_vector<Copy, 3> copies(assignment.replicas.begin(),
                                                  assignment.replicas.end());
  copies.push_back(assignment.owner);
  return copies;
}

}  // namespace

void AssignmentApplier::apply_change(const StateChange& change, TimePoint now) {
  const auto apply_run = [&](PartitionRange range, const Assignment& assignment) {
    for (const RetiredCopy& retired : assignment.retired_copies) {
      if (retired.was_owner && retired.retired_version > applied_version_) {
        fences_.add_fence(retired.copy.holder, range, now);
      }
    }
    const bool is_holder = holds_live_copy(assignment, node_id_);
    for (PartitionId id = range.begin; id < range.end; ++id) {
      store_.prefetch_partition(std::min(id + kPrefetchDistance, range.end - 1));
      if (is_holder || store_.find_partition(id) != nullptr) {
        update_live_copy(id, assignment, now);
      }
      update_retired_copies(id, assignment);
    }
  };
  for (const PartitionRange range : change.partitions) {
    state_.get_assignments().visit_range(range, apply_run);
  }
  applied_version_ = state_.get_version();
}

bool AssignmentApplier::is_retired(RingVersion created_version,
                                   const Assignment& assignment) const {
  const auto is_own_copy = [&](const Copy& copy) {
    return copy.holder == node_id_ && copy.created_version == created_version;
  };
  return is_own_copy(assignment.backup) ||
         std::ranges::any_of(assignment.retired_copies, is_own_copy, &RetiredCopy::copy);
}

void AssignmentApplier::update_live_copy(PartitionId id, const Assignment& assignment,
                                         TimePoint now) {
  const auto copies = get_live_copies(assignment);
  const auto own_copy = std::find_if(copies.begin(), copies.end(),
                                     [&](const Copy& copy) { return copy.holder == node_id_; });
  const RingVersion created_version = own_copy != copies.end() ? own_copy->created_version : 0;

  Partition* partition = store_.find_partition(id);
  if (partition != nullptr && partition->get_copy().created_version != created_version) {
    remove_live_copy(*partition, assignment, now);
    partition = nullptr;
  }
  if (own_copy == copies.end()) {
    return;
  }

  if (partition == nullptr) {
    partition = &store_.create_partition(id, created_version);
  }
  if (own_copy->is_complete) {
    partition->mark_complete();
  }
  if (partition->get_term() != assignment.term) {
    begin_term(*partition, assignment, now);
  }
  update_remote_copies(*partition, assignment);
  store_.refresh_views(*partition);
}

void AssignmentApplier::remove_live_copy(Partition& partition, const Assignment& assignment,
                                         TimePoint now) {
  const bool is_kept = is_retired(partition.get_copy().created_version, assignment);
  if (is_kept && (partition.get_role() == PartitionRole::kOwner ||
                  partition.get_role() == PartitionRole::kReleasing)) {
    // Rule 9: only a complete successor answers without writes. A snapshot may skip its term.
    RemoteCopies successors;
    for (const RemoteCopy& remote : partition.get_remote_copies()) {
      const Copy complete{peers_.get_peer(remote.peer).node_id, remote.created_version, true};
      if (assignment.owner == complete ||
          std::ranges::count(assignment.retired_copies, complete, &RetiredCopy::copy) != 0) {
        successors.push_back(remote);
      }
    }
    partition.set_remote_copies(successors);
    replicator_.revoke_unacknowledged_ages(partition, now);
  }
  store_.remove_partition(partition, is_kept);
}

void AssignmentApplier::update_retired_copies(PartitionId id, const Assignment& assignment) {
  store_.drop_retired_copies(id,
                             [&](RingVersion version) { return !is_retired(version, assignment); });
  // A snapshot can skip the entries that created or completed a copy that is now a merge source.
  for (const RetiredCopy& retired : assignment.retired_copies) {
    if (retired.copy.holder == node_id_) {
      PartitionCopy& copy = store_.find_or_add_retired_copy(id, retired.copy.created_version);
      copy.covers_from = retired.copy.is_complete ? 0 : copy.covers_from;
    }
  }
}

void AssignmentApplier::update_remote_copies(Partition& partition, const Assignment& assignment) {
  RemoteCopies remote_copies;
  for (const Copy& copy : get_live_copies(assignment)) {
    if (copy.holder != node_id_) {
      remote_copies.push_back({.peer = peers_.find_or_add_peer(copy.holder).index,
                               .is_complete = copy.is_complete,
                               .created_version = copy.created_version});
    }
  }
  partition.set_remote_copies(remote_copies);
}

/// Rule 9. `partition` still describes the term that this card applied last.
bool AssignmentApplier::may_lack_writes(const Partition& partition,
                                        const Assignment& assignment) const {
  if (!assignment.owner.is_complete) {
    return true;  // Rule 10: merged entries are dirty.
  }
  if (partition.get_role() == PartitionRole::kOwner &&
      partition.get_term() == assignment.previous_term) {
    return partition.is_repairing() && partition.may_lack_writes();
  }
  // A retired owner revokes its unacknowledged ages. A retired replica cannot tell which they are.
  const bool follows_owner = assignment.retired_copies.size() == 1 &&
                             assignment.retired_copies[0].was_owner && !assignment.replicas.empty();
  return !follows_owner &&
         !std::ranges::all_of(assignment.retired_copies, [&](const RetiredCopy& retired) {
           return state_.is_confirmed_dead(retired.copy.holder);
         });
}

/// The remote copies of `partition` are still those of the previous term.
void AssignmentApplier::begin_term(Partition& partition, const Assignment& assignment,
                                   TimePoint now) {
  PartitionRole role = PartitionRole::kReplica;
  if (assignment.owner.holder == node_id_) {
    role = assignment.transfer_source == kNoNode ? PartitionRole::kOwner
                                                 : PartitionRole::kAwaitingRelease;
    latest_term_ = std::max(latest_term_, assignment.term);
  } else if (assignment.transfer_source == node_id_) {
    role = PartitionRole::kReleasing;
    releaser_.add_partition(partition.get_id(), assignment.term);
  }

  if (role == PartitionRole::kOwner && partition.get_role() != PartitionRole::kOwner) {
    promotion_sweeper_.add_partition(partition, now);
  }
  replicator_.record_saved_writes(partition);
  if (role != PartitionRole::kReleasing) {
    partition.set_remote_copies({});
  }
  const bool lacks_replica = role == PartitionRole::kOwner &&
                             (assignment.replicas.empty() || !assignment.replicas[0].is_complete);
  partition.begin_term(assignment.term, lacks_replica, may_lack_writes(partition, assignment), now);
  store_.set_role(partition, role);

  if (!partition.is_complete()) {
    requester_.add_partition(partition);
    if (role == PartitionRole::kOwner) {
      reporter_.report_recovery(partition);
    }
  }
}

}  // namespace flowring
