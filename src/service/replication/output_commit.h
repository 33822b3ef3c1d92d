#pragma once

#include <cstdint>
#include <vector>

#include "base/fifo.h"
#include "service/datapath/reply_writer.h"
#include "service/replication/replicator.h"

namespace flowring {

struct WaitingVerdict {
  ReplyTarget target;
  WriteNumber write_number = 0;
  /// The ring version of the request. A later repair of the partition redirects it.
  RingVersion ring_version = 0;
  std::uint16_t partition = 0;
  Verdict verdict{};
  /// Set by OutputCommit: a second remote copy must acknowledge the write too.
  bool has_second_replica = false;
};

/// Rule 5: keeps each verdict that depends on a dirty entry until every remote copy has
/// acknowledged the write. No timeout releases one.
class OutputCommit {
 public:
  OutputCommit(const PartitionStore& store, const PeerTable& peers, const Replicator& replicator,
               ReplyWriter& replies)
      : store_(store), peers_(peers), replicator_(replicator), replies_(replies) {}

  /// Returns false, and keeps nothing, if the write is already acknowledged.
  bool defer_verdict(const Partition& partition, WaitingVerdict waiting) {
    const PeerIndex peer = replicator_.find_lagging_peer(partition, waiting.write_number);
    if (peer == kNoPeer) {
      return false;
    }
    if (peer >= queues_.size()) [[unlikely]] {
      queues_.resize(peer + 1);
    }
    waiting.has_second_replica = partition.get_remote_copies().size() > 1;
    queues_[peer].push_back(waiting);
    return true;
  }

  /// Starts loading the verdicts that await `peer`.
  void prefetch_verdicts(PeerIndex peer) {
    if (peer < queues_.size()) {
      prefetch_line(queues_[peer].get_values().data());
    }
  }

  /// Call after `peer` acknowledges items.
  void release_verdicts(PeerIndex peer);

  /// Call after the store reflects changed assignments.
  void handle_assignment_change(const ClusterState& state);

  std::size_t count_waiting_verdicts() const;

 private:
  void release_or_defer(const WaitingVerdict& waiting);

  const PartitionStore& store_;
  const PeerTable& peers_;
  const Replicator& replicator_;
  ReplyWriter& replies_;
  /// By the PeerIndex whose acknowledgement each verdict awaits next.
  std::vector<Fifo<WaitingVerdict>> queues_;
};

}  // namespace flowring
