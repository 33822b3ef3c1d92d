#include "steering/service_link.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "steering/request_encoder.h"

namespace flowring {
namespace {

constexpr int kBatchesPerRoundTrip = 3;

using PacketSpan = std::span<const PendingPacket>;

TimePoint get_front_arrival_time(PacketSpan packets, const RequestPool& pool) {
  return packets.empty() ? TimePoint::max() : pool.get_arrival_time(packets.front());
}

TimePoint find_oldest_arrival_time(PacketSpan packets, bool is_ordered, const RequestPool& pool) {
  TimePoint oldest_time = get_front_arrival_time(packets, pool);
  if (!is_ordered) {
    for (const PendingPacket packet : packets) {
      oldest_time = std::min(oldest_time, pool.get_arrival_time(packet));
    }
  }
  return oldest_time;
}

/// A batch has the deadline of its oldest packet, and an orphan is old without any failure. Returns
/// how many of `packets` can share a batch, so that none is much younger than a fragment request.
[[gnu::noinline]] std::size_t count_batchable_packets(PacketSpan packets, const RequestPool& pool,
                                                      Duration max_age_difference) {
  TimePoint oldest_fragment_time = TimePoint::max();
  TimePoint newest_time = TimePoint::min();
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const TimePoint arrival_time = pool.get_arrival_time(packets[index]);
    newest_time = std::max(newest_time, arrival_time);
    if (pool.get_request(packets[index]).get_kind() == PacketKind::kFragmentRequest) {
      oldest_fragment_time = std::min(oldest_fragment_time, arrival_time);
    }
    if (oldest_fragment_time < newest_time - max_age_difference) {
      return index;
    }
  }
  return packets.size();
}

}  // namespace

std::optional<TimePoint> ServiceLink::find_unanswered_arrival_time(const RequestPool& pool) {
  for (const PendingPacket packet : packets_.get_values()) {
    if (!packet.is_cancelled()) {
      return pool.get_arrival_time(packet);
    }
  }
  return std::nullopt;
}

/// Call for a reply while `clock_` has no reading. Returns whether to use the reply's.
bool ServiceLink::admit_first_reading(const Context& context, TimePoint process_time) {
  // The batches that were sent without a reading will be rejected, and no later one may overtake
  // them. This reply has no redirect to show that if its batch is empty or cancelled.
  suspend_sending();
  // The service card would add the delay of this reply to the age of later packets (rule 6). A link
  // that is always this slow uses the reading of its next attempt.
  has_ignored_reading_ =
      !is_second_reading_ && process_time - busy_start_time_ > context.max_hold / 2;
  return !has_ignored_reading_;
}

bool ServiceLink::send_requests(Context& context, TimePoint now) {
  if (remainders_.has_unsent_keys() && !remainders_.send_keys(context.sink, node_id_)) {
    return false;
  }
  if (is_waiting(now)) {
    return false;
  }
  if (is_suspended_) [[unlikely]] {
    is_suspended_ = false;
    late_arrival_time_ = TimePoint::min();
    fence_number_ = next_fence_number_;
    if (!std::exchange(is_ordered_, true)) {
      context.pool.sort_by_arrival_time(get_unsent_packets());
    }
  }
  while (has_unsent_packets()) {
    if (is_blocked() || !send_batch(context, kMaxRequestsPerMessage, now)) {
      return false;
    }
  }
  backlog_.end_backlog();
  congestion_ = Congestion::kNone;
  is_ordered_ = true;
  max_sent_count_ = UINT32_MAX;
  return true;
}

