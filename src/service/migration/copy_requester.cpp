#include "service/migration/copy_requester.h"

#include <algorithm>

#include "service/partition/progress_reporter.h"

namespace flowring {

void CopyRequester::add_partition(const Partition& partition) {
  // A partition with one complete copy goes ahead of planned moves.
  const bool is_degraded = state_.get_assignment(partition.id).replicas.size() < 2;
  RequestQueue& queue = get_queue(partition);
  queue.unrequested.insert(is_degraded ? queue.unrequested.begin() : queue.unrequested.end(),
                           {partition.id,
                            partition.term,
                            partition.copy.created_version,
                            partition.copy.covers_from,
                            {}});
}

void CopyRequester::handle_complete_copy(const Partition& partition) {
  RequestQueue& queue = get_queue(partition);
  queue.has_progress = true;
  queue.entry_count = partition.copy.get_entry_count();
  const std::size_t min_window = queue.entry_budget == kMaxEntryBudget ? kMinWindow : 1;
  queue.window = std::clamp(queue.entry_budget / (queue.entry_count + 1), min_window, kMaxWindow);
}

TimePoint CopyRequester::send_requests(bool are_packets_delayed, TimePoint now) {
  return std::min(
      {send_requests(merges_, false, now), send_requests(backfills_, are_packets_delayed, now)});
}

TimePoint CopyRequester::send_requests(RequestQueue& queue, bool are_packets_delayed,
                                       TimePoint now) {
  if (queue.unrequested.empty()) {
    queue.window = kMinWindow;
    return TimePoint::max();
  }
  if (std::exchange(queue.has_progress, false) && !queue.requested.empty()) {
    queue.progress_time = now;
    const bool is_slow = now - queue.requested.front().request_time > kSlowCopyDuration;
    queue.entry_budget =
        std::clamp(queue.entry_budget * (is_slow ? 7 : 9) / 8, kMinEntryBudget, kMaxEntryBudget);
  }
  for (; !queue.requested.empty(); queue.requested.pop_front()) {
    if (find_incomplete_partition(queue.requested.front()) != nullptr) {
      if (now - std::max(queue.requested.front().request_time, queue.progress_time) <
          state_.get_settings().suspicion_timeout) {
        break;
      }
      // The request stays valid. A wider window passes over the other requests to a silent card.
      queue.window = std::min(queue.window + 2, kMaxWindow);
    }
  }
  // The long cycles of a busy card would keep writes waiting behind a full window.
  const std::size_t window =
      are_packets_delayed ? (queue.window + kMinWindow - 1) / kMinWindow : queue.window;
  queue.pacer.advance_time(are_packets_delayed, now);
  queue.network_pacer.advance_time(now);
  for (;
       !queue.unrequested.empty() && queue.requested.size() < window && queue.pacer.may_copy() &&
       queue.network_pacer.may_copy() && store_.get_resident_headroom() >= kMinHeadroomForBackfill;
       queue.unrequested.pop_front()) {
    if (const Partition* partition = find_incomplete_partition(queue.unrequested.front())) {
      request_entries(*partition);
      queue.pacer.record_copy(queue.entry_count);
      if (partition->role != PartitionRole::kOwner) {  // Packets wait for a merge.
        const Assignment& assignment = state_.get_assignment(partition->id);
        queue.network_pacer.record_copy(queue.entry_count,
                                        peers_.find_queueing_delay(assignment.owner.holder),
                                        /*is_repair=*/assignment.replicas.size() < 2);
      }
      queue.requested.emplace_back(queue.unrequested.front()).request_time = now;
    }
  }
  return now + std::chrono::milliseconds(1);
}

const Partition* CopyRequester::find_incomplete_partition(const PendingCopy& pending) const {
  const Partition* partition = store_.find_partition(pending.partition);
  const bool is_current = partition != nullptr && partition->term == pending.term &&
                          partition->copy.created_version == pending.created_version &&
                          partition->copy.covers_from == pending.covers_from;
  return is_current && !partition->copy.is_complete() ? partition : nullptr;
}

void CopyRequester::request_entries(const Partition& partition) {
  const Assignment& assignment = state_.get_assignment(partition.id);
  const auto send_request = [&](ItemType type, const Copy& source) {
    if (!state_.is_confirmed_dead(source.holder)) {
      peers_.send_item(peers_.find_or_add_peer(source.holder),
                       make_item_header(type, partition.id, partition.term,
                                        partition.copy.created_version, source.created_version));
    }
  };
  if (partition.role != PartitionRole::kOwner) {
    send_request(ItemType::kBackfillRequest, assignment.owner);
    return;
  }
  for (const Copy& source : find_merge_sources(partition, assignment)) {
    send_request(ItemType::kMergeRequest, source);
  }
}

}  // namespace flowring
