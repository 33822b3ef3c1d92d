#pragma once

#include <array>
#include <functional>
#include <optional>

#include "base/fifo.h"
#include "steering/deferred_packets.h"
#include "steering/link_backlog.h"
#include "steering/remainder_sender.h"
#include "steering/request_pool.h"
#include "steering/round_trip_estimator.h"
#include "wire/peer_clock.h"
#include "wire/peer_liveness.h"
#include "wire/request_messages.h"
#include "wire/session_fences.h"

namespace flowring {

/// The packets that are queued for one service card or await its reply (rule 11). Not thread-safe.
class alignas(64) ServiceLink {
 public:
  using Congestion = LinkBacklog::Congestion;

  /// What all links of a card share.
  struct Context {
    MessageSink& sink;
    RequestPool pool;
    RingVersion ring_version = 0;
    Duration max_hold{};
    SessionFences fences{};
    /// See RequestsHeader.
    std::uint8_t request_flags = 0;
    /// See PacketRouter::omit_time().
    Duration omitted_time{};
  };

  /// Receives a packet and whether its current attempt was sent. Returns true to take the packet.
  using PacketFilter = std::function<bool(PendingPacket, bool is_sent)>;

  explicit ServiceLink(NodeId node_id) : node_id_(node_id) {}

  NodeId get_node_id() const { return node_id_; }
  std::size_t get_pending_count() const {
    return packets_.get_size() - cancelled_count_ + deferred_packets_.get_count();
  }
  Congestion get_congestion() const { return congestion_; }
  /// Sends an empty batch unless a reply is outstanding. Returns true once it is answered.
  bool probe_card(Context& context, TimePoint now);
  /// Returns false if the congestion refuses an arriving packet.
  bool admit_packet(bool is_opening, bool is_within_share) {
    return congestion_ == Congestion::kNone ||
           ((congestion_ == Congestion::kRefuseOpening ||
             backlog_.has_room(get_unsent_count(), is_within_share)) &&
            backlog_.admit_packet(is_opening));
  }
  /// Returns the arrival time of the packet that the next kReplies message answers first.
  std::optional<TimePoint> get_first_arrival_time(const RequestPool& pool) {
    if (sent_count_ == 0 || packets_.get_values().front().is_cancelled()) {
      return std::nullopt;
    }
    return pool.get_arrival_time(packets_.get_values().front());
  }
  /// Returns that of the first packet which is not answered, deferred or cancelled.
  std::optional<TimePoint> find_unanswered_arrival_time(const RequestPool& pool);

  /// Queues a packet that is younger than all others.
  [[gnu::always_inline]] void enqueue_packet(PendingPacket packet) { packets_.push_back(packet); }

  bool has_free_slot() const { return packets_.has_spare_capacity(); }
  /// As enqueue_packet(), but the caller writes the packet before it enqueues in any other way.
  /// Requires has_free_slot().
  PendingPacket* take_free_slot() { return packets_.extend_back(1); }

  /// Queues a packet of any age.
  void enqueue_stored_packet(PendingPacket packet) {
    is_ordered_ = false;
    enqueue_packet(packet);
  }

  /// Counts the held partitions that await this link's replies.
  void add_hold() { ++hold_count_; }
  void remove_hold() { --hold_count_; }
  bool has_holds() const { return hold_count_ != 0; }

  bool has_unsent_keys() const { return remainders_.has_unsent_keys(); }

  /// Returns whether send_requests() would keep the queued packets until a reply or a later time.
  bool is_waiting(TimePoint now) const {
    // A service card that has yet to answer would not read another small batch any sooner.
    const bool is_paced = now < next_send_time_ && get_unsent_count() < kUnpacedPacketCount;
    return (is_suspended_ || is_paced) && !batch_sizes_.is_empty();
  }

  /// Starts loading the queues' elements that the next reply or the next batch uses.
  void prefetch_queues() const {
    prefetch_line(packets_.get_values().data());
    prefetch_line(packets_.get_values().data() + sent_count_);
    prefetch_line(batch_sizes_.get_values().data());
  }
  /// Starts loading the first unsent requests. A longer batch overlaps its misses by itself.
  void prefetch_requests(const RequestPool& pool) const {
    constexpr std::size_t kMaxCount = 6;
    for (const PendingPacket packet :
         packets_.get_values().subspan(sent_count_, std::min(get_unsent_count(), kMaxCount))) {
      prefetch_line(&pool.get_request(packet).sequence);
    }
  }

  /// Sends the queued packets and keys. Returns false if some remain.
  bool send_requests(Context& context, TimePoint now);

  /// Stops sending until every batch is answered, then restores the arrival order of the queue.
  /// The batches that follow a late one are usually late too.
  void suspend_sending() { is_suspended_ = true; }

