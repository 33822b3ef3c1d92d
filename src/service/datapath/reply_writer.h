#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/fifo.h"
#include "base/prefetch.h"
#include "cluster/cluster_state.h"
#include "cluster/reports.h"
#include "packet/packet_kind.h"
#include "wire/recent_refusals.h"
#include "wire/request_messages.h"

namespace flowring {

/// A handle for the replies to one interface card. It is stale once that card is confirmed dead.
struct ReplyLink {
  std::uint16_t index = 0;
  std::uint16_t generation = 0;

  bool operator==(const ReplyLink&) const = default;
};

/// Identifies one attempt of a request at its interface card.
struct ReplyTarget {
  ReplyLink link;
  std::uint32_t batch_id = 0;
  std::uint16_t index = 0;
  /// See is_counted_packet().
  bool is_counted = false;
};

/// Sends replies to the interface cards, in order, and counts the verdicts. It discards the replies
/// to a stale ReplyLink.
class ReplyWriter {
 public:
  ReplyWriter(MessageSink& sink, const ClusterState& state) : sink_(sink), state_(state) {}

  ReplyLink find_or_add_link(NodeId interface_card) {
    const auto found = links_.find(interface_card);
    return found != links_.end() ? found->second : add_link(interface_card);
  }

  void count_verdict(Verdict verdict, std::uint64_t count = 1) {
    verdict_counts_[static_cast<std::size_t>(verdict)] += count;
    refusals_.record_verdict(verdict);
  }
  /// count_verdict() updates it. So must a caller that runs further requests before that call.
  RecentRefusals& get_refusals() { return refusals_; }

  /// Answers one kRequests message. The caller counts these verdicts. Rule 17: queued replies to
  /// earlier batches precede them, and queued verdicts of this batch replace their deferrals in
  /// `verdicts`.
  void send_replies(ReplyLink link, std::uint32_t batch_id, std::span<Verdict> verdicts,
                    TimePoint now);

  /// Counts and queues the verdict of a request that send_replies() deferred.
  void add_deferred_reply(const ReplyTarget& target, Verdict verdict) {
    count_verdict(verdict, target.is_counted ? 1 : 0);
    if (Output* output = find_output(target.link)) [[likely]] {
      prefetch_line_at<64>(::new (output->deferred_replies.extend_back(1))
                               DeferredReply{target.batch_id, target.index, verdict});
      queue_output(*output);
    }
  }

  /// Returns false if a link had no room.
  bool flush_output(TimePoint now);

  void remove_dead_members();
  void fill_statistics(CardStatistics& statistics) const;

 private:
  struct Output {
    Fifo<DeferredReply> deferred_replies;
    ReplyLink link;
    /// It is in `pending_indexes_`.
    bool is_pending = false;
    bool has_backlog = false;
    /// kNoNode while the index is free.
    NodeId interface_card = kNoNode;
  };

  ReplyLink add_link(NodeId interface_card);
  Output* find_output(ReplyLink link) {
    Output& output = outputs_[link.index];
    return output.link.generation == link.generation ? &output : nullptr;
  }
  void queue_output(Output& output) {
    if (!output.is_pending) {
      output.is_pending = true;
      pending_indexes_.push_back(output.link.index);
    }
  }
  std::size_t order_deferred_replies(Output& output, std::uint32_t batch_id,
                                     std::span<Verdict> verdicts);
  void send_or_queue(Output& output, std::initializer_list<ByteSpan> parts);
  bool flush_backlog(Output& output);
  bool flush_deferred_replies(Output& output, TimePoint now);
  RepliesHeader make_header(MessageType type, std::uint32_t batch_id, std::size_t count,
                            std::size_t deferred_count, TimePoint now) const;

  MessageSink& sink_;
  const ClusterState& state_;
  boost::unordered_flat_map<NodeId, ReplyLink> links_;
  /// By ReplyLink::index.
  std::vector<Output> outputs_;
  /// Includes all outputs that have anything to send.
  Fifo<std::uint16_t> pending_indexes_;
  /// By interface card: messages for which the link had no room. The card's window bounds them.
  boost::unordered_flat_map<NodeId, std::deque<std::vector<std::byte>>> backlogs_;
  RecentRefusals refusals_;
  std::array<std::uint64_t, 256> verdict_counts_{};
};

}  // namespace flowring
