#include "service/flow_log/interim_reporter.h"

#include "conntrack/connection_phase.h"
#include "service/inspection/remaining_time.h"

namespace flowring {
namespace {

/// An idle card wakes this often, and then handles all partitions that are due.
constexpr std::chrono::milliseconds kStepInterval(50);
constexpr Duration kBlockedRetryInterval = std::chrono::milliseconds(1);
constexpr std::uint32_t kMaxStepPartitionCount = 256;

}  // namespace

StepWork InterimReporter::run_step(std::uint32_t entry_limit, TimePoint now) {
  const Settings& settings = state_.get_settings();
  const std::uint32_t partition_count = store_.get_partition_count();
  const std::chrono::milliseconds unix_time(flow_log_.get_unix_time_ms(now));
  const auto count_turns = [&](std::chrono::milliseconds time) {
    return time * partition_count /
           std::chrono::ceil<std::chrono::milliseconds>(settings.flow_log_interim);
  };
  // All cards step at the same times, so a move rarely comes between their turns for a partition.
  const std::int64_t due_turn_count = count_turns(unix_time - unix_time % kStepInterval);
  const std::int64_t max_lag = partition_count + count_turns(kStepInterval);
  if (turn_number_ > due_turn_count || turn_number_ < due_turn_count - max_lag) {
    // The first pass starts, the clock or the interval has changed, or the card is a pass behind.
    turn_number_ = due_turn_count;
    cursor_ = {};
  }
  next_step_time_ = now;
  std::uint32_t entry_count = 0;
  for (std::uint32_t count = 0; count < kMaxStepPartitionCount; ++count) {
    if (turn_number_ == due_turn_count) {
      next_step_time_ = now + kStepInterval - unix_time % kStepInterval;
      break;
    }
    Partition* partition = store_.find_partition(turn_number_ % partition_count);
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
    ++turn_number_;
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