  /// Notes that a packet which arrived at `arrival_time` got kLateReply.
  void record_late_packet(TimePoint arrival_time) {
    late_arrival_time_ = std::max(late_arrival_time_, arrival_time);
    suspend_sending();
  }
  /// Returns true if an unsent packet may be late, and an unanswered batch may have overtaken it.
  bool may_be_overtaken(TimePoint arrival_time) const {
    return arrival_time <= late_arrival_time_ && !batch_sizes_.is_empty();
  }
  /// If the batch with `verdicts` has overtaken late packets, returns their last arrival time.
  std::optional<TimePoint> take_overtaken_time(std::span<const Verdict> verdicts) {
    if (!is_suspended_ || late_arrival_time_ == TimePoint::min() || verdicts.empty() ||
        verdicts.front() == kLateReply) [[likely]] {
      return std::nullopt;
    }
    return std::exchange(late_arrival_time_, TimePoint::min());
  }

  /// Makes the batches after the redirected ones confirm the kFenceNotice with `fence_number`. The
  /// packets of its sessions must be taken before the next send_requests().
  void confirm_fence_notice(std::uint16_t fence_number) {
    next_fence_number_ = fence_number;
    suspend_sending();
  }

  /// Matches a kReplies message with the oldest batch, and calls `handle_reply(packet, verdict)`
  /// for each packet that it does not defer. That function must not modify this link.
  /// Unless has_holds(), most verdicts go directly to `pool` instead.
  /// Returns false if the message does not match.
  template <typename Handler>
  bool apply_replies(const RepliesHeader& header, std::span<const Verdict> verdicts,
                     RequestPool& pool, const Handler& handle_reply);

  /// Calls `handle_reply(packet, verdict)` for each of `replies` whose attempt is not cancelled.
  template <typename Handler>
  void apply_deferred_replies(std::span<const DeferredReply> replies, const Handler& handle_reply) {
    for (const DeferredReply& reply : replies) {
      const PendingPacket packet = deferred_packets_.take_packet(reply.batch_id + reply.index);
      if (!packet.is_cancelled()) [[likely]] {
        handle_reply(packet, reply.verdict);
      }
    }
    deferred_packets_.remove_answered_entries();
  }

  /// Removes the packets that `filter` takes; replies to them are ignored from then on.
  void take_packets(const PacketFilter& filter) { filter_packets(filter, get_unsent_count()); }
  /// As take_packets(), but it may skip the unsent packets after the first that arrived later than
  /// `max_arrival_time`. So its cost does not grow with a backlog.
  void take_old_packets(const RequestPool& pool, TimePoint max_arrival_time,
                        const PacketFilter& filter);

  /// Forgets the unanswered batches after the transport lost them. Requires no pending packets.
  void discard_batches();

  void record_timing(const RepliesHeader& header, const Context& context, TimePoint now) {
    const TimePoint process_time = now + context.omitted_time;
    if (clock_.has_reading(process_time) || admit_first_reading(context, process_time)) [[likely]] {
      clock_.record_reading(header.clock_ns, process_time);
    }
    if (header.header.type == MessageType::kReplies) {
      round_trip_.record_reply(header.batch_id, now);
    }
  }
  void record_activity() { liveness_.record_progress(); }
  const PeerLiveness& get_liveness() const { return liveness_; }

  /// Handles a SilenceTimer tick. Returns whether the service card is overdue.
  bool process_tick(Context& context, TimePoint now);

 private:
  static constexpr std::size_t kUnpacedPacketCount = 128;

  /// A batch's id is the attempt number of its first request. An empty batch uses one number.
  static std::uint32_t get_id_count(std::size_t packet_count) {
    return std::max<std::uint32_t>(packet_count, 1);
  }

  std::size_t get_unsent_count() const { return packets_.get_size() - sent_count_; }
  std::span<PendingPacket> get_unsent_packets() {
    return packets_.get_values().subspan(sent_count_);
  }
  bool has_unsent_packets() const { return get_unsent_count() != 0; }
  bool is_blocked() const {
    // Whatever a failed card is sent must be withdrawn and sent again during the failover.
    const std::uint32_t max_count = liveness_.get_silent_tick_count() > 1 ? 0 : max_sent_count_;
    return sent_count_ >= max_count && !batch_sizes_.is_empty();
  }
  void filter_packets(const PacketFilter& filter, std::size_t unsent_count);
  bool admit_first_reading(const Context& context, TimePoint process_time);
  bool send_batch(Context& context, std::size_t max_count, TimePoint now);
  void update_congestion(const Context& context, TimePoint now);

