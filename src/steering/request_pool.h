#pragma once

#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/fifo.h"
#include "packet/stored_request.h"
#include "steering/batch_origins.h"
#include "steering/pending_packet.h"
#include "steering/verdict_sink.h"
#include "wire/recent_refusals.h"

namespace flowring {

/// The requests of one batch of a client.
struct alignas(64) RequestBatch : StoredBatch {
  /// Of the decided packets that are not in `other_mask`.
  static constexpr Verdict kCommonVerdict = make_verdict(Action::kAccept, Reason::kEstablished);

  /// If false, is_counted_packet() holds for every packet.
  bool may_have_uncounted_packets : 1 = false;
  /// How many replies were deferred. It only affects when verdicts are flushed.
  std::uint8_t deferred_count : 7 = 0;
  /// The next flush_verdicts() visits the batch. It is true unless `decided_mask` is 0.
  bool is_listed = false;
  /// See BatchOrigins.
  std::uint32_t origin_index = 0;
  /// The packets that are decided, but stay in `pending_mask` until their session has the verdict.
  std::uint64_t decided_mask = 0;
  /// The subset of `decided_mask` whose verdicts are in ShortRequest::verdict.
  std::uint64_t other_mask = 0;
  /// Of the packet at offset 0. Each further packet is 1 ns younger.
  TimePoint arrival_time;
  std::uint32_t session_index = 0;
  std::uint32_t batch_id = 0;
};

/// Keeps the request of each pending packet, and combines the equal verdicts of a batch into
/// groups for a VerdictSink, which must outlive it. Not thread-safe.
class RequestPool {
 public:
  RequestPool(std::size_t packet_capacity, VerdictSink& sessions);

  std::size_t get_used_count() const { return used_count_; }
  std::size_t get_free_count() const { return capacity_ - used_count_; }

  /// Returns the first packet of a batch that the caller fills, and invalidates all references to
  /// batches and requests. Each packet must then be admitted or refused.
  PendingPacket allocate_batch(std::size_t packet_count, bool is_ipv6, const BatchOrigin& origin,
                               std::uint64_t first_number);
  /// Call it once the batch is filled. Invalidates the references to its requests.
  void compact_if_sparse(PendingPacket packet) { batches_.compact_if_sparse(get_batch(packet)); }
  /// Requires get_free_count() >= `packet_count`.
  void admit_packets(std::uint32_t packet_count) { used_count_ += packet_count; }
  void refuse_packet(PendingPacket packet, Verdict verdict) {
    ++used_count_;
    finish_packet(packet, verdict);
  }

  /// Ends an admitted packet.
  void finish_packet(PendingPacket packet, Verdict verdict);

  /// Ends all `packets` with kCommonVerdict. None may be cancelled.
  void finish_common_packets(std::span<const PendingPacket> packets);
  /// Undoes finish_common_packets() for one packet, before the next flush_verdicts().
  void reopen_packet(PendingPacket packet) {
    get_batch(packet).decided_mask ^= std::uint64_t{1} << packet.get_offset();
    ++used_count_;
  }

  RecentRefusals& get_refusals() { return refusals_; }
  void record_deferral(PendingPacket packet) {
    ++get_batch(packet).deferred_count;
    has_changed_ = true;
  }

  /// Passes verdicts to their sessions, and frees the finished batches. A large batch that awaits
  /// further replies keeps its verdicts until `max_age`, so that they form few groups, unless a
  /// later batch of its session passes some on. A session gets the groups in the order of their
  /// batches, and those of one batch consecutively (rule 17). Returns the latest time for the next
  /// call.
  TimePoint flush_verdicts(Duration max_age, TimePoint now);

  BatchOrigins& get_origins() { return origins_; }
  BatchOrigin& get_origin(PendingPacket packet) {
    return origins_.get_origin(get_batch(packet).origin_index);
  }

