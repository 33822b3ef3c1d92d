#include "service/migration/copy_requester.h"

#include <algorithm>
#include <cmath>

#include "service/partition/progress_reporter.h"

namespace flowring {
namespace {

/// The requested entries in flight. Writes queue behind them, for under a millisecond.
constexpr std::size_t kWindowEntryCount = 8192;
/// A card that owns no partition yet has so much wider a window, to copy from many busy cards at
/// once.
constexpr double kFirstWindowFactor = 10;

/// Returns the fraction of the partitions that the service card `node_id` owns when all are up.
double compute_fair_share(std::span<const Member> members, NodeId node_id) {
  double weight = 0;
  double total_weight = 0;
  for (const Member& member : members) {
    if (member.role == MemberRole::kServiceCard && member.state != MemberState::kDead) {
      weight += member.node_id == node_id ? member.weight : 0;
      total_weight += member.weight;
    }
  }
  return weight == 0 ? 0 : weight / total_weight;
}

}  // namespace

void CopyRequester::add_partition(const Partition& partition) {
  // A partition with one complete copy goes ahead of planned moves.
  const Assignment& assignment = state_.get_assignment(partition.get_id());
  const bool is_degraded = assignment.replicas.size() < 2;
  const Member* owner = state_.find_member(assignment.owner.holder);
  const bool is_local = owner != nullptr && owner->address.host == config_.address.host;
  RequestQueue& queue = get_queue(partition);
  if (queue.unrequested.empty()) {
    queue.window = kMinWindow;
  }
  if (is_degraded && &queue == &backfills_) {
    const bool is_repairing = !queue.unrequested.empty() && queue.unrequested.front().is_degraded;
    repair_partition_count_ = is_repairing ? repair_partition_count_ + 1 : 1;
  }
  ++unrequested_count_;
  queue.unrequested.insert(is_degraded ? queue.unrequested.begin() : queue.unrequested.end(),
                           {partition.get_id(),
                            partition.get_term(),
                            partition.get_copy().created_version,
                            partition.get_copy().covers_from,
                            is_degraded,
                            &queue == &backfills_ && !is_degraded && is_local,
                            {}});
}

void CopyRequester::handle_complete_copy(const Partition& partition) {
  RequestQueue& queue = get_queue(partition);
  queue.has_progress = true;
  queue.entry_count = partition.get_copy().get_entry_count();
  queue.window = std::clamp(kWindowEntryCount / entry_scale_ / (queue.entry_count + 1), kMinWindow,
                            kMaxWindow);
}

// A card has the time of the partitions that it has yet to own, even while packets queue elsewhere.
void CopyRequester::update_spare_share() {
  if (unrequested_count_ == 0) {
    return;
  }
  const double expected_count =
      store_.get_partition_count() * compute_fair_share(state_.get_members(), config_.node_id);
  const double owned_fraction =
      std::min(store_.get_owned_partition_count() / std::max(expected_count, 1.0), 1.0);
  const auto interpolate_percent = [&](int CpuShare::*percent) {
    return static_cast<int>(
        std::lerp(cpu_shares::kFirstCopy.*percent, cpu_shares::kCopy.*percent, owned_fraction));
  };
  spare_window_factor_ =
      static_cast<std::size_t>(std::ceil(std::lerp(kFirstWindowFactor, 1, owned_fraction)));
  spare_share_ = {interpolate_percent(&CpuShare::guaranteed_percent),
                  interpolate_percent(&CpuShare::limit_percent)};
}

TimePoint CopyRequester::advance_windows(TimePoint now) {
  advance_window(merges_, now);
  advance_window(backfills_, now);
  return now + std::chrono::milliseconds(1);
}

void CopyRequester::advance_window(RequestQueue& queue, TimePoint now) {
  if (std::exchange(queue.has_progress, false)) {
    queue.progress_time = now;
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
  queue.network_pacer.advance_time(now);
}

bool CopyRequester::can_request(const RequestQueue& queue, TimePoint now) const {
  if (queue.unrequested.empty()) {
    return false;
  }
  const std::size_t window = has_spare_time(queue, now)
                                 ? std::min(spare_window_factor_ * queue.window, kMaxWindow)
                                 : queue.window;
  return queue.requested.size() < window && queue.network_pacer.may_copy() &&
         store_.get_resident_headroom() >= kMinHeadroomForBackfill;
}

/// Without the mean, all requests before the first answer would be free of charge.
std::uint32_t CopyRequester::estimate_entry_count(const RequestQueue& queue) const {
  return std::max<std::uint32_t>(queue.entry_count,
                                 store_.get_table_context().get_entry_count() /
                                     std::max<std::size_t>(store_.get_live_copy_count(), 1));
}

StepWork CopyRequester::run_step(std::uint32_t /*entry_limit*/, TimePoint now) {
  RequestQueue& queue =
      backfills_.unrequested.empty() || can_request(merges_, now) ? merges_ : backfills_;
  const PendingCopy pending = queue.unrequested.front();
  queue.unrequested.pop_front();
  --unrequested_count_;
  const Partition* partition = find_incomplete_partition(pending);
  if (partition == nullptr) {
    return {};
  }
  request_entries(*partition);
  const std::uint32_t entry_count = estimate_entry_count(queue);
  if (partition->get_role() != PartitionRole::kOwner) {  // Packets wait for a merge.
    const Assignment& assignment = state_.get_assignment(partition->get_id());
    queue.network_pacer.record_copy(entry_count * entry_scale_,
                                    peers_.find_queueing_delay(assignment.owner.holder),
                                    /*is_repair=*/assignment.replicas.size() < 2);
  }
  queue.requested.emplace_back(pending).request_time = now;
  return {.requested_entry_count = entry_count};
}

const Partition* CopyRequester::find_incomplete_partition(const PendingCopy& pending) const {
  const Partition* partition = store_.find_partition(pending.partition);
  const bool is_current = partition != nullptr && partition->get_term() == pending.term &&
                          partition->get_copy().created_version == pending.created_version &&
                          partition->get_copy().covers_from == pending.covers_from;
  return is_current && !partition->is_complete() ? partition : nullptr;
}

void CopyRequester::request_entries(const Partition& partition) {
  const Assignment& assignment = state_.get_assignment(partition.get_id());
  const auto send_request = [&](ItemType type, const Copy& source) {
    if (!state_.is_confirmed_dead(source.holder)) {
      ServicePeer& peer = peers_.find_or_add_peer(source.holder);
      peers_.send_item(
          peer, make_item_header(type, partition.get_id(), partition.get_term(),
                                 partition.get_copy().created_version, source.created_version));
      if (type == ItemType::kMergeRequest) {
        peer.record_merge_item();
      }
    }
  };
  if (partition.get_role() != PartitionRole::kOwner) {
    send_request(ItemType::kBackfillRequest, assignment.owner);
    return;
  }
  for (const Copy& source : find_merge_sources(partition, assignment)) {
    send_request(ItemType::kMergeRequest, source);
  }
}

}  // namespace flowring
