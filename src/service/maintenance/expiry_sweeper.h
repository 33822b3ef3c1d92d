#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "service/datapath/request_executor.h"
#include "service/maintenance/sweep_filter.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// Scans the owned tables from a cursor, and deletes the records that have expired.
/// It only reclaims memory: a packet that finds such a record treats it as absent.
/// It also replicates idle records, so that a failover neither prolongs them nor loses their
/// acknowledgement numbers.
///
/// A pass takes 1 s on a small card, and up to kMaxPassDuration on a large one, where memory
/// bandwidth counts. Expired records count towards a card's share, so while the sweep finds many,
/// it takes steps early. See journal/decisions/idle-timers.md.
class ExpirySweeper final : public BackgroundTask {
 public:
  /// A record is deleted up to this long after its timeout, if `max_hold` is at most half of it.
  static constexpr std::chrono::seconds kMaxPassDuration{10};

  ExpirySweeper(const ClusterState& state, PartitionStore& store, Replicator& replicator,
                RequestExecutor& executor, const TrackerRules& rules)
      : state_(state), store_(store), replicator_(replicator), executor_(executor), rules_(rules) {}

  TaskDemand get_demand(TimePoint now) const override {
    if (store_.get_table_context().get_slot_count() == 0) {
      return {};
    }
    const CpuShare* due_share =
        unfinished_visits_.empty() ? &cpu_shares::kExpiry : &cpu_shares::kMassExpiry;
    return {early_step_time_, now < next_step_time_ ? &cpu_shares::kEarlyExpiry : due_share,
            wake_up_time_};
  }
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

  std::uint64_t get_deleted_record_count() const { return deleted_record_count_; }

 private:
  /// What remains of a step.
  struct Budget {
    std::int64_t slot_count;
    std::int64_t write_count;

    bool is_exhausted() const { return slot_count <= 0 || write_count <= 0; }
  };

  /// The progress of the sweep in one table.
  struct Visit {
    /// Twice the partition, plus 1 for its IPv6 table.
    std::uint32_t table_index = 0;
    /// The first slot that it has not read, while the table has `slot_count` slots.
    std::uint32_t slot_index = 0;
    std::uint32_t slot_count = 0;
    /// It resumes here, because an erasure moves later entries back as far as the start of their
    /// run.
    std::uint32_t run_start_index = 0;
    /// It has left expired records, whose exact ages the replicas must acknowledge first.
    bool has_undeleted_records = false;
    /// The earlier visits of this pass that have left such records.
    std::uint32_t repeat_count = 0;
    /// In `unfinished_visits_`, it waits until the replicas have acknowledged this write.
    WriteNumber awaited_write_number = 0;
    /// Since when it has been waiting for a lease or for room in a stream.
    std::optional<TimePoint> blocked_since = std::nullopt;
  };

  void repeat_visits(Budget& budget, TimePoint now);
  bool continue_visit(Visit& visit, Budget& budget, TimePoint now);
  void sweep_without_replica(Partition& partition, const RecordTable& table, Budget& budget,
                             TimePoint now);
  void write_slot(Partition& partition, const RecordTable& table, Slot& slot,
                  const RecordValue& value, TimePoint now);
  void schedule_step(std::int64_t scanned_slot_count, TimePoint now);
  std::uint64_t find_candidates(const Partition& partition, const RecordTable& table,
                                std::size_t first_index, TimePoint now) const;
  bool sweep_table(Partition& partition, const RecordTable& table, Visit& visit, Budget& budget,
                   TimePoint now);
  std::optional<RecordValue> examine_slot(Partition& partition, const RecordTable& table,
                                          Slot& slot, Visit& visit, TimePoint now);

  const ClusterState& state_;
  PartitionStore& store_;
  Replicator& replicator_;
  RequestExecutor& executor_;
  const TrackerRules& rules_;

  Visit pass_visit_;
  /// The tables in which the pass has left expired records. They do not wait for the next one.
  std::deque<Visit> unfinished_visits_;
  /// Positive while the tables that were swept last held many expired records.
  std::int64_t expiry_excess_ = 0;
  /// When the pass requires the next step, and when it permits it.
  TimePoint next_step_time_ = TimePoint::min();
  TimePoint early_step_time_ = TimePoint::min();
  TimePoint wake_up_time_ = TimePoint::min();
  std::uint64_t deleted_record_count_ = 0;
  /// When `filter_` got its timeouts: the ring version, and whether the TimeoutHistory was empty.
  std::pair<RingVersion, bool> filter_inputs_;
  SweepFilter filter_;
};

}  // namespace flowring
