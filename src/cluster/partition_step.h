#pragma once

#include <cstdint>

#include "base/partition.h"
#include "cluster/assignment.h"
#include "cluster/member_table.h"

namespace flowring {

/// The values are stored in the log.
enum class StepKind : std::uint8_t {
  kAssign = 0,          ///< The first assignment: `node` owns, `new_replica` replicates.
  kAddReplica = 1,      ///< `node` gets a third, empty copy.
  kMarkComplete = 2,    ///< The replica copy of `node` is complete.
  kTransfer = 3,        ///< The replica `node` becomes the owner.
  kFinishTransfer = 4,  ///< The open transfer is closed.
  kRemoveReplica = 5,   ///< The replica copy of `node` is dropped.
  /// The copy of `node` is retired, and `new_replica` gets an empty one. `new_replica` is kNoNode
  /// if no card is left; `node` is kNoNode when such a partition gets a replica again.
  kRepair = 6,
  kDeclareLoss = 7,
  /// The last reachable card died. The copies that were retired when it became the last one count
  /// as current for the time in which it had no replica, and recovery starts again.
  kRollBack = 8,
  /// All newer copies are dead. The backup or the complete retired copy of `node` becomes a source,
  /// and recovery starts again.
  kRestoreCopy = 9,
  kDropBackup = 10,
  /// A repair of three complete copies in which the replica `node` survives. Both others are
  /// retired, and `new_replica` gets an empty one.
  kPromote = 11,
};

/// One change to the assignments of a run of partitions. docs/protocol.md lists the steps.
struct PartitionStep {
  StepKind kind{};
  PartitionRange range;
  NodeId node = kNoNode;
  /// In kMarkComplete and kRemoveReplica: the card whose copy is kept as the backup, or kNoNode.
  NodeId new_replica = kNoNode;

  bool operator==(const PartitionStep&) const = default;
};

/// Returns the replica copy that `node` holds, or nullptr.
const Copy* find_replica(const Assignment& assignment, NodeId node);

/// Returns whether `node` holds the owner's copy or a replica.
bool holds_live_copy(const Assignment& assignment, NodeId node);

/// Returns the newest complete copy of `node` that is retired or the backup, or nullptr.
const Copy* find_restorable_copy(const Assignment& assignment, NodeId node);

/// Counts the owner's copy and the replicas.
std::size_t count_complete_copies(const Assignment& assignment);

/// Returns whether a card that is not dead has a copy whose retirement left no replica.
bool has_rollback_source(const Assignment& assignment, const MemberTable& members);

/// Checks the preconditions that follow from the log alone. Those that depend on cards' reports
/// are the controller's.
bool can_apply_step(const PartitionStep& step, const Assignment& assignment,
                    const MemberTable& members);

/// Returns the copy that owns the partition after a repair of `failed_node`, or nullptr if that
/// node holds the only live copy.
const Copy* select_surviving_copy(const Assignment& assignment, NodeId failed_node,
                                  const MemberTable& members);

/// Applies `step` as part of entry `version`. Requires can_apply_step().
void apply_step(const PartitionStep& step, RingVersion version, const MemberTable& members,
                Assignment& assignment);

}  // namespace flowring