  /// Includes unused batches.
  std::span<RequestBatch> get_batches() { return batches_.get_batches(); }
  RequestBatch& get_batch(PendingPacket packet) {
    return batches_.get_batch(packet.get_batch_index());
  }
  const RequestBatch& get_batch(PendingPacket packet) const {
    return batches_.get_batch(packet.get_batch_index());
  }
  /// The result is the base of a StoredRequest.
  ShortRequest& get_request(PendingPacket packet) const {
    return *reinterpret_cast<ShortRequest*>(
        get_batch(packet).get_packet_bytes(packet.get_offset()));
  }
  /// Unique within a card, so it also gives the arrival order.
  TimePoint get_arrival_time(PendingPacket packet) const {
    return get_batch(packet).arrival_time + Duration(packet.get_offset());
  }
  void sort_by_arrival_time(std::span<PendingPacket> packets) const;

  /// Returns the number of undecided packets of the kind kFragmentRequest.
  std::size_t count_fragment_requests();

  bool is_resent(PendingPacket packet) const { return get_request(packet).is_resent(); }
  void mark_resent(PendingPacket packet) { get_request(packet).mark_resent(); }

 private:
  std::uint64_t find_counted_packets(PendingPacket packet, std::uint64_t packet_mask) const;
  /// These act on the batch of `packet`.
  void flush_group(PendingPacket packet, std::uint64_t packet_mask, Verdict verdict);
  void flush_batch(PendingPacket packet);
  void flush_due_batches(TimePoint due_arrival_time);

  VerdictSink& sessions_;
  std::uint32_t capacity_;
  std::uint32_t used_count_ = 0;
  BatchPool<RequestBatch> batches_;
  BatchOrigins origins_;
  /// One packet of each batch with `is_listed`.
  Fifo<PendingPacket> listed_packets_;
  /// A packet has ended or was deferred since the last flush_verdicts().
  bool has_changed_ = false;
  RecentRefusals refusals_;

  // Used only by flush_verdicts().
  /// Of the oldest batch that it has left in `listed_packets_`.
  TimePoint oldest_kept_time_ = TimePoint::max();
  /// The batches to flush, each with its arrival time.
  std::vector<std::pair<TimePoint, PendingPacket>> flushed_batches_;
  /// By session index: the latest of those times, or TimePoint::min().
  std::vector<TimePoint> flushed_times_;
};

inline void RequestPool::finish_packet(PendingPacket packet, Verdict verdict) {
  RequestBatch& batch = get_batch(packet);
  // A branch here would be mispredicted once per group.
  *listed_packets_.extend_back(1) = packet;
  listed_packets_.pop_back(std::exchange(batch.is_listed, true) ? 1 : 0);
  has_changed_ = true;
  const std::uint64_t packet_bit = std::uint64_t{1} << packet.get_offset();
  if (verdict != RequestBatch::kCommonVerdict) {
    get_request(packet).verdict = verdict;
    // A closed session ends all its packets, so none of them is overtaken.
    if (RecentRefusals::is_refusal(verdict) && !sessions_.is_closed(batch.session_index))
        [[unlikely]] {
      refusals_.record_refusal();
    }
    batch.other_mask |= packet_bit;
  }
  batch.decided_mask |= packet_bit;
  --used_count_;
}

inline void RequestPool::finish_common_packets(std::span<const PendingPacket> packets) {
  RequestBatch* const batches = batches_.get_batches().data();
  PendingPacket* listed_end = listed_packets_.extend_back(packets.size());
#pragma GCC unroll 2
  for (const PendingPacket packet : packets) {
    RequestBatch& batch = batches[packet.get_batch_index()];
    batch.decided_mask |= std::uint64_t{1} << packet.get_offset();
    *listed_end = packet;
    listed_end += std::exchange(batch.is_listed, true) ? 0 : 1;
  }
  listed_packets_.truncate_at(listed_end);
  used_count_ -= packets.size();
  has_changed_ = true;
}

}  // namespace flowring
