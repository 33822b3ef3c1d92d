#include "service/replication/output_commit.h"

#include <algorithm>
#include <utility>

namespace flowring {

void OutputCommit::add_queues(PeerIndex last_peer) { queues_.resize(last_peer + 1); }

bool OutputCommit::defer_verdict(const PartitionHeader& header, const ReplyTarget& target,
                                 RingVersion ring_version, WriteNumber write_number,
                                 Verdict verdict) {
  const PeerIndex peer = replicator_.find_lagging_peer(header, write_number);
  if (peer == kNoPeer) {
    return false;
  }
  add_verdict(peer, header, target, ring_version, write_number, verdict,
              header.sole_replica == kNoPeer);
  Queue& queue = queues_[peer];
  if (const std::span verdicts = queue.ordered.get_values();
      verdicts.size() > 1 && verdicts[verdicts.size() - 2].write_number > write_number) {
    queue.earlier.emplace(write_number, verdicts.back());
    queue.ordered.pop_back(1);
  }
  return true;
}

void OutputCommit::release_verdicts(PeerIndex peer) {
  if (peer >= queues_.size()) {
    return;
  }
  const OutboundStream& stream = peers_.get_peer(peer).stream;
  std::size_t released_count = 0;
  // A verdict that is deferred again joins the queue of another peer.
  for (const WaitingVerdict& waiting : queues_[peer].ordered.get_values()) {
    if (!queues_[peer].earlier.empty()) [[unlikely]] {
      release_earlier_verdicts(peer, waiting.write_number);
    }
    if (!stream.is_acknowledged(waiting.write_number)) {
      break;
    }
    ++released_count;
    prefetch_line_at<kPrefetchDistance>(&waiting);
    release_verdict(waiting);
  }
  queues_[peer].ordered.pop_front(released_count);
}

/// Releases those of Queue::earlier that are acknowledged and below `end_number`.
[[gnu::noinline]] void OutputCommit::release_earlier_verdicts(PeerIndex peer,
                                                              WriteNumber end_number) {
  const OutboundStream& stream = peers_.get_peer(peer).stream;
  while (!queues_[peer].earlier.empty()) {
    const auto first = queues_[peer].earlier.begin();
    if (first->first >= end_number || !stream.is_acknowledged(first->first)) {
      return;
    }
    release_verdict(queues_[peer].earlier.extract(first).mapped());
  }
}

inline void OutputCommit::release_verdict(const WaitingVerdict& waiting) {
  if (waiting.has_second_replica) [[unlikely]] {
    release_or_defer(waiting);
  } else {
    replies_.add_deferred_reply(waiting.target, waiting.verdict);
  }
}

void OutputCommit::handle_assignment_change(const ClusterState& state) {
  std::vector<WaitingVerdict> all_waiting;
  for (Queue& queue : queues_) {
    const std::span ordered = queue.ordered.get_values();
    all_waiting.insert(all_waiting.end(), ordered.begin(), ordered.end());
    queue.ordered.clear();
    for (const auto& [write_number, waiting] : std::exchange(queue.earlier, {})) {
      all_waiting.push_back(waiting);
    }
  }
  std::ranges::stable_sort(all_waiting, {}, &WaitingVerdict::write_number);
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
  const PartitionHeader* header = store_.find_header(waiting.partition);
  if (header == nullptr || !defer_verdict(*header, waiting.target, waiting.ring_version,
                                          waiting.write_number, waiting.verdict)) {
    replies_.add_deferred_reply(waiting.target, waiting.verdict);
  }
}

std::size_t OutputCommit::count_waiting_verdicts() const {
  std::size_t count = 0;
  for (const Queue& queue : queues_) {
    count += queue.ordered.get_size() + queue.earlier.size();
  }
  return count;
}

}  // namespace flowring
