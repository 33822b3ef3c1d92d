#pragma once

#include <deque>
#include <vector>

#include "service/migration/network_copy_pacer.h"
#include "service/replication/replicator.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// The old owner's side of rule 8: once its writes are acknowledged, it sends the new owner the
/// records that packets have changed locally, then the release, and becomes a replica.
class PartitionReleaser final : public BackgroundTask {
 public:
  PartitionReleaser(const ClusterState& state, PartitionStore& store, PeerTable& peers,
                    const Replicator& replicator, const TrackerRules& rules,
                    std::uint32_t entry_scale)
      : state_(state),
        store_(store),
        peers_(peers),
        replicator_(replicator),
        rules_(rules),
        entry_scale_(entry_scale) {}

  /// Call when a partition enters PartitionRole::kReleasing.
  void add_partition(PartitionId id, RingVersion term) {
    unacknowledged_releases_.push_back({id, term});
  }

  /// Call in each duty cycle. Starts the releases whose writes have been acknowledged.
  void poll_acknowledgements(TimePoint now) {
    network_pacer_.advance_time(now);
    if (!unacknowledged_releases_.empty()) [[unlikely]] {
      start_releases();
    }
  }

  TaskDemand get_demand(TimePoint now) const override {
    return {started_releases_.empty() ? TimePoint::max() : now, &cpu_shares::kRelease};
  }
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

  /// Packets wait for a release, so the controller applies this pace, before it starts a transfer.
  Duration get_network_entry_interval() const { return network_pacer_.get_entry_interval(); }

 private:
  struct Release {
    PartitionId partition;
    RingVersion term;
    EntryCursor cursor{};
  };

  /// Returns nullptr if a repair has ended the transfer.
  Partition* find_releasing_partition(const Release& release) const;
  void start_releases();

  const ClusterState& state_;
  PartitionStore& store_;
  PeerTable& peers_;
  const Replicator& replicator_;
  const TrackerRules& rules_;
  /// See ServiceCardConfig.
  std::uint32_t entry_scale_;
  NetworkCopyPacer network_pacer_;
  std::vector<Release> unacknowledged_releases_;
  std::deque<Release> started_releases_;
};

}  // namespace flowring
