#include "service/replication/output_commit.h"

#include <utility>

namespace flowring {

void OutputCommit::add_queues(PeerIndex last_peer) { queues_.resize(last_peer + 1); }

void OutputCommit::release_verdicts(PeerIndex peer) {
  if (peer >= queues_.size()) {
    return;
  }
  const OutboundStream& stream = peers_.get_peer(peer).stream;
  std::size_t released_count = 0;
  // A verdict that is deferred again joins the queue of another peer.
  for (const WaitingVerdict& waiting : queues_[peer].get_values()) {
    if (!stream.is_acknowledged(waiting.write_number)) {
      break;
    }
    ++released_count;
    prefetch_line_at<kPrefetchDistance>(&waiting);
    if (waiting.has_second_replica) [[unlikely]] {
      release_or_defer(waiting);
    } else {
      replies_.add_deferred_reply(waiting.target, waiting.verdict);
    }
  }
  queues_[peer].pop_front(released_count);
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
  if (partition == nullptr || !defer_verdict(*partition, waiting.target, waiting.ring_version,
                                             waiting.write_number, waiting.verdict)) {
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
