#pragma once

#include <array>
#include <functional>
#include <optional>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/fifo.h"
#include "interface/request_pool.h"
#include "wire/peer_clock.h"
#include "wire/request_messages.h"

namespace flowring {

/// The packets that are queued for one service card or await its reply (rule 11). Not thread-safe.
class ServiceLink {
 public:
  /// Which arriving packets a standing queue makes the interface card refuse.
  enum class Congestion : std::uint8_t { kNone, kRefuseOpening, kRefuseAll };

  /// What all links of a card share.
  struct Context {
    MessageSink& sink;
    RequestPool pool;
    RingVersion ring_version = 0;
    Duration max_hold{};
  };

  /// Receives a packet and whether its current attempt was sent. Returns true to take the packet.
  using PacketFilter = std::function<bool(PendingPacket, bool is_sent)>;

  explicit ServiceLink(NodeId node_id) : node_id_(node_id) {}

  NodeId get_node_id() const { return node_id_; }
  std::size_t get_pending_count() const { return pending_count_; }
  Congestion get_congestion() const { return congestion_; }

  void enqueue_packet(PendingPacket packet) {
    queues_[packet.is_ipv6() ? kIpv6Index : kIpv4Index].packets.push_back(packet);
    ++pending_count_;
  }

  /// Sends the queued packets. Returns false if some remain.
  bool send_requests(Context& context, TimePoint now);

  /// Stops sending until every batch is answered, then restores the arrival order of the queue.
  /// The batches that follow a late one are usually late too.
  void suspend_sending() { is_suspended_ = true; }

  /// Matches a kReplies message with the oldest batch, and calls `handle_reply(packet, verdict)`
  /// for each packet that it does not defer. That function must not modify this link.
  /// Returns false if the message does not match.
  template <typename Handler>
  bool apply_replies(const RepliesHeader& header, std::span<const Verdict> verdicts,
                     const Handler& handle_reply);

  /// Removes and returns the packet of `reply`, unless its attempt was cancelled.
  std::optional<PendingPacket> take_deferred_packet(const DeferredReply& reply) {
    const auto found = deferred_packets_.find(make_deferred_key(reply.batch_id, reply.index));
    if (found == deferred_packets_.end()) {
      return std::nullopt;
    }
    const PendingPacket packet = found->second;
    deferred_packets_.erase(found);
    --pending_count_;
    return packet;
  }

  /// Removes the packets that `filter` takes; replies to them are ignored from then on.
  void take_packets(const PacketFilter& filter);

  /// Forgets the unanswered batches after the transport lost them. Requires no pending packets.
  void discard_batches();

  void record_clock(std::int64_t clock_ns, TimePoint now) { clock_.record_reading(clock_ns, now); }
  void record_activity() { silent_tick_count_ = 0; }

  /// Handles a SilenceTimer tick. Returns whether the service card is overdue.
  bool process_tick(Context& context, TimePoint now);

 private:
  /// In the order of a kRequests message.
  static constexpr std::size_t kIpv6Index = 0;
  static constexpr std::size_t kIpv4Index = 1;
  using BatchCounts = std::array<std::uint16_t, 2>;

  /// The packets of one address family, of which the first `sent_count` await a kReplies.
  struct Queue {
    Fifo<PendingPacket> packets;
    std::size_t sent_count = 0;

    std::span<PendingPacket> get_unsent() { return packets.get_values().subspan(sent_count); }
  };

  static std::uint64_t make_deferred_key(std::uint32_t batch_id, std::size_t index) {
    return std::uint64_t{batch_id} << 16U | index;
  }

  bool has_unsent_packets() const;
  bool send_batch(Context& context, TimePoint now);
  void defer_packet(std::uint64_t key, PendingPacket packet);
  void update_congestion(Duration max_hold, TimePoint now);

  std::size_t pending_count_ = 0;
  Congestion congestion_ = Congestion::kNone;
  bool is_suspended_ = false;
  /// The sink refused a batch. The next attempt follows a reply or a tick.
  bool is_blocked_ = false;
  std::uint32_t silent_tick_count_ = 0;
  std::array<Queue, 2> queues_;
  Fifo<BatchCounts> batches_;
  std::uint32_t oldest_batch_id_ = 0;
  NodeId node_id_;
  PeerClock clock_;
  /// Since when the service card has been replying without the queue becoming empty.
  TimePoint backlog_start_time_ = TimePoint::max();
  boost::unordered_flat_map<std::uint64_t, PendingPacket> deferred_packets_;
};

template <typename Handler>
bool ServiceLink::apply_replies(const RepliesHeader& header, std::span<const Verdict> verdicts,
                                const Handler& handle_reply) {
  if (batches_.is_empty() || header.batch_id != oldest_batch_id_) {
    return false;
  }
  const BatchCounts counts = batches_.get_values().front();
  if (verdicts.size() != std::size_t{counts[0]} + counts[1]) {
    return false;
  }
  std::size_t reply_index = 0;
  std::size_t answered_count = verdicts.size();
  for (std::size_t family_index = 0; family_index < queues_.size(); ++family_index) {
    Queue& queue = queues_[family_index];
    for (const PendingPacket& packet : queue.packets.get_values().first(counts[family_index])) {
      const Verdict verdict = verdicts[reply_index];
      if (packet.is_cancelled()) [[unlikely]] {
        --answered_count;
      } else if (verdict == kDeferredReply) [[unlikely]] {
        --answered_count;
        defer_packet(make_deferred_key(oldest_batch_id_, reply_index), packet);
      } else {
        handle_reply(packet, verdict);
      }
      ++reply_index;
    }
    queue.packets.pop_front(counts[family_index]);
    queue.sent_count -= counts[family_index];
  }
  pending_count_ -= answered_count;
  batches_.pop_front(1);
  ++oldest_batch_id_;
  is_blocked_ = false;
  return true;
}

}  // namespace flowring
