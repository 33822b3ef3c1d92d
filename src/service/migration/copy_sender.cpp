#include "service/migration/copy_sender.h"

#include <algorithm>

#include "service/migration/network_copy_pacer.h"
#include "service/replication/replicator.h"

namespace flowring {

TimePoint CopySender::finish_backfills(TimePoint now) {
  constexpr Duration kCheckInterval = std::chrono::microseconds(500);
  if (unacknowledged_backfills_.empty()) {
    return TimePoint::max();
  }
  if (now < next_finish_time_) {
    return next_finish_time_;
  }
  next_finish_time_ = now + kCheckInterval;
  std::erase_if(unacknowledged_backfills_,
                [&](const CopyRequest& request) { return finish_backfill(request); });
  return TimePoint::max();  // An acknowledgement starts a duty cycle.
}

TimePoint CopySender::answer_requests(bool are_packets_delayed, TimePoint now) {
  constexpr std::int64_t kEntriesPerStep = 2048;
  constexpr std::int64_t kEntriesPerRequest = 8;

  if (!blocked_requests_.empty() && requests_.empty() && now >= next_retry_time_) {
    requests_.assign(blocked_requests_.begin(), blocked_requests_.end());
    blocked_requests_.clear();
    next_retry_time_ = now + state_.get_settings().lease_duration / 4;
  }

  if (!requests_.empty()) {
    pacer_.advance_time(are_packets_delayed && !has_merge_request_, now);
  }
  for (std::int64_t budget = kEntriesPerStep;
       budget > 0 && !requests_.empty() && pacer_.may_copy() && is_network_ready(now);
       budget -= kEntriesPerRequest, requests_.pop_front()) {
    const CopyRequest& request = requests_.front();
    const PartitionCopy* copy = find_requested_copy(request);
    if (copy == nullptr) {
      continue;
    }
    const bool is_backfill = request.item.type == ItemType::kBackfillRequest;
    if (store_.is_fenced(request.item.partition) || (is_backfill && !copy->is_complete())) {
      blocked_requests_.push_back(request);
      continue;
    }
    budget -= copy->get_entry_count();
    pacer_.record_copy(copy->get_entry_count());
    if (is_backfill) {
      network_ready_time_ =
          now + compute_congestion_pause(copy->get_entry_count(),
                                         peers_.find_queueing_delay(request.requester));
      send_backfill(request, now);
    } else {
      send_retired_copy(request, *copy, now);
    }
  }
  if (!requests_.empty()) {
    if (!is_network_ready(now)) {
      return network_ready_time_;
    }
    return pacer_.may_copy() ? now : pacer_.get_next_copy_time();
  }
  has_merge_request_ &= !blocked_requests_.empty();
  return blocked_requests_.empty() ? TimePoint::max() : next_retry_time_;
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
      partition != nullptr && partition->role == PartitionRole::kOwner &&
      std::count(assignment.replicas.begin(), assignment.replicas.end(), requesting_copy) != 0;
  return is_needed ? &partition->copy : nullptr;
}

void CopySender::send_backfill(CopyRequest request, TimePoint now) {
  Partition& partition = *store_.find_partition(request.item.partition);
  ServicePeer& peer = peers_.find_or_add_peer(request.requester);
  send_entries(request, partition.copy, ItemType::kWrite, now,
               [&](const RecordValue& value) { return partition.get_current_value(value, now); });
  request.end_number =
      peers_.send_item(peer, make_item_header(ItemType::kBackfillEnd, partition.id, partition.term,
                                              request.item.copy_version));
  partition.find_remote_copy(peer.index)->synchronized_at = now;
  if (partition.is_repairing) {
    partition.is_backfill_sent = true;
    partition.last_write_number = request.end_number;
  }
  copied_record_count_ += partition.copy.counts.live_count;
  unacknowledged_backfills_.push_back(request);
}

void CopySender::send_retired_copy(const CopyRequest& request, const PartitionCopy& copy,
                                   TimePoint now) {
  const ItemHeader& item = request.item;
  // The last reachable card answered packets without the writes that clear kExactAgeFlag.
  const bool is_rolled_back = state_.get_assignment(item.partition).is_rolled_back;
  send_entries(request, copy, ItemType::kMergeEntry, now, [&](RecordValue value) {
    if (is_rolled_back || !value.has_exact_age()) {
      value.assume_lost_packets(to_tick_ms(now));
    }
    return value;
  });
  peers_.send_item(peers_.find_or_add_peer(request.requester),
                   make_item_header(ItemType::kMergeEnd, item.partition, copy.covers_from,
                                    item.copy_version, copy.created_version));
}

template <typename ValueGetter>
void CopySender::send_entries(const CopyRequest& request, const PartitionCopy& copy, ItemType type,
                              TimePoint now, ValueGetter&& get_value) {
  if (copy.get_entry_count() == 0) {
    return;
  }
  ServicePeer& peer = peers_.find_or_add_peer(request.requester);
  const auto make_header = [&item = request.item](ItemType item_type, std::uint32_t argument) {
    return make_item_header(item_type, item.partition, item.term, item.copy_version, argument);
  };
  peers_.send_item(peer, make_header(ItemType::kReserveIpv4, copy.tables[0].get_entry_count()));
  peers_.send_item(peer, make_header(ItemType::kReserveIpv6, copy.tables[1].get_entry_count()));
  const ItemHeader header = make_header(type, 0);
  const auto send_slot = [&](const RecordTable& table, const Slot& slot) {
    send_entry(peers_, peer, header, table, slot, get_value(slot.value), true, now);
  };
  copy.visit_entries(send_slot, /*reads_keys=*/true);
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
  partition.set_repairing(false);
  reporter_.report_complete_copy({partition.id, request.requester, request.item.copy_version});
  return true;
}

}  // namespace flowring
