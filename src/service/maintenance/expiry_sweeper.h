#pragma once

#include <cstdint>
#include <optional>

#include "service/datapath/request_executor.h"
#include "service/maintenance/sweep_pacer.h"

namespace flowring {

/// Scans the owned tables from a cursor, and deletes records that have expired. It only reclaims
/// memory: a packet that finds such a record treats it as absent.
/// It also replicates idle records, so that a failover neither prolongs them nor loses their
/// acknowledgement numbers.
class ExpirySweeper {
 public:
  ExpirySweeper(const ClusterState& state, PartitionStore& store, Replicator& replicator,
                RequestExecutor& executor)
      : state_(state), store_(store), replicator_(replicator), executor_(executor) {}

  /// Scans a number of slots that is small, or proportional to `request_count`, the requests of
  /// this duty cycle. Returns the latest time for the next call.
  TimePoint sweep_tables(std::size_t request_count, TimePoint now);

  std::uint64_t get_deleted_record_count() const { return deleted_record_count_; }

 private:
  double estimate_pass_slot_count() const;
  bool sweep_table(Partition& partition, const RecordTable& table, std::int64_t& slot_budget,
                   TimePoint now);
  std::optional<RecordValue> examine_slot(Partition& partition, const RecordTable& table,
                                          Slot& slot, TimePoint now);

  const ClusterState& state_;
  PartitionStore& store_;
  Replicator& replicator_;
  RequestExecutor& executor_;

  /// Twice the partition, plus 1 for its IPv6 table.
  std::uint32_t table_index_ = 0;
  std::uint32_t slot_index_ = 0;
  SweepPacer pacer_;
  /// When the scan rate permits the next step.
  TimePoint next_step_time_ = TimePoint::min();
  /// Since when the cursor has been waiting for a lease or for room in a stream.
  std::optional<TimePoint> blocked_since_;
  std::uint64_t deleted_record_count_ = 0;
};

}  // namespace flowring
