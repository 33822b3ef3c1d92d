#pragma once

#include <deque>

#include "service/migration/network_copy_pacer.h"
#include "service/partition/partition_store.h"
#include "service/scheduling/background_task.h"
#include "service/scheduling/queue_delay_monitor.h"

namespace flowring {

/// Asks for the entries that this card's incomplete copies lack: a replica asks the owner for a
/// backfill (rule 7), and an owner asks all its sources for their retired copies (rule 10).
///
/// The receiver sets the pace, because a joining card is filled by many owners at once.
class CopyRequester final : public BackgroundTask {
 public:
  CopyRequester(const MemberAgent& agent, const PartitionStore& store, PeerTable& peers,
                const QueueDelayMonitor& queue_delay, std::uint32_t entry_scale)
      : config_(agent.get_config()),
        state_(agent.get_state()),
        store_(store),
        peers_(peers),
        queue_delay_(queue_delay),
        entry_scale_(entry_scale) {}

  /// Call when an incomplete copy is created, enters a new term or gets new sources.
  void add_partition(const Partition& partition);
  /// Call when an incomplete copy becomes complete.
  void handle_complete_copy(const Partition& partition);

  /// Call after the assignments have changed.
  void update_spare_share();

  /// Advances the windows. Returns the latest time for the next call.
  TimePoint process_timeouts(TimePoint now) {
    return unrequested_count_ == 0 ? TimePoint::max() : advance_windows(now);
  }

  TaskDemand get_demand(TimePoint now) const override {
    if (unrequested_count_ == 0) [[likely]] {
      return {};
    }
    if (can_request(merges_, now)) {
      return {now, &cpu_shares::kMerge};
    }
    if (!can_request(backfills_, now)) {
      return {};
    }
    // A repair starts while the packets of the failover are still queued, so it is spread evenly.
    const bool is_repair = backfills_.unrequested.front().is_degraded;
    return {now, has_spare_time(backfills_, now) ? &spare_share_ : &cpu_shares::kCopy, now,
            is_repair ? repair_partition_count_ * estimate_entry_count(backfills_) : 0};
  }
  /// Requests one partition.
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

 private:
  struct PendingCopy {
    PartitionId partition;
    RingVersion term;
    RingVersion created_version;
    /// A merge that lowers it ends the request, and the next sources need a new one.
    RingVersion covers_from;
    /// The partition has only one complete copy.
    bool is_degraded;
    /// It is a planned backfill from this host. Between hosts, a wider window would fill the links.
    bool may_use_spare_time;
    TimePoint request_time;
  };

  static constexpr std::size_t kMinWindow = 4;
  static constexpr std::size_t kMaxWindow = 1024;

  struct RequestQueue {
    std::deque<PendingCopy> unrequested;
    std::deque<PendingCopy> requested;
    /// The limit on `requested`, from the size of the last partition received.
    std::size_t window = kMinWindow;
    /// A copy has completed since the last advance_window().
    bool has_progress = false;
    TimePoint progress_time{};
    /// Of the last partition received.
    std::uint32_t entry_count = 0;
    NetworkCopyPacer network_pacer;
  };

  RequestQueue& get_queue(const Partition& partition) {
    return partition.get_role() == PartitionRole::kOwner ? merges_ : backfills_;
  }
  TimePoint advance_windows(TimePoint now);
  void advance_window(RequestQueue& queue, TimePoint now);
  /// Returns true if the next request of `queue`, which has one, may use the time of the partitions
  /// that this card has yet to own.
  bool has_spare_time(const RequestQueue& queue, TimePoint now) const {
    return queue.unrequested.front().may_use_spare_time && !queue_delay_.has_long_queue(now);
  }
  bool can_request(const RequestQueue& queue, TimePoint now) const;
  std::uint32_t estimate_entry_count(const RequestQueue& queue) const;
  /// Returns nullptr if the copy no longer needs the request.
  const Partition* find_incomplete_partition(const PendingCopy& pending) const;
  void request_entries(const Partition& partition);

  const MemberConfig& config_;
  const ClusterState& state_;
  const PartitionStore& store_;
  PeerTable& peers_;
  const QueueDelayMonitor& queue_delay_;
  /// See ServiceCardConfig.
  std::uint32_t entry_scale_;
  /// These apply while has_spare_time().
  std::size_t spare_window_factor_ = 1;
  CpuShare spare_share_ = cpu_shares::kCopy;
  /// Of both queues.
  std::size_t unrequested_count_ = 0;
  /// The degraded partitions since `backfills_` last had none.
  std::uint64_t repair_partition_count_ = 0;
  /// A backfill waits for its owner's merge, so in one window the cards would block each other.
  RequestQueue merges_;
  RequestQueue backfills_;
};

}  // namespace flowring
