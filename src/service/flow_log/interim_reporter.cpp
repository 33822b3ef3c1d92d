#include "service/flow_log/interim_reporter.h"

#include "conntrack/connection_phase.h"
#include "service/inspection/remaining_time.h"

namespace flowring {
namespace {

/// An idle card wakes this often, and then handles all partitions that are due.
constexpr Duration kStepInterval = std::chrono::milliseconds(50);
constexpr Duration kBlockedRetryInterval = std::chrono::milliseconds(1);
constexpr std::uint32_t kMaxStepPartitionCount = 256;

}  // namespace

StepWork InterimReporter::run_step(std::uint32_t entry_limit, TimePoint now) {
  const Settings& settings = state_.get_settings();
  const std::uint32_t partition_count = store_.get_partition_count();
  const Duration partition_interval = settings.flow_log_interim / partition_count;
  if (previous_due_time_ < now - settings.flow_log_interim - kStepInterval) {
    previous_due_time_ = now;  // The first pass starts, or the card is a whole pass behind.
  }
  next_step_time_ = now;
  std::uint32_t entry_count = 0;
  for (std::uint32_t count = 0; count < kMaxStepPartitionCount; ++count) {
    if (now < previous_due_time_ + partition_interval) {
      next_step_time_ = now + kStepInterval;
      break;
    }
    Partition* partition = store_.find_partition(partition_id_);
    if (partition != nullptr && is_assigned_owner(partition->get_role()) &&
        partition->get_record_counts().live_count != 0) {
      if (executor_.can_write_records(*partition, now)) {
        blocked_since_.reset();
        entry_count += report_connections(*partition, entry_limit - entry_count, now);
        if (!cursor_.is_at_end()) {
          break;
        }
      } else if (blocked_since_ = blocked_since_.value_or(now);
                 now - *blocked_since_ < settings.max_hold) {
        next_step_time_ = now + kBlockedRetryInterval;
        break;
      }
    }
    blocked_since_.reset();
    cursor_ = {};
    partition_id_ = (partition_id_ + 1) % partition_count;
    previous_due_time_ += partition_interval;
    if (entry_count >= entry_limit) {
      break;
    }
  }
  return {entry_count};
}

/// Returns the number of visited entries.
std::uint32_t InterimReporter::report_connections(Partition& partition, std::uint32_t entry_limit,
                                                  TimePoint now) {
  const auto report_slot = [&](const RecordTable& table, const Slot& slot) {
    if (!is_connection(slot.value.state) || get_phase(slot.value) == ConnectionPhase::kClosed) {
      return;
    }
    table.read_entry(slot, [&](const auto& entry) {
      if (find_remaining_s(partition, entry, rules_, now)) {
        for (const RemoteCopy& remote : partition.get_remote_copies()) {
          peers_.get_peer(remote.peer).backlog.record_background_item();
        }
        flow_log_.add_connection(partition, table, slot, summarize_record(entry, *rules_.timeouts),
                                 EndReason::kNone, now);
      }
    });
  };
  return partition.get_copy().visit_next_entries(cursor_, entry_limit, report_slot,
                                                 /*reads_keys=*/true);
}

}  // namespace flowring
