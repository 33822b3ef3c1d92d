#pragma once

#include <span>

#include "base/clock.h"
#include "base/fifo.h"
#include "interface/client_sessions.h"
#include "interface/pending_packet.h"
#include "packet/flow_key.h"

namespace flowring {

/// The requests of one kClientPackets message.
struct alignas(64) RequestBatch : StoredBatch {
  bool can_compact() const { return pending_mask != 0; }

  /// Of the packets in `decided_mask`.
  Verdict verdict = make_verdict(Action::kAccept, Reason::kEstablished);
  /// The packets that are decided, but stay in `pending_mask` until their session has the verdict.
  std::uint64_t decided_mask = 0;
  /// The packets for which is_counted_packet() is false.
  std::uint64_t uncounted_mask = 0;
  /// Of the packet at offset 0. Each further packet is 1 ns younger.
  TimePoint arrival_time;
  std::uint32_t session_index = 0;
  std::uint32_t batch_id = 0;
};

/// Keeps the request of each pending packet, and combines the equal verdicts of a batch into
/// groups for ClientSessions, which must outlive it. Not thread-safe.
class RequestPool {
 public:
  RequestPool(std::size_t packet_capacity, ClientSessions& sessions);

  std::size_t get_used_count() const { return used_count_; }
  std::size_t get_free_count() const { return capacity_ - used_count_; }

  /// Returns the first packet of a batch that the caller fills, and invalidates all references to
  /// batches and requests. Each packet must then be admitted or refused.
  PendingPacket allocate_batch(std::size_t packet_count, bool is_ipv6);
  /// Requires get_free_count() >= `packet_count`.
  void admit_packets(std::uint32_t packet_count) { used_count_ += packet_count; }
  void refuse_packet(PendingPacket packet, Verdict verdict) {
    ++used_count_;
    finish_packet(packet, verdict);
  }

  /// Ends an admitted packet.
  void finish_packet(PendingPacket packet, Verdict verdict) {
    if (get_batch(packet).verdict != verdict) {
      flush_batch(packet.get_batch_index());
      get_batch(packet).verdict = verdict;
    }
    finish_common_packets({&packet, 1}, &verdict);
  }

  /// Ends the leading `packets` whose verdict repeats the previous one of their batch, and returns
  /// their count. It stops at any reply that is not a verdict. No packet may be cancelled.
  std::size_t finish_common_packets(std::span<const PendingPacket> packets,
                                    const Verdict* verdicts);

  /// Passes all verdicts to their sessions, and frees the finished batches.
  void flush_verdicts();

  RequestBatch& get_batch(PendingPacket packet) {
    return batches_.get_batch(packet.get_batch_index());
  }
  const RequestBatch& get_batch(PendingPacket packet) const {
    return batches_.get_batch(packet.get_batch_index());
  }
  template <typename Address>
  Request<Address>& get_request(PendingPacket packet) const {
    return *reinterpret_cast<Request<Address>*>(
        get_batch(packet).get_packet_bytes(packet.get_offset()));
  }
  /// Unique within a card, so it also gives the arrival order.
  TimePoint get_arrival_time(PendingPacket packet) const {
    return get_batch(packet).arrival_time + Duration(packet.get_offset());
  }
  void sort_by_arrival_time(std::span<PendingPacket> packets) const;

  FlowHash get_hash(PendingPacket packet) const {
    return packet.is_ipv6() ? get_request<Ipv6Address>(packet).hash
                            : get_request<Ipv4Address>(packet).hash;
  }
  bool is_resent(PendingPacket packet) const { return (get_flags(packet) & kResentFlag) != 0; }
  void mark_resent(PendingPacket packet) { get_flags(packet) |= kResentFlag; }

 private:
  static constexpr std::uint8_t kResentFlag = FlowKey<Ipv4Address>::kResentFlag;

  std::uint8_t& get_flags(PendingPacket packet) const {
    return packet.is_ipv6() ? get_request<Ipv6Address>(packet).key.flags
                            : get_request<Ipv4Address>(packet).key.flags;
  }

  void flush_batch(std::uint32_t batch_index);

  ClientSessions& sessions_;
  std::uint32_t capacity_;
  std::uint32_t used_count_ = 0;
  BatchPool<RequestBatch> batches_;
  /// Includes a packet of every batch whose `decided_mask` is not 0.
  Fifo<PendingPacket> decided_packets_;
};

inline std::size_t RequestPool::finish_common_packets(std::span<const PendingPacket> packets,
                                                      const Verdict* verdicts) {
  const std::span<RequestBatch> batches = batches_.get_batches();
  PendingPacket* const decided_packets = decided_packets_.extend_back(packets.size());
  std::size_t decided_count = 0;
  std::size_t count = 0;
  for (; count < packets.size(); ++count) {
    const PendingPacket packet = packets[count];
    RequestBatch& batch = batches[packet.get_batch_index()];
    if (batch.verdict != verdicts[count]) [[unlikely]] {
      break;
    }
    const std::uint64_t decided_mask = batch.decided_mask;
    batch.decided_mask = decided_mask | std::uint64_t{1} << packet.get_offset();
    // A branch here would be mispredicted once per group.
    decided_packets[decided_count] = packet;
    decided_count += static_cast<std::size_t>(decided_mask == 0);
  }
  decided_packets_.pop_back(packets.size() - decided_count);
  used_count_ -= count;
  return count;
}

}  // namespace flowring
