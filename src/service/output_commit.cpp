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
  while (peer < queues_.size() && !queues_[peer].empty() &&
         stream.is_acknowledged(queues_[peer].front().write_number)) {
    const WaitingVerdict waiting = queues_[peer].front();
    queues_[peer].pop_front();
    release_or_defer(waiting);
  }
}

void OutputCommit::handle_assignment_change(const ClusterState& state) {
  std::vector<WaitingVerdict> all_waiting;
  for (std::deque<WaitingVerdict>& queue : queues_) {
    all_waiting.insert(all_waiting.end(), queue.begin(), queue.end());
    queue.clear();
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
  for (const std::deque<WaitingVerdict>& queue : queues_) {
    count += queue.size();
  }
  return count;
}

}  // namespace flowring
