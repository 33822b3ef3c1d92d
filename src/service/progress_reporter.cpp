#include "service/progress_reporter.h"

#include <algorithm>
#include <iterator>

namespace flowring {
namespace {

/// Reports that arise within this interval share a message.
constexpr Duration kSendInterval = std::chrono::milliseconds(1);

}  // namespace

std::vector<Copy> find_merge_sources(const Partition& partition, const Assignment& assignment) {
  std::vector<Copy> sources;
  for (const RetiredCopy& retired : assignment.retired_copies) {
    const Copy name{retired.copy.holder, retired.copy.created_version};
    if (retired.retired_version >= partition.copy.covers_from &&
        std::ranges::count(partition.merged_sources, name) == 0) {
      sources.push_back(retired.copy);
    }
  }
  return sources;
}

TimePoint ProgressReporter::send_reports(TimePoint now) {
  if (!unsent_.is_empty() && now >= next_send_time_) {
    agent_.send_report(unsent_);
    std::ranges::copy(unsent_.complete_copies, std::back_inserter(unanswered_.complete_copies));
    std::ranges::copy(unsent_.active_transfers, std::back_inserter(unanswered_.active_transfers));
    unsent_ = {};
    next_send_time_ = now + kSendInterval;
  }
  if (now >= next_repeat_time_) {
    repeat_unanswered_reports();
    next_repeat_time_ = TimePoint::max();
  }
  if (!unanswered_.is_empty() || !recovering_partitions_.empty()) {
    next_repeat_time_ =
        std::min(next_repeat_time_, now + 2 * agent_.get_state().get_settings().suspicion_timeout);
  }
  return std::min(next_repeat_time_, unsent_.is_empty() ? TimePoint::max() : next_send_time_);
}

void ProgressReporter::repeat_unanswered_reports() {
  const ClusterState& state = agent_.get_state();
  std::erase_if(unanswered_.complete_copies, [&](const PartitionReport::CompleteCopy& copy) {
    const auto& replicas = state.get_assignment(copy.partition).replicas;
    const Copy incomplete_copy{copy.holder, copy.created_version, false};
    return std::count(replicas.begin(), replicas.end(), incomplete_copy) == 0;
  });
  std::erase_if(unanswered_.active_transfers, [&](const PartitionReport::ActiveTransfer& transfer) {
    const Assignment& assignment = state.get_assignment(transfer.partition);
    return assignment.term != transfer.term || assignment.transfer_source == kNoNode;
  });
  std::erase_if(recovering_partitions_, [&](PartitionId id) {
    const Partition* partition = store_.find_partition(id);
    return partition == nullptr || partition->role != PartitionRole::kOwner ||
           partition->copy.is_complete();
  });
  unanswered_.recoveries.clear();
  for (const PartitionId id : recovering_partitions_) {
    const Partition& partition = *store_.find_partition(id);
    unanswered_.recoveries.push_back(
        {id, partition.term, find_merge_sources(partition, state.get_assignment(id))});
  }
  if (!unanswered_.is_empty()) {
    agent_.send_report(unanswered_);
  }
}

}  // namespace flowring
