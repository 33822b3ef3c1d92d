#pragma once

#include "service/migration/copy_requester.h"
#include "service/migration/partition_releaser.h"
#include "service/partition/progress_reporter.h"
#include "service/replication/lease_fences.h"
#include "service/replication/replicator.h"

namespace flowring {

/// Brings this card's copies and roles into line with the log's assignments, and starts the work
/// that each change requires. It compares states, so a snapshot may skip any number of entries.
class AssignmentApplier {
 public:
  AssignmentApplier(const MemberAgent& agent, PartitionStore& store, PeerTable& peers,
                    const Replicator& replicator, LeaseFences& fences,
                    PromotionSweeper& promotion_sweeper, CopyRequester& requester,
                    PartitionReleaser& releaser, ProgressReporter& reporter)
      : state_(agent.get_state()),
        node_id_(agent.get_config().node_id),
        store_(store),
        peers_(peers),
        replicator_(replicator),
        fences_(fences),
        promotion_sweeper_(promotion_sweeper),
        requester_(requester),
        releaser_(releaser),
        reporter_(reporter) {}

  void apply_change(const StateChange& change, TimePoint now);

  /// Returns the latest term in which this card has become, or stayed, an owner.
  RingVersion get_latest_term() const { return latest_term_; }

 private:
  bool is_retired(RingVersion created_version, const Assignment& assignment) const;
  bool may_lack_writes(const Partition& partition, const Assignment& assignment) const;
  void update_live_copy(PartitionId id, const Assignment& assignment, TimePoint now);
  void remove_live_copy(Partition& partition, const Assignment& assignment, TimePoint now);
  void update_retired_copies(PartitionId id, const Assignment& assignment);
  void update_remote_copies(Partition& partition, const Assignment& assignment);
  void begin_term(Partition& partition, const Assignment& assignment, TimePoint now);

  const ClusterState& state_;
  NodeId node_id_;
  PartitionStore& store_;
  PeerTable& peers_;
  const Replicator& replicator_;
  LeaseFences& fences_;
  PromotionSweeper& promotion_sweeper_;
  CopyRequester& requester_;
  PartitionReleaser& releaser_;
  ProgressReporter& reporter_;
  RingVersion applied_version_ = 0;
  RingVersion latest_term_ = 0;
};

}  // namespace flowring
