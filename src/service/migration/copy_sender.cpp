#include "service/migration/copy_sender.h"

#include "service/partition/record_expiry.h"

#include <algorithm>
#include <utility>

#include "service/migration/network_copy_pacer.h"
#include "service/replication/replicator.h"

namespace flowring {

TimePoint CopySender::poll_acknowledgements(TimePoint now) {
  constexpr Duration kCheckInterval = std::chrono::microseconds(500);
  if (now < next_finish_time_) {
    return next_finish_time_;
  }
  next_finish_time_ = now + kCheckInterval;
  std::erase_if(unacknowledged_backfills_,
                [&](const CopyRequest& request) { return finish_backfill(request); });
  return TimePoint::max();  // An acknowledgement starts a duty cycle.
}

StepWork CopySender::run_step(std::uint32_t entry_limit, TimePoint now) {
  if (requests_.empty() || (!blocked_requests_.empty() && now >= next_retry_time_)) {
    for (const CopyRequest& request : blocked_requests_) {
      enqueue_request(request);
    }
    blocked_requests_.clear();
    next_retry_time_ = now + state_.get_settings().lease_duration / 4;
  }
  CopyRequest& request = requests_.front();
  StepWork work;
  if (const PartitionCopy* copy = find_requested_copy(request)) {
    const bool is_backfill = request.item.type == ItemType::kBackfillRequest;
    if (store_.is_fenced(request.item.partition) || (is_backfill && !copy->is_complete())) {
      blocked_requests_.push_back(request);
    } else {
      work.visited_entry_count = is_backfill ? send_backfill(request, entry_limit, now)
                                             : send_retired_copy(request, *copy, entry_limit, now);
      if (!request.cursor.is_at_end()) {
        return work;
      }
    }
  }
  requests_.pop_front();
  has_merge_request_ &= !requests_.empty() || !blocked_requests_.empty();
  return work;
}

const PartitionCopy* CopySender::find_requested_copy(const CopyRequest& request) const {
  const ItemHeader& item = request.item;
  const Assignment& assignment = state_.get_assignment(item.partition);
  if (assignment.term != item.term || state_.is_confirmed_dead(request.requester)) {
    return nullptr;
  }
  if (item.type == ItemType::kMergeRequest) {
    return store_.find_retired_copy(item.partition, item.argument);
  }
  const Partition* partition = store_.find_partition(item.partition);
  const Copy requesting_copy{request.requester, item.copy_version, false};
  const bool is_needed =
      partition != nullptr && partition->get_role() == PartitionRole::kOwner &&
      std::count(assignment.replicas.begin(), assignment.replicas.end(), requesting_copy) != 0;
  return is_needed ? &partition->get_copy() : nullptr;
}

std::uint32_t CopySender::send_backfill(CopyRequest& request, std::uint32_t entry_limit,
                                        TimePoint now) {
  Partition& partition = *store_.find_partition(request.item.partition);
  const auto get_value = [&](const RecordTable& table, const Slot& slot) {
    const RecordValue value = partition.get_current_value(slot.value, now);
    if (rules_.timeout_history->is_empty()) [[likely]] {
      return value;
    }
    // The new copy lacks the history.
    return table.read_entry(slot, [&](const auto& entry) {
      return apply_timeout_history(partition, entry.key, value, rules_, now);
    });
  };
  const std::uint32_t entry_count =
      send_entries(request, partition.get_copy(), ItemType::kWrite, entry_limit, now, get_value);
  if (!request.cursor.is_at_end()) {
    return entry_count;
  }
  ServicePeer& peer = peers_.find_or_add_peer(request.requester);
  request.end_number =
      peers_.send_item(peer, make_item_header(ItemType::kBackfillEnd, partition.get_id(),
                                              partition.get_term(), request.item.copy_version));
  partition.record_sent_backfill(peer.index, request.start_time, request.end_number);
  copied_record_count_ += partition.get_record_counts().live_count;
  unacknowledged_backfills_.push_back(request);
  network_ready_time_ =
      now + compute_congestion_pause(partition.get_copy().get_entry_count() * entry_scale_,
                                     peers_.find_queueing_delay(request.requester));
  return entry_count;
}

std::uint32_t CopySender::send_retired_copy(CopyRequest& request, const PartitionCopy& copy,
                                            std::uint32_t entry_limit, TimePoint now) {
  const ItemHeader& item = request.item;
  // The last reachable card answered packets without the writes that clear kExactAgeFlag.
  const bool is_rolled_back = state_.get_assignment(item.partition).is_rolled_back;
  const auto get_value = [&](const RecordTable&, const Slot& slot) {
    RecordValue value = slot.value;
    if (is_rolled_back) {
      value.assume_lost_writes(to_tick_ms(now));
    } else if (!value.has_exact_age()) {
      value.assume_lost_packets(to_tick_ms(now));
    }
    // A merged entry is never steady (rule 10), and the generation may have been reused since.
    value.local_flags &= ~RecordValue::kSteadyFlag;
    value.policy_generation = 0;
    value.set_saved_state(slot.value.has_saved_state());  // The merge makes it dirty.
    return value;
  };
  const std::uint32_t entry_count =
      send_entries(request, copy, ItemType::kMergeEntry, entry_limit, now, get_value);
  if (request.cursor.is_at_end()) {
    peers_.send_item(peers_.find_or_add_peer(request.requester),
                     make_item_header(ItemType::kMergeEnd, item.partition, copy.covers_from,
                                      item.copy_version, copy.created_version));
  }
  peers_.find_or_add_peer(request.requester).record_merge_item();
  return entry_count;
}

template <typename ValueGetter>
std::uint32_t CopySender::send_entries(CopyRequest& request, const PartitionCopy& copy,
                                       ItemType type, std::uint32_t entry_limit, TimePoint now,
                                       ValueGetter&& get_value) {
  ServicePeer& peer = peers_.find_or_add_peer(request.requester);
  const auto make_header = [&item = request.item](ItemType item_type, std::uint32_t argument) {
    return make_item_header(item_type, item.partition, item.term, item.copy_version, argument);
  };
  std::uint32_t entry_count = 0;
  if (!std::exchange(request.has_started, true)) {
    request.start_time = now;
    peers_.send_item(peer,
                     make_header(copy.has_complete_order_history() ? ItemType::kOrderHistory
                                                                   : ItemType::kOrderDependentWrite,
                                 copy.order_history.get_age_ms(now)));
    if (type != ItemType::kMergeEntry) {
      entry_count =
          send_results(peer, store_.get_live_partition(request.item.partition).get_results(),
                       make_header(ItemType::kBackfillResults, 0), now);
    }
  }
  if (!request.log_cursor.is_at_end) {
    const ItemType log_type =
        type == ItemType::kMergeEntry ? ItemType::kMergeFlowLog : ItemType::kFlowLog;
    entry_count += flow_log_.send_logs(peer, make_header(log_type, 0), copy.created_version,
                                       request.log_cursor, entry_limit * sizeof(EntryItem)) /
                   sizeof(EntryItem);
    if (!request.log_cursor.is_at_end) {
      return entry_count;
    }
    if (copy.get_entry_count() != 0) {
      peers_.send_item(peer, make_header(ItemType::kReserveIpv4, copy.tables[0].get_entry_count()));
      peers_.send_item(peer, make_header(ItemType::kReserveIpv6, copy.tables[1].get_entry_count()));
    }
  }
  const ItemHeader header = make_header(type, 0);
  const auto send_slot = [&](const RecordTable& table, const Slot& slot) {
    send_entry(peers_, peer, header, table, slot, get_value(table, slot), rules_, true, now);
  };
  return entry_count +
         copy.visit_next_entries(request.cursor, entry_limit, send_slot, /*reads_keys=*/true);
}

/// Rule 18. Returns the number of entries that would have the same size.
std::uint32_t CopySender::send_results(ServicePeer& peer, const ResultChain& chain,
                                       ItemHeader header, TimePoint now) {
  constexpr std::size_t kMaxResultsPerItem = 64;
  const std::uint32_t now_ms = to_tick_ms(now);
  auto [results, gap_age_ms, is_whole_chain] = store_.get_result_log().read_results(
      chain, 0, state_.get_settings().max_hold / std::chrono::milliseconds(1), now_ms);
  for (LoggedResult& logged : results) {
    logged.time_ms = now_ms - logged.time_ms;
  }
  ItemHeader start = header;
  start.type = ItemType::kResultsStart;
  start.argument = std::min(gap_age_ms.value_or(UINT32_MAX),
                            chain.gap_end_ms ? now_ms - *chain.gap_end_ms : UINT32_MAX);
  peers_.send_item(peer, start);
  for (std::size_t index = 0; index < results.size(); index += header.argument) {
    header.argument = std::min(results.size() - index, kMaxResultsPerItem);
    const std::size_t size = header.argument * sizeof(LoggedResult);
    auto* item = ::new (peers_.allocate_item(peer, sizeof header + size)) ItemHeader(header);
    std::memcpy(static_cast<void*>(item + 1), &results[index], size);
  }
  return results.size() * sizeof(LoggedResult) / sizeof(EntryItem);
}

/// Returns false while the end marker is awaited.
bool CopySender::finish_backfill(const CopyRequest& request) {
  if (find_requested_copy(request) == nullptr) {
    return true;
  }
  if (!peers_.find_or_add_peer(request.requester).stream.is_acknowledged(request.end_number)) {
    return false;
  }
  Partition& partition = *store_.find_partition(request.item.partition);
  partition.finish_repair();
  reporter_.report_complete_copy(
      {partition.get_id(), request.requester, request.item.copy_version});
  return true;
}

}  // namespace flowring
