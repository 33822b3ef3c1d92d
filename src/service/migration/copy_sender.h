#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

#include "service/flow_log/flow_log.h"
#include "service/partition/partition_store.h"
#include "service/partition/progress_reporter.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// Answers requests for a backfill (rule 7) or a retired copy (rule 10). The owner's writes share
/// the stream with a backfill and carry whole values, so they may come between its steps.
class CopySender final : public BackgroundTask {
 public:
  CopySender(const ClusterState& state, PartitionStore& store, PeerTable& peers,
             const TrackerRules& rules, ProgressReporter& reporter, FlowLog& flow_log,
             std::uint32_t entry_scale)
      : state_(state),
        store_(store),
        peers_(peers),
        rules_(rules),
        reporter_(reporter),
        flow_log_(flow_log),
        entry_scale_(entry_scale) {}

  /// `item` is a kBackfillRequest or a kMergeRequest. Merges and repairs go ahead of all planned
  /// backfills, including one that has started.
  void add_request(NodeId requester, const ItemHeader& item) {
    const bool is_merge = item.type == ItemType::kMergeRequest;
    const bool is_repair = state_.get_assignment(item.partition).replicas.size() < 2;
    enqueue_request({requester, item, is_merge || is_repair});
    has_merge_request_ |= is_merge;
  }

  /// Reports acknowledged backfills. Returns the latest time for the next call.
  TimePoint finish_backfills(TimePoint now) {
    return unacknowledged_backfills_.empty() ? TimePoint::max() : poll_acknowledgements(now);
  }

  TaskDemand get_demand(TimePoint now) const override {
    if (requests_.empty()) [[likely]] {
      return {blocked_requests_.empty() ? TimePoint::max() : next_retry_time_, &cpu_shares::kCopy};
    }
    return has_merge_request_ ? TaskDemand{now, &cpu_shares::kMerge}
                              : TaskDemand{network_ready_time_, &cpu_shares::kCopy};
  }
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

  std::uint64_t get_copied_record_count() const { return copied_record_count_; }

 private:
  struct CopyRequest {
    NodeId requester;
    ItemHeader item;
    /// A merge, or the backfill of a partition with one complete copy.
    bool is_urgent;
    EntryCursor cursor{};
    /// The logs precede the entries.
    FlowLogCursor log_cursor{};
    bool has_started = false;
    TimePoint start_time{};
    /// The number of the end marker, once the backfill is in the stream.
    WriteNumber end_number = 0;
  };

  void enqueue_request(const CopyRequest& request) {
    const auto first_planned = std::ranges::partition_point(requests_, &CopyRequest::is_urgent);
    requests_.insert(request.is_urgent ? first_planned : requests_.end(), request);
  }
  TimePoint poll_acknowledgements(TimePoint now);
  /// Returns the copy that `request` asks for, or nullptr if the request is obsolete.
  const PartitionCopy* find_requested_copy(const CopyRequest& request) const;
  std::uint32_t send_backfill(CopyRequest& request, std::uint32_t entry_limit, TimePoint now);
  std::uint32_t send_retired_copy(CopyRequest& request, const PartitionCopy& copy,
                                  std::uint32_t entry_limit, TimePoint now);
  template <typename ValueGetter>
  std::uint32_t send_entries(CopyRequest& request, const PartitionCopy& copy, ItemType type,
                             std::uint32_t entry_limit, TimePoint now, ValueGetter&& get_value);
  std::uint32_t send_results(ServicePeer& peer, const ResultChain& chain, ItemHeader header,
                             TimePoint now);
  bool finish_backfill(const CopyRequest& request);

  const ClusterState& state_;
  PartitionStore& store_;
  PeerTable& peers_;
  const TrackerRules& rules_;
  ProgressReporter& reporter_;
  FlowLog& flow_log_;
  /// See ServiceCardConfig.
  std::uint32_t entry_scale_;
  /// The urgent requests come first.
  std::deque<CopyRequest> requests_;
  /// Requests that wait for a fence to end or for the owner to become complete.
  std::vector<CopyRequest> blocked_requests_;
  /// Until no request is left. Packets wait for a merge, so it is never slowed down for their sake.
  bool has_merge_request_ = false;
  /// The receivers set the pace, but many of them together can still overrun this host's link.
  TimePoint network_ready_time_ = TimePoint::min();
  TimePoint next_retry_time_ = TimePoint::min();
  std::vector<CopyRequest> unacknowledged_backfills_;
  TimePoint next_finish_time_ = TimePoint::min();
  std::uint64_t copied_record_count_ = 0;
};

}  // namespace flowring
