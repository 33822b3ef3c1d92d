#include "controller/placement/report_queue.h"

#include <algorithm>
#include <utility>

#include "controller/placement/backup_steps.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxQueuedItemCount = std::size_t{4} * kPartitionCount;

PartitionStep make_step(StepKind kind, PartitionId partition, NodeId node = kNoNode,
                        NodeId backup_holder = kNoNode) {
  return {kind, {partition, partition + 1}, node, backup_holder};
}

}  // namespace

void ReportQueue::add_report(NodeId sender, RingVersion ring_version,
                             proto::PartitionReport report) {
  if (item_count_ < kMaxQueuedItemCount) {
    item_count_ += 1 + report.complete_copies_size() + report.active_transfers_size() +
                   report.recoveries_size();
    reports_.push_back({sender, ring_version, std::move(report)});
  }
}

TransferCounts ReportQueue::add_steps(EntryBuilder& builder, AssignmentSummary& summary) {
  TransferCounts transfers;
  for (const QueuedReport& queued : std::exchange(reports_, {})) {
    add_completion_steps(queued, builder, summary);
    add_transfer_steps(queued, builder, summary, transfers);
    add_loss_steps(queued, builder);
  }
  item_count_ = 0;
  return transfers;
}

const Assignment* ReportQueue::find_owned_assignment(NodeId sender, PartitionId partition,
                                                     const EntryBuilder& builder) const {
  if (partition >= state_.get_partition_count() || builder.has_step(partition)) {
    return nullptr;
  }
  const Assignment& assignment = state_.get_assignment(partition);
  return assignment.owner.holder == sender ? &assignment : nullptr;
}

void ReportQueue::add_completion_steps(const QueuedReport& queued, EntryBuilder& builder,
                                       AssignmentSummary& summary) const {
  for (const auto& item : queued.report.complete_copies()) {
    const Assignment* assignment = find_owned_assignment(queued.sender, item.partition(), builder);
    const Copy* replica =
        assignment != nullptr ? find_replica(*assignment, item.holder()) : nullptr;
    if (replica != nullptr && replica->created_version == item.created_version() &&
        !replica->is_complete) {
      builder.add_step(make_step(StepKind::kMarkComplete, item.partition(), item.holder(),
                                 select_backup_holder(*assignment, state_.get_member_table())));
      if (assignment->owner.is_complete) {
        --summary.usage_by_node[queued.sender].backfill_count;
        --summary.usage_by_node[item.holder()].incoming_backfill_count;
      }
    }
  }
}

void ReportQueue::add_transfer_steps(const QueuedReport& queued, EntryBuilder& builder,
                                     AssignmentSummary& summary, TransferCounts& transfers) const {
  for (const auto& item : queued.report.active_transfers()) {
    const Assignment* assignment = find_owned_assignment(queued.sender, item.partition(), builder);
    if (assignment != nullptr && assignment->term == item.term() &&
        assignment->transfer_source != kNoNode) {
      builder.add_step(make_step(StepKind::kFinishTransfer, item.partition()));
      --summary.usage_by_node[assignment->transfer_source].open_transfer_count;
      --summary.usage_by_node[queued.sender].incoming_transfer_count;
      ++transfers.partition_count;
      transfers.record_count += item.record_count();
    }
  }
}

void ReportQueue::add_loss_steps(const QueuedReport& queued, EntryBuilder& builder) const {
  // After an older report, the owner may have merged a source that has died since.
  if (queued.ring_version < member_change_version_) {
    return;
  }
  const auto is_dead = [&](NodeId node) { return state_.is_confirmed_dead(node); };
  for (const auto& item : queued.report.recoveries()) {
    const Assignment* assignment = find_owned_assignment(queued.sender, item.partition(), builder);
    if (assignment == nullptr || assignment->term != item.term() || assignment->owner.is_complete) {
      continue;
    }
    const auto has_stopped_answering = [&](const RetiredCopy& retired) {
      return is_dead(retired.copy.holder) ||
             peers_.get_record(retired.copy.holder).ring_version >= item.term();
    };
    if (!std::all_of(item.source_holders().begin(), item.source_holders().end(), is_dead) ||
        !std::all_of(assignment->retired_copies.begin(), assignment->retired_copies.end(),
                     has_stopped_answering)) {
      continue;
    }
    if (has_rollback_source(*assignment, builder.get_members())) {
      builder.add_step(make_step(StepKind::kRollBack, item.partition()));
      continue;
    }
    const NodeId source = select_restoration_source(*assignment, builder.get_members());
    builder.add_step(make_step(source != kNoNode ? StepKind::kRestoreCopy : StepKind::kDeclareLoss,
                               item.partition(), source));
  }
}

}  // namespace flowring
