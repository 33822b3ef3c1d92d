#include "interface/service_link.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "wire/silence_timer.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxBatchPacketCount =
    (kMaxMessageSize - sizeof(RequestsHeader)) / sizeof(Ipv6Request);

constexpr std::size_t kUnpacedPacketCount = 128;
constexpr int kBatchesPerRoundTrip = 3;

std::uint32_t count_ipv6_packets(std::span<const PendingPacket> packets) {
  return std::count_if(packets.begin(), packets.end(),
                       [](PendingPacket packet) { return packet.is_ipv6(); });
}

/// Writes the IPv6 requests of `packets` to `output`, then the IPv4 ones, with room for an IPv6
/// request for each. Returns the arrival time of the oldest of their batches.
TimePoint copy_requests(std::span<const PendingPacket> packets, std::size_t ipv6_count,
                        const RequestPool& pool, std::byte* __restrict output) {
  TimePoint oldest_arrival_time = TimePoint::max();
  std::size_t ipv6_offset = 0;
  std::size_t ipv4_offset = ipv6_count * sizeof(Ipv6Request);
  for (const PendingPacket packet : packets) {
    const std::size_t ipv6_mask = -static_cast<std::size_t>(packet.is_ipv6());
    std::memcpy(output + ((ipv6_offset & ipv6_mask) | (ipv4_offset & ~ipv6_mask)),
                pool.get_request_bytes(packet), sizeof(Ipv6Request));
    ipv6_offset += sizeof(Ipv6Request) & ipv6_mask;
    ipv4_offset += sizeof(Ipv4Request) & ~ipv6_mask;
    oldest_arrival_time = std::min(oldest_arrival_time, pool.get_batch(packet).arrival_time);
  }
  return oldest_arrival_time;
}

}  // namespace

bool ServiceLink::send_requests(Context& context, TimePoint now) {
  // A service card that has yet to answer would not read another small batch any sooner.
  const bool is_paced = now < next_send_time_ && get_unsent_packets().size() < kUnpacedPacketCount;
  if ((is_suspended_ || is_blocked_ || is_paced) && !batches_.is_empty()) {
    return false;
  }
  if (is_suspended_) [[unlikely]] {
    is_suspended_ = false;
    context.pool.sort_by_arrival_time(get_unsent_packets());
  }
  while (has_unsent_packets()) {
    if (!send_batch(context, now)) {
      return false;
    }
  }
  backlog_start_time_ = TimePoint::max();
  congestion_ = Congestion::kNone;
  return true;
}

bool ServiceLink::send_batch(Context& context, TimePoint now) {
  std::span<const PendingPacket> packets = get_unsent_packets();
  std::uint32_t ipv6_count = unsent_ipv6_count_;
  if (packets.size() > kMaxBatchPacketCount) {
    packets = packets.first(kMaxBatchPacketCount);
    ipv6_count = count_ipv6_packets(packets);
  }
  alignas(64) std::array<std::byte, kMaxMessageSize> message;
  const TimePoint oldest_arrival_time =
      copy_requests(packets, ipv6_count, context.pool, &message[sizeof(RequestsHeader)]);
  const auto* header = new (message.data()) RequestsHeader{
      .header = {.type = MessageType::kRequests, .ring_version = context.ring_version},
      .batch_id = next_batch_id_,
      .ipv6_count = static_cast<std::uint16_t>(ipv6_count),
      .ipv4_count = static_cast<std::uint16_t>(packets.size() - ipv6_count),
      .deadline_ns =
          clock_.compute_deadline(std::min(now, oldest_arrival_time) + context.max_hold, now)};
  const std::size_t size = sizeof *header + header->ipv6_count * sizeof(Ipv6Request) +
                           header->ipv4_count * sizeof(Ipv4Request);

  is_blocked_ = !context.sink.send_message(node_id_, Channel::kData, {{message.data(), size}});
  if (is_blocked_) {
    return false;
  }
  sent_count_ += packets.size();
  unsent_ipv6_count_ -= ipv6_count;
  const BatchCounts counts{static_cast<std::uint16_t>(packets.size()), header->ipv6_count};
  batches_.push_back(counts);
  round_trip_.record_request(next_batch_id_, now);
  next_send_time_ = now + round_trip_.get_estimate() / kBatchesPerRoundTrip;
  next_batch_id_ += counts.get_id_count();
  return true;
}

