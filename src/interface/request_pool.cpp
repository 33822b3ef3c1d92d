#include "interface/request_pool.h"

#include <algorithm>
#include <utility>

namespace flowring {

static_assert(sizeof(RequestBatch) == 64);

RequestPool::RequestPool(std::size_t packet_capacity, ClientSessions& sessions)
    : sessions_(sessions),
      // Each packet may have a batch of its own, and finished batches remain until the next flush.
      capacity_(std::min<std::size_t>(packet_capacity, PendingPacket::kMaxBatchCount / 2)) {}

PendingPacket RequestPool::allocate_batch(std::size_t packet_count, bool is_ipv6) {
  const PendingPacket first_packet(batches_.allocate_batch(), is_ipv6);
  RequestBatch& batch = get_batch(first_packet);
  batch.pending_mask = make_prefix_mask(packet_count);
  batch.packet_size = is_ipv6 ? sizeof(Ipv6Request) : sizeof(Ipv4Request);
  return first_packet;
}

void RequestPool::flush_batch(std::uint32_t batch_index) {
  RequestBatch& batch = batches_.get_batch(batch_index);
  const std::uint64_t packet_mask = std::exchange(batch.decided_mask, 0);
  if (packet_mask == 0) {
    return;
  }
  sessions_.add_verdicts(batch.session_index, {packet_mask, batch.batch_id, batch.verdict, {}},
                         batch.uncounted_mask);
  batch.pending_mask ^= packet_mask;
  if (batch.pending_mask == 0) {
    batches_.release_batch(batch_index);
  }
}

[[gnu::flatten]] void RequestPool::flush_verdicts() {
  for (const PendingPacket packet : decided_packets_.get_values()) {
    flush_batch(packet.get_batch_index());
  }
  decided_packets_.pop_back(decided_packets_.get_size());
}

void RequestPool::sort_by_arrival_time(std::span<PendingPacket> packets) const {
  std::stable_sort(packets.begin(), packets.end(), [&](PendingPacket left, PendingPacket right) {
    return get_arrival_time(left) < get_arrival_time(right);
  });
}

}  // namespace flowring
