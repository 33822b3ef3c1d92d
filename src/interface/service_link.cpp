#include "interface/service_link.h"

#include <algorithm>

#include "base/check.h"
#include "wire/silence_timer.h"

namespace flowring {
namespace {

/// Assembles one kRequests message.
class BatchBuilder {
 public:
  BatchBuilder() {}  // NOLINT: `= default` would allow the buffer to be zeroed.

  /// Appends as many requests of `packets` as fit, and returns their count.
  template <typename Address>
  std::uint16_t append_requests(std::span<const PendingPacket> packets, const RequestPool& pool) {
    constexpr std::size_t kRequestSize = sizeof(Request<Address>);
    const std::size_t count = std::min(packets.size(), (bytes_.size() - size_) / kRequestSize);
    std::byte* output = bytes_.data() + size_;
    TimePoint oldest_time = oldest_arrival_time_;
    for (const PendingPacket packet : packets.first(count)) {
      std::memcpy(output, &pool.get_request(packet), kRequestSize);
      output += kRequestSize;
      oldest_time = std::min(oldest_time, packet.get_arrival_time());
    }
    oldest_arrival_time_ = oldest_time;
    size_ += count * kRequestSize;
    return static_cast<std::uint16_t>(count);
  }

  TimePoint get_oldest_arrival_time() const { return oldest_arrival_time_; }

  ByteSpan finish_message(const RequestsHeader& header) {
    std::memcpy(bytes_.data(), &header, sizeof header);
    return {bytes_.data(), size_};
  }

 private:
  alignas(64) std::array<std::byte, kMaxMessageSize> bytes_;
  std::size_t size_ = sizeof(RequestsHeader);
  TimePoint oldest_arrival_time_ = TimePoint::max();
};

}  // namespace

bool ServiceLink::has_unsent_packets() const {
  return queues_[0].packets.get_size() + queues_[1].packets.get_size() !=
         queues_[0].sent_count + queues_[1].sent_count;
}

bool ServiceLink::send_requests(Context& context, TimePoint now) {
  if ((is_suspended_ || is_blocked_) && !batches_.is_empty()) {
    return false;
  }
  if (is_suspended_) [[unlikely]] {
    is_suspended_ = false;
    for (Queue& queue : queues_) {
      const auto packets = queue.get_unsent();
      std::stable_sort(packets.begin(), packets.end());
    }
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
  BatchBuilder builder;
  RequestsHeader header;
  header.header = {.type = MessageType::kRequests, .ring_version = context.ring_version};
  header.batch_id = oldest_batch_id_ + static_cast<std::uint32_t>(batches_.get_size());
  header.ipv6_count =
      builder.append_requests<Ipv6Address>(queues_[kIpv6Index].get_unsent(), context.pool);
  header.ipv4_count =
      builder.append_requests<Ipv4Address>(queues_[kIpv4Index].get_unsent(), context.pool);
  header.deadline_ns = clock_.compute_deadline(
      std::min(now, builder.get_oldest_arrival_time()) + context.max_hold, now);
  is_blocked_ =
      !context.sink.send_message(node_id_, Channel::kData, {builder.finish_message(header)});
  if (is_blocked_) {
    return false;
  }
  queues_[kIpv6Index].sent_count += header.ipv6_count;
  queues_[kIpv4Index].sent_count += header.ipv4_count;
  batches_.push_back({header.ipv6_count, header.ipv4_count});
  return true;
}

void ServiceLink::defer_packet(std::uint64_t key, PendingPacket packet) {
  deferred_packets_.try_emplace(key, packet);
}

void ServiceLink::take_packets(const PacketFilter& filter) {
  pending_count_ -= boost::unordered::erase_if(
      deferred_packets_, [&](const auto& entry) { return filter(entry.second, true); });
  for (Queue& queue : queues_) {
    for (PendingPacket& packet : queue.packets.get_values().first(queue.sent_count)) {
      if (!packet.is_cancelled() && filter(packet, true)) {
        packet.cancel_attempt();
        --pending_count_;
      }
    }
    const auto unsent = queue.get_unsent();
    const auto kept_end = std::remove_if(
        unsent.begin(), unsent.end(), [&](PendingPacket packet) { return filter(packet, false); });
    const auto taken_count = static_cast<std::size_t>(unsent.end() - kept_end);
    queue.packets.pop_back(taken_count);
    pending_count_ -= taken_count;
  }
}

void ServiceLink::discard_batches() {
  FLOWRING_CHECK(pending_count_ == 0);
  const auto next_batch_id = oldest_batch_id_ + static_cast<std::uint32_t>(batches_.get_size());
  *this = ServiceLink(node_id_);
  oldest_batch_id_ = next_batch_id;
}

bool ServiceLink::process_tick(Context& context, TimePoint now) {
  update_congestion(context.max_hold, now);
  is_blocked_ = false;
  if (pending_count_ == 0) {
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

void ServiceLink::update_congestion(Duration max_hold, TimePoint now) {
  // The queue of a silent card waits for the failover, which must refuse nothing.
  if (!has_unsent_packets() || silent_tick_count_ > SilenceTimer::kTicksPerTimeout / 2) {
    backlog_start_time_ = TimePoint::max();
    congestion_ = Congestion::kNone;
    return;
  }
  if (silent_tick_count_ != 0) {
    return;
  }
  backlog_start_time_ = std::min(backlog_start_time_, now);
  TimePoint oldest_arrival_time = now;
  for (Queue& queue : queues_) {
    if (const auto packets = queue.get_unsent(); !packets.empty()) {
      oldest_arrival_time = std::min(oldest_arrival_time, packets.front().get_arrival_time());
    }
  }
  // Packets that came from a failed card are old, but have not waited for this one.
  const Duration queueing_delay = now - std::max(oldest_arrival_time, backlog_start_time_);
  if (queueing_delay > max_hold / 2) {
    congestion_ = Congestion::kRefuseAll;
  } else {
    congestion_ = queueing_delay > max_hold / 20 ? Congestion::kRefuseOpening : Congestion::kNone;
  }
}

}  // namespace flowring
