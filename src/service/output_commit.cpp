#include "service/output_commit.h"

#include <utility>

namespace flowring {

bool OutputCommit::defer_verdict(const Partition& partition, const WaitingVerdict& waiting) {
  const PeerIndex peer = replicator_.find_lagging_peer(partition, waiting.write_number);
  if (peer == kNoPeer) {
    return false;
  }
  if (peer >= queues_.size()) {
    queues_.resize(peer + 1);
  }
  queues_[peer].push_back(waiting);
  return true;
}

void OutputCommit::release_verdicts(PeerIndex peer) {
  const OutboundStream& stream = peers_.get_peer(peer).stream;
  while (peer < queues_.size() && !queues_[peer].is_empty() &&
         stream.is_acknowledged(queues_[peer].get_values().front().write_number)) {
    const WaitingVerdict waiting = queues_[peer].get_values().front();
    queues_[peer].pop_front(1);
    release_or_defer(waiting);
  }
}

void OutputCommit::handle_assignment_change(const ClusterState& state) {
  std::vector<WaitingVerdict> all_waiting;
  for (Fifo<WaitingVerdict>& queue : queues_) {
    all_waiting.insert(all_waiting.end(), queue.get_values().begin(), queue.get_values().end());
    queue.pop_front(queue.get_size());
  }
  for (const WaitingVerdict& waiting : all_waiting) {
    if (waiting.ring_version < state.get_assignment(waiting.partition).repair_version) {
      replies_.add_deferred_reply(waiting.target, kRedirectAppliedReply);
    } else {
      release_or_defer(waiting);
    }
  }
}

void OutputCommit::release_or_defer(const WaitingVerdict& waiting) {
  // Without a repair, an owner loses its copy only after all its writes are acknowledged (rule 8).
  const Partition* partition = store_.find_partition(waiting.partition);
  if (partition == nullptr || !defer_verdict(*partition, waiting)) {
    replies_.add_deferred_reply(waiting.target, waiting.verdict);
  }
}

std::size_t OutputCommit::count_waiting_verdicts() const {
  std::size_t count = 0;
  for (const Fifo<WaitingVerdict>& queue : queues_) {
    count += queue.get_size();
  }
  return count;
}

}  // namespace flowring
