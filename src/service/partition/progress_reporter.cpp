#include "service/partition/progress_reporter.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace flowring {
namespace {

/// Reports that arise within this interval share a message, because each one wakes the controller.
constexpr Duration kSendInterval = std::chrono::milliseconds(4);
/// A transfer that follows the previous one by more than this belongs to another rebalance.
constexpr Duration kTransferSeriesGap = std::chrono::seconds(2);
constexpr Duration kSlowTransferPause = std::chrono::milliseconds(5);
constexpr std::size_t kMaxRecoveriesPerReport = 4096;
/// Leaves the controller time to commit the steps of the previous report.
constexpr Duration kRecoveryReportInterval = std::chrono::milliseconds(20);

}  // namespace

std::vector<Copy> find_merge_sources(const Partition& partition, const Assignment& assignment) {
  std::vector<Copy> sources;
  for (const RetiredCopy& retired : assignment.retired_copies) {
    const Copy name{retired.copy.holder, retired.copy.created_version};
    if (retired.retired_version >= partition.get_copy().covers_from &&
        !partition.has_merged(name)) {
      sources.push_back(retired.copy);
    }
  }
  return sources;
}

void ProgressReporter::report_active_transfer(const Partition& partition, TimePoint now) {
  unsent_.active_transfers.push_back(
      {partition.get_id(), partition.get_term(),
       static_cast<std::uint32_t>(partition.get_record_counts().live_count)});
  measure_transfer_pauses(now);
  if (now - release_time_ > kTransferSeriesGap) {
    max_pause_ = {};
  }
  pause_start_times_.push_back(partition.get_term_start_time());
  release_time_ = now;
}

/// A pause ends with the duty cycle that applies the release, so the next cycle measures it.
void ProgressReporter::measure_transfer_pauses(TimePoint now) {
  if (pause_start_times_.empty() || now == release_time_) {
    return;
  }
  for (const TimePoint start_time : std::exchange(pause_start_times_, {})) {
    ++transfer_count_;
    slow_transfer_count_ += now - start_time > kSlowTransferPause ? 1 : 0;
    total_pause_ += now - start_time;
    max_pause_ = std::max(max_pause_, now - start_time);
  }
}

void ProgressReporter::fill_statistics(CardStatistics& statistics) const {
  constexpr std::chrono::microseconds kUnit(1);
  statistics.counters["transfer_count"] = transfer_count_;
  statistics.counters["slow_transfer_count"] = slow_transfer_count_;
  statistics.counters["transfer_pause_us"] = total_pause_ / kUnit;
  statistics.gauges["max_transfer_pause_us"] = max_pause_ / kUnit;
}

TimePoint ProgressReporter::send_reports(TimePoint now) {
  measure_transfer_pauses(now);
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
    due_recovery_count_ = recoveries_.size();
  }
  if (due_recovery_count_ != 0 && now >= next_recovery_time_) {
    report_recoveries(now);
  }
  if (!unanswered_.is_empty() || !recoveries_.empty()) {
    next_repeat_time_ =
        std::min(next_repeat_time_, now + 2 * agent_.get_state().get_settings().suspicion_timeout);
  }
  if (!pause_start_times_.empty()) {
    return now + Duration(1);
  }
  return std::min({next_repeat_time_, unsent_.is_empty() ? TimePoint::max() : next_send_time_,
                   due_recovery_count_ == 0 ? TimePoint::max() : next_recovery_time_});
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
  if (!unanswered_.is_empty()) {
    agent_.send_report(unanswered_);
  }
}

void ProgressReporter::report_recoveries(TimePoint now) {
  const ClusterState& state = agent_.get_state();
  PartitionReport report;
  const std::size_t batch_size = std::min(due_recovery_count_, kMaxRecoveriesPerReport);
  due_recovery_count_ -= batch_size;
  next_recovery_time_ = now + kRecoveryReportInterval;
  for (std::size_t index = 0; index < batch_size; ++index) {
    PartitionReport::Recovery recovery = std::move(recoveries_.front());
    recoveries_.pop_front();
    const Partition* partition = store_.find_partition(recovery.partition);
    if (partition == nullptr || partition->get_term() != recovery.term ||
        partition->is_complete()) {
      continue;
    }
    recovery.sources = find_merge_sources(*partition, state.get_assignment(recovery.partition));
    if (std::ranges::all_of(recovery.sources, [&](const Copy& source) {
          return state.is_confirmed_dead(source.holder);
        })) {
      report.recoveries.push_back(recovery);
    }
    recoveries_.push_back(std::move(recovery));
  }
  if (!report.is_empty()) {
    agent_.send_report(report);
  }
}

}  // namespace flowring