  /// The first `sent_count_` await a kReplies, and are in the order of their requests.
  Fifo<PendingPacket> packets_;
  std::uint32_t sent_count_ = 0;
  std::uint32_t cancelled_count_ = 0;
  std::uint32_t hold_count_ = 0;
  Congestion congestion_ = Congestion::kNone;
  /// The unsent packets are certainly in arrival order.
  bool is_ordered_ = true;
  bool is_suspended_ = false;
  /// probe_card() has sent a batch, and has not reported its reply.
  bool is_probing_ = false;
  /// `sent_count_` when the sink refused a batch. No attempt is made at this count
  /// until the next tick, because a refused message is assembled in vain.
  std::uint32_t max_sent_count_ = UINT32_MAX;
  PeerLiveness liveness_;
  std::uint16_t fence_number_ = 0;
  /// Replaces `fence_number_` when sending resumes.
  std::uint16_t next_fence_number_ = 0;
  Fifo<std::uint16_t> batch_sizes_;
  std::uint32_t oldest_batch_id_ = 0;
  std::uint32_t next_batch_id_ = 0;
  TimePoint next_send_time_;
  RoundTripEstimator round_trip_;
  NodeId node_id_;
  /// Since `busy_start_time_`, admit_first_reading() has returned false.
  bool has_ignored_reading_ = false;
  /// It did before that time.
  bool is_second_reading_ = false;
  PeerClock clock_;
  /// The process's time of the last batch that was sent while none was unanswered.
  TimePoint busy_start_time_;
  /// Of the youngest packet that got kLateReply during the present suspension.
  TimePoint late_arrival_time_ = TimePoint::min();
  LinkBacklog backlog_;
  DeferredPackets deferred_packets_;
  RemainderSender remainders_;
};

/// Calls `visit(index)` for each of `verdicts` that is not RequestBatch::kCommonVerdict, in order.
template <typename Visitor>
void visit_uncommon_verdicts(std::span<const Verdict> verdicts, const Visitor& visit) {
  constexpr std::size_t kVectorSize = sizeof(__m256i);
  const __m256i common = _mm256_set1_epi8(static_cast<char>(RequestBatch::kCommonVerdict));
  const auto compare_vector = [&](std::size_t index) -> std::uint64_t {
    const auto* vector = reinterpret_cast<const __m256i_u*>(&verdicts[index]);
    return static_cast<std::uint32_t>(
        ~_mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_loadu_si256(vector), common)));
  };
  for (std::size_t first = 0; first < verdicts.size(); first += 2 * kVectorSize) {
    const std::size_t count = std::min(verdicts.size() - first, 2 * kVectorSize);
    std::uint64_t mask = 0;
    if (count >= kVectorSize) {  // The two vectors may overlap.
      const std::size_t offset = count - kVectorSize;
      mask = compare_vector(first) | compare_vector(first + offset) << offset;
    } else {
      for (std::size_t offset = 0; offset < count; ++offset) {
        mask |= std::uint64_t{verdicts[first + offset] != RequestBatch::kCommonVerdict} << offset;
      }
    }
    for (; mask != 0; mask &= mask - 1) {
      visit(first + std::countr_zero(mask));
    }
  }
}

template <typename Handler>
bool ServiceLink::apply_replies(const RepliesHeader& header, std::span<const Verdict> verdicts,
                                RequestPool& pool, const Handler& handle_reply) {
  if (batch_sizes_.is_empty() || header.batch_id != oldest_batch_id_ ||
      verdicts.size() != batch_sizes_.get_values().front()) {
    return false;
  }
  const auto packets = packets_.get_values().first(verdicts.size());
  const auto apply_reply = [&](std::size_t index) {
    const PendingPacket packet = packets[index];
    const Verdict verdict = verdicts[index];
    if (packet.is_cancelled()) [[unlikely]] {
      --cancelled_count_;
    } else if (verdict == kDeferredReply || verdict == kRemainderNeededReply) [[unlikely]] {
      if (verdict == kRemainderNeededReply && packet.is_ipv6()) {
        remainders_.add_request(static_cast<StoredRequest<Ipv6Address>&>(pool.get_request(packet)));
      }
      deferred_packets_.insert_packet(oldest_batch_id_ + index, packet);
      pool.record_deferral(packet);
    } else {
      handle_reply(packet, verdict);
    }
  };
  // A branch for each verdict would often be mispredicted, unless nearly none is common.
  if (cancelled_count_ == 0 && !has_holds() && !verdicts.empty() &&
      (verdicts.front() == RequestBatch::kCommonVerdict ||
       verdicts.back() == RequestBatch::kCommonVerdict)) [[likely]] {
    pool.finish_common_packets(packets);
    visit_uncommon_verdicts(verdicts, [&](std::size_t index) {
      pool.reopen_packet(packets[index]);
      apply_reply(index);
    });
  } else {
    for (std::size_t index = 0; index < packets.size(); ++index) {
      apply_reply(index);
    }
  }
  packets_.pop_front(packets.size());
  sent_count_ -= packets.size();
  remainders_.record_replies(packets.size());
  batch_sizes_.pop_front(1);
  oldest_batch_id_ += get_id_count(packets.size());
  return true;
}

}  // namespace flowring
