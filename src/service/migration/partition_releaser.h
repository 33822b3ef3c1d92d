#pragma once

#include <vector>

#include "service/migration/network_copy_pacer.h"
#include "service/replication/replicator.h"

namespace flowring {

/// The old owner's side of rule 8: once its writes are acknowledged, it sends the new owner the
/// records that packets have changed locally, then the release, and becomes a replica.
class PartitionReleaser {
 public:
  PartitionReleaser(const ClusterState& state, PartitionStore& store, PeerTable& peers,
                    const Replicator& replicator)
      : state_(state), store_(store), peers_(peers), replicator_(replicator) {}

  /// Call when a partition enters PartitionRole::kReleasing.
  void add_partition(PartitionId id) { releasing_partitions_.push_back(id); }

  /// Releases a bounded number of partitions. Returns true if more can be released now.
  bool release_partitions(TimePoint now);

  /// Packets wait for a release, so the controller applies this pace, before it starts a transfer.
  Duration get_network_entry_interval() const { return network_pacer_.get_entry_interval(); }

 private:
  void release_partition(Partition& partition, TimePoint now);

  const ClusterState& state_;
  PartitionStore& store_;
  PeerTable& peers_;
  const Replicator& replicator_;
  NetworkCopyPacer network_pacer_;
  std::vector<PartitionId> releasing_partitions_;
};

}  // namespace flowring
