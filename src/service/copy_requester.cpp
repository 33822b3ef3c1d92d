#include "service/copy_requester.h"

#include <algorithm>

#include "service/progress_reporter.h"

namespace flowring {

void CopyRequester::add_partition(const Partition& partition) {
  // A partition with one complete copy goes ahead of planned moves.
  const bool is_degraded = state_.get_assignment(partition.id).replicas.size() < 2;
  unrequested_.insert(is_degraded ? unrequested_.begin() : unrequested_.end(),
                      {partition.id, partition.term, partition.copy.created_version, {}});
}

void CopyRequester::handle_complete_copy(const Partition& partition) {
  // Writes queue behind the entries in flight, which take about a millisecond to insert.
  constexpr std::size_t kMaxEntriesInFlight = 32768;
  window_ = std::clamp(kMaxEntriesInFlight / (partition.copy.get_entry_count() + 1), kMinWindow,
                       kMaxWindow);
}

TimePoint CopyRequester::send_requests(TimePoint now) {
  if (unrequested_.empty()) {
    window_ = kMinWindow;
    return TimePoint::max();
  }
  for (; !requested_.empty(); requested_.pop_front()) {
    if (find_incomplete_partition(requested_.front()) != nullptr) {
      if (now - requested_.front().request_time < state_.get_settings().suspicion_timeout) {
        break;
      }
      // The request stays valid. A wider window passes over the other requests to a silent card.
      window_ = std::min(window_ + 2, kMaxWindow);
    }
  }
  for (; !unrequested_.empty() && requested_.size() < window_ &&
         store_.get_resident_headroom() >= kMinHeadroomForBackfill;
       unrequested_.pop_front()) {
    if (const Partition* partition = find_incomplete_partition(unrequested_.front())) {
      request_entries(*partition);
      requested_.emplace_back(unrequested_.front()).request_time = now;
    }
  }
  return now + std::chrono::milliseconds(1);
}

const Partition* CopyRequester::find_incomplete_partition(const PendingCopy& pending) const {
  const Partition* partition = store_.find_partition(pending.partition);
  const bool is_current = partition != nullptr && partition->term == pending.term &&
                          partition->copy.created_version == pending.created_version;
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