[[gnu::flatten]] bool ServiceLink::send_batch(Context& context, std::size_t max_count,
                                              TimePoint now) {
  const PacketSpan packets = get_unsent_packets().first(std::min(get_unsent_count(), max_count));
  const TimePoint oldest_arrival_time =
      find_oldest_arrival_time(packets, is_ordered_, context.pool);
  const std::size_t packet_count = packets.size();
  const TimePoint process_time = now + context.omitted_time;
  if (const Duration short_wait = context.max_hold / RequestsHeader::kShortWaitDivisor;
      oldest_arrival_time <= now - short_wait) [[unlikely]] {
    const std::size_t count = count_batchable_packets(packets, context.pool, short_wait);
    if (count < packet_count) {
      return send_batch(context, count, now);
    }
  }
  const bool has_extensions = context.pool.get_origins().may_have_extensions(oldest_arrival_time);
  const TimePoint deadline =
      std::min(now, oldest_arrival_time) + context.omitted_time + context.max_hold;
  alignas(64) std::array<std::byte, sizeof(RequestsHeader) + kMaxEncodedSize> message;
  // A copy of a local header would stall on its narrow stores.
  auto* header = new (message.data()) RequestsHeader{
      .header = {.type = MessageType::kRequests,
                 .flags = static_cast<std::uint8_t>(
                     context.request_flags |
                     (has_extensions ? RequestsHeader::kExtensionsFlag : 0) |
                     (context.pool.get_refusals().has_refusal_within(context.max_hold, now)
                          ? RequestsHeader::kRefusalFlag
                          : 0)),
                 .fence_number = fence_number_,
                 .ring_version = context.ring_version},
      .batch_id = next_batch_id_,
      .count = static_cast<std::uint16_t>(packet_count),
      .send_offset_ms = to_saturated_ms(now - std::min(now, oldest_arrival_time)),
      .deadline_ns = clock_.compute_deadline(deadline, process_time)};
  std::byte* const end =
      encode_requests(context.pool, packets,
                      {now, process_time, context.max_hold, remainders_.get_expansion()}, header);
  if (end > &message[kMaxMessageSize]) [[unlikely]] {
    return send_batch(context, packet_count / 2, now);
  }
  if (!context.fences.forward_fences(context.sink, node_id_, context.ring_version, process_time) ||
      !context.sink.send_message(node_id_, Channel::kData, {ByteSpan(message.data(), end)})) {
    max_sent_count_ = sent_count_;
    return false;
  }

  if (batch_sizes_.is_empty()) {
    busy_start_time_ = process_time;
    is_second_reading_ = std::exchange(has_ignored_reading_, false);
  }
  sent_count_ += packet_count;
  batch_sizes_.push_back(static_cast<std::uint16_t>(packet_count));
  round_trip_.record_request(next_batch_id_, now);
  next_send_time_ = now + round_trip_.get_estimate() / kBatchesPerRoundTrip;
  next_batch_id_ += get_id_count(packet_count);
  return true;
}

void ServiceLink::take_old_packets(const RequestPool& pool, TimePoint max_arrival_time,
                                   const PacketFilter& filter) {
  const PacketSpan packets = get_unsent_packets();
  const auto is_old = [&](PendingPacket packet) {
    return pool.get_arrival_time(packet) <= max_arrival_time;
  };
  const auto end = is_ordered_ ? std::ranges::partition_point(packets, is_old) : packets.end();
  filter_packets(filter, std::min<std::size_t>(end - packets.begin() + 1, packets.size()));
}

/// Applies `filter` to the sent packets, and to the first `unsent_count` of the others.
void ServiceLink::filter_packets(const PacketFilter& filter, std::size_t unsent_count) {
  deferred_packets_.take_packets([&](PendingPacket packet) { return filter(packet, true); });
  for (PendingPacket& packet : packets_.get_values().first(sent_count_)) {
    if (!packet.is_cancelled() && filter(packet, true)) {
      packet.cancel_attempt();
      ++cancelled_count_;
    }
  }
  const std::span packets = packets_.get_values().first(sent_count_ + unsent_count);
  const auto kept_end = std::remove_if(packets.begin() + sent_count_, packets.end(),
                                       [&](PendingPacket packet) { return filter(packet, false); });
  if (kept_end != packets.end()) {
    packets_.pop_front(std::copy_backward(packets.begin(), kept_end, packets.end()) -
                       packets.begin());
  }
}

void ServiceLink::discard_batches() {
  FLOWRING_CHECK(get_pending_count() == 0);
  const auto next_batch_id = next_batch_id_;
  *this = ServiceLink(node_id_);
  oldest_batch_id_ = next_batch_id_ = next_batch_id;
}

bool ServiceLink::process_tick(Context& context, TimePoint now) {
  update_congestion(context, now);
  max_sent_count_ = UINT32_MAX;
  if (get_pending_count() == 0) {
    liveness_.record_progress();
    return false;
  }
  liveness_.record_silent_tick();
  // Deferred replies have no time limit, so an empty batch tests whether the card still answers.
  if (liveness_.get_silent_tick_count() > 1 && batch_sizes_.is_empty() && !has_unsent_packets() &&
      send_batch(context, kMaxRequestsPerMessage, now)) {
    liveness_.record_progress();
    liveness_.record_silent_tick();
  }
  return liveness_.is_overdue();
}

bool ServiceLink::probe_card(Context& context, TimePoint now) {
  if (!batch_sizes_.is_empty()) {
    return false;
  }
  if (std::exchange(is_probing_, false)) {
    return true;
  }
  is_probing_ = !has_unsent_packets() && send_batch(context, 0, now);
  return false;
}

void ServiceLink::update_congestion(const Context& context, TimePoint now) {
  // The queue of a silent card waits for the failover, which must refuse nothing.
  if (!has_unsent_packets() || liveness_.is_overdue(2)) {
    backlog_.end_backlog();
    congestion_ = Congestion::kNone;
  } else if (liveness_.get_silent_tick_count() == 0) {
    congestion_ = backlog_.record_draining_tick(
        {.oldest_arrival_time = get_front_arrival_time(get_unsent_packets(), context.pool),
         .unsent_count = get_unsent_count(),
         .pending_count = get_pending_count(),
         .next_batch_id = next_batch_id_},
        context.max_hold, now);
  }
}

}  // namespace flowring