void ServiceLink::take_packets(const PacketFilter& filter) {
  deferred_packets_.take_packets([&](PendingPacket packet) { return filter(packet, true); });
  for (PendingPacket& packet : packets_.get_values().first(sent_count_)) {
    if (!packet.is_cancelled() && filter(packet, true)) {
      packet.cancel_attempt();
      ++cancelled_count_;
    }
  }
  const auto unsent = get_unsent_packets();
  const auto kept_end = std::remove_if(unsent.begin(), unsent.end(),
                                       [&](PendingPacket packet) { return filter(packet, false); });
  packets_.pop_back(unsent.end() - kept_end);
  unsent_ipv6_count_ = count_ipv6_packets(get_unsent_packets());
}

void ServiceLink::discard_batches() {
  FLOWRING_CHECK(get_pending_count() == 0);
  const auto next_batch_id = next_batch_id_;
  *this = ServiceLink(node_id_);
  oldest_batch_id_ = next_batch_id_ = next_batch_id;
}

bool ServiceLink::process_tick(Context& context, TimePoint now) {
  update_congestion(context, now);
  is_blocked_ = false;
  if (get_pending_count() == 0) {
    silent_tick_count_ = 0;
    return false;
  }
  // Deferred replies have no time limit, so an empty batch tests whether the card still answers.
  if (++silent_tick_count_ > 1 && batches_.is_empty() && !has_unsent_packets() &&
      send_batch(context, now)) {
    silent_tick_count_ = 1;
  }
  return SilenceTimer::is_overdue(silent_tick_count_);
}

void ServiceLink::update_congestion(const Context& context, TimePoint now) {
  // The queue of a silent card waits for the failover, which must refuse nothing.
  if (!has_unsent_packets() || silent_tick_count_ > SilenceTimer::kTicksPerTimeout / 2) {
    backlog_start_time_ = TimePoint::max();
    congestion_ = Congestion::kNone;
    return;
  }
  if (silent_tick_count_ != 0) {
    return;
  }
  if (backlog_start_time_ == TimePoint::max()) {
    backlog_start_time_ = now;
    backlog_start_batch_id_ = next_batch_id_;
  }
  const Duration max_hold = context.max_hold;
  const TimePoint oldest_arrival_time = context.pool.get_arrival_time(get_unsent_packets().front());
  // Packets that came from a failed card are old, but have not waited for this one.
  const Duration queueing_delay = now - std::max(oldest_arrival_time, backlog_start_time_);
  // In a growing queue, a packet that arrives now will wait much longer than the oldest one has.
  if (queueing_delay > max_hold * 3 / 4 ||
      (queueing_delay > max_hold / 4 && predict_queueing_delay(max_hold, now) > max_hold / 2)) {
    congestion_ = Congestion::kRefuseAll;
  } else {
    congestion_ =
        queueing_delay > max_hold * 3 / 40 ? Congestion::kRefuseOpening : Congestion::kNone;
  }
}

/// Uses the drain rate of the present backlog, over at most the last two `max_hold`.
Duration ServiceLink::predict_queueing_delay(Duration max_hold, TimePoint now) {
  const Duration elapsed = now - backlog_start_time_;
  const std::uint32_t drained_count = std::max(next_batch_id_ - backlog_start_batch_id_, 1U);
  if (elapsed > 2 * max_hold) {
    backlog_start_time_ += elapsed / 2;
    backlog_start_batch_id_ += drained_count / 2;
  }
  return elapsed / drained_count * std::ssize(get_unsent_packets());
}

}  // namespace flowring
