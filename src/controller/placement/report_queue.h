#pragma once

#include <vector>

#include "cluster/entry_builder.h"
#include "controller/membership/peer_record_table.h"
#include "controller/placement/assignment_summary.h"
#include "controller/placement/rebalance_history.h"

namespace flowring {

/// Collects owners' partition reports, and answers the current ones with steps.
class ReportQueue {
 public:
  /// The references must outlive the queue.
  ReportQueue(const ClusterState& state, const PeerRecordTable& peers)
      : state_(state), peers_(peers) {}

  bool is_empty() const { return reports_.empty(); }
  /// Discards `report` if the queue is full; its sender repeats it.
  void add_report(NodeId sender, RingVersion ring_version, proto::PartitionReport report);
  void handle_member_change() { member_change_version_ = state_.get_version(); }

  /// Empties the queue into `builder`, and deducts the finished transfers and backfills from
  /// `summary`. Returns the finished transfers.
  TransferCounts add_steps(EntryBuilder& builder, AssignmentSummary& summary);

 private:
  struct QueuedReport {
    NodeId sender = kNoNode;
    RingVersion ring_version = 0;
    proto::PartitionReport report;
  };

  /// Returns nullptr unless `sender` owns `partition` and the entry has no step for it.
  const Assignment* find_owned_assignment(NodeId sender, PartitionId partition,
                                          const EntryBuilder& builder) const;
  void add_completion_steps(const QueuedReport& queued, EntryBuilder& builder,
                            AssignmentSummary& summary) const;
  void add_transfer_steps(const QueuedReport& queued, EntryBuilder& builder,
                          AssignmentSummary& summary, TransferCounts& transfers) const;
  void add_loss_steps(const QueuedReport& queued, EntryBuilder& builder) const;

  const ClusterState& state_;
  const PeerRecordTable& peers_;
  std::vector<QueuedReport> reports_;
  std::size_t item_count_ = 0;
  RingVersion member_change_version_ = 0;
};

}  // namespace flowring
