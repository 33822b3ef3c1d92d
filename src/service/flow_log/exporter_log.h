#pragma once

#include <array>
#include <map>
#include <optional>

#include <boost/dynamic_bitset.hpp>

#include "cluster/flow_log_messages.h"
#include "service/flow_log/partition_log.h"
#include "service/partition/partition_store.h"

namespace flowring {

/// One exporter's logs on this card. A log lasts as long as its copy in the PartitionStore.
class ExporterLog {
 public:
  /// Of one FlowLogKind.
  struct Totals {
    /// Of all live copies.
    std::int64_t byte_count = 0;
    // Of the owned copies.
    std::int64_t record_count = 0;
    std::int64_t lost_count = 0;
  };

  struct LiveLog {
    PartitionLog log;
    RingVersion copy_version = 0;
    bool is_owned = false;
    /// The records up to this position precede the write `checkpoint_write_number`.
    std::uint64_t checkpoint_position = 0;
    WriteNumber checkpoint_write_number = 0;
  };

  ExporterLog(ExporterId id, const PartitionStore& store);

  ExporterId get_id() const { return id_; }
  const Totals& get_totals(FlowLogKind kind) const {
    return totals_[static_cast<std::size_t>(kind)];
  }

  /// Returns nullptr if the copy has had no record.
  LiveLog* find_live_log(FlowLogIndex index) const { return live_logs_.find_value(index); }
  /// As find_live_log(), for a live or a retired copy.
  const PartitionLog* find_log(FlowLogIndex index, RingVersion copy_version) const;
  /// Returns the first owned log from `index` that has records, or a number above all indexes.
  std::size_t find_next_owned_log(FlowLogIndex index) const {
    return index == 0 ? has_owned_records_.find_first() : has_owned_records_.find_next(index - 1);
  }

  /// Calls `update(PartitionLog&)` for the log of a live copy.
  template <typename Updater>
  void update_log(FlowLogIndex index, const Updater& update) {
    LiveLog* live = find_live_log(index);
    if (live == nullptr) {
      const PartitionHeader& header = store_.get_header(get_log_partition(index));
      live = &live_logs_.emplace_value(
          index, LiveLog{{}, header.created_version, is_assigned_owner(header.role)});
    }
    count_log(index, *live, -1);
    update(live->log);
    count_log(index, *live, 1);
  }

  /// Call after the PartitionStore has applied a change of the assignments of `range`.
  void handle_assignment_change(PartitionRange range);

  // For FlowLogServer::should_delay_deletions().
  std::optional<TimePoint> delay_start_time;
  TimePoint last_export_time = TimePoint::min();

  // For FlowLogStatistics.
  TimePoint last_loss_time = TimePoint::min();
  std::uint64_t exported_record_count = 0;
  std::uint64_t skipped_interim_record_count = 0;

 private:
  /// Adds `live` to the totals if `factor` is 1, or removes it if that is -1.
  void count_log(FlowLogIndex index, const LiveLog& live, std::int64_t factor);

  ExporterId id_;
  const PartitionStore& store_;
  SparseArray<LiveLog> live_logs_;
  std::map<std::pair<FlowLogIndex, RingVersion>, PartitionLog> retired_logs_;
  boost::dynamic_bitset<> has_owned_records_;
  std::array<Totals, kFlowLogKindCount> totals_;
};

}  // namespace flowring
