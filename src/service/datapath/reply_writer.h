#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/cluster_state.h"
#include "cluster/reports.h"
#include "wire/request_messages.h"

namespace flowring {

/// Identifies one attempt of a request at its interface card.
struct ReplyTarget {
  NodeId interface_card = kNoNode;
  std::uint32_t batch_id = 0;
  std::uint16_t index = 0;
  /// See is_counted_packet().
  bool is_counted = false;
};

/// Sends replies to the interface cards, in order, and counts the verdicts.
class ReplyWriter {
 public:
  ReplyWriter(MessageSink& sink, const ClusterState& state) : sink_(sink), state_(state) {}

  void count_verdict(Verdict verdict, std::uint64_t count = 1) {
    verdict_counts_[static_cast<std::size_t>(verdict)] += count;
  }

  /// Answers one kRequests message. The caller counts these verdicts. Queued replies to earlier
  /// batches share the message.
  void send_replies(NodeId interface_card, std::uint32_t batch_id,
                    std::span<const Verdict> verdicts, TimePoint now);

  /// Counts and queues the verdict of a request that send_replies() deferred.
  void add_deferred_reply(const ReplyTarget& target, Verdict verdict);

  /// Returns false if a link had no room.
  bool flush_output(TimePoint now);

  void remove_dead_members();
  void fill_statistics(CardStatistics& statistics) const;

 private:
  struct Output {
    NodeId interface_card = kNoNode;
    std::vector<DeferredReply> deferred_replies;
    /// Messages for which the link had no room. The interface card's window bounds them.
    std::deque<std::vector<std::byte>> backlog;
    /// It is in `pending_outputs_`.
    bool is_pending = false;

    bool is_empty() const { return deferred_replies.empty() && backlog.empty(); }
  };

  /// Returns the output of `interface_card`, queued for the next flush_output().
  Output& prepare_output(NodeId interface_card);
  bool flush_interface_card(Output& output, TimePoint now);
  RepliesHeader make_header(MessageType type, std::uint32_t batch_id, std::size_t count,
                            std::size_t deferred_count, TimePoint now) const;

  MessageSink& sink_;
  const ClusterState& state_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<Output>> outputs_;
  /// Includes all outputs that are not empty.
  std::vector<Output*> pending_outputs_;
  std::array<std::uint64_t, 256> verdict_counts_{};
};

}  // namespace flowring
