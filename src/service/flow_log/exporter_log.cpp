#include "service/flow_log/exporter_log.h"

namespace flowring {

ExporterLog::ExporterLog(ExporterId id, const PartitionStore& store)
    : id_(id), store_(store), has_owned_records_(get_log_index(store.get_partition_count())) {
  live_logs_.reset_size(has_owned_records_.size());
}

const PartitionLog* ExporterLog::find_log(FlowLogIndex index, RingVersion copy_version) const {
  if (const LiveLog* live = find_live_log(index);
      live != nullptr && live->copy_version == copy_version) {
    return &live->log;
  }
  const auto found = retired_logs_.find({index, copy_version});
  return found == retired_logs_.end() ? nullptr : &found->second;
}

void ExporterLog::handle_assignment_change(PartitionRange range) {
  const FlowLogIndex begin = get_log_index(range.begin);
  const FlowLogIndex end = get_log_index(range.end);
  for (FlowLogIndex index = begin; index < end; ++index) {
    LiveLog* live = find_live_log(index);
    if (live == nullptr) {
      continue;
    }
    count_log(index, *live, -1);
    const PartitionHeader* header = store_.find_header(get_log_partition(index));
    if (header != nullptr && header->created_version == live->copy_version) {
      live->is_owned = is_assigned_owner(header->role);
      count_log(index, *live, 1);
    } else {
      retired_logs_.try_emplace({index, live->copy_version}, std::move(live->log));
      live_logs_.erase_value(index);
    }
  }
  for (auto retired = retired_logs_.lower_bound({begin, 0});
       retired != retired_logs_.end() && retired->first.first < end;) {
    const auto [index, copy_version] = retired->first;
    const bool is_kept =
        store_.find_retired_copy(get_log_partition(index), copy_version) != nullptr;
    retired = is_kept ? std::next(retired) : retired_logs_.erase(retired);
  }
}

void ExporterLog::count_log(FlowLogIndex index, const LiveLog& live, std::int64_t factor) {
  Totals& totals = totals_[static_cast<std::size_t>(get_log_kind(index))];
  totals.byte_count += factor * std::ssize(live.log.get_records());
  if (live.is_owned) {
    totals.record_count += factor * live.log.get_record_count();
    totals.lost_count += factor * static_cast<std::int64_t>(live.log.get_lost_count());
    has_owned_records_[index] = factor > 0 && live.log.get_record_count() != 0;
  }
}

}  // namespace flowring
