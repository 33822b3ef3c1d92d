#include "steering/link_backlog.h"

#include <algorithm>
#include <utility>

namespace flowring {

LinkBacklog::Congestion LinkBacklog::record_draining_tick(const QueueState& queue,
                                                          Duration max_hold, TimePoint now) {
  // Opening packets are refused so that no saved packet expires, so these follow `max_hold`.
  const Duration max_growing_queue_delay = max_hold * 3 / 40;
  const Duration max_constant_queue_delay = max_hold / 4;
  // A stall of either card makes a short queue old, so it counts only as one long tick.
  const Duration max_tick_duration = max_hold / 32;
  if (start_time_ == TimePoint::max()) {
    start_time_ = tick_time_ = now;
    start_batch_id_ = queue.next_batch_id;
    draining_duration_ = {};
  }
  draining_duration_ += std::min(now - std::exchange(tick_time_, now), max_tick_duration);
  if (draining_duration_ <= max_growing_queue_delay / 2) {
    early_pending_count_ = queue.pending_count;
  }
  if (draining_duration_ <= max_growing_queue_delay) {
    return Congestion::kNone;
  }
  // Packets that came from a failed card are old, but have not waited for this one.
  const Duration queueing_delay = now - std::max(queue.oldest_arrival_time, start_time_);
  // A saved packet is refused only if it would expire. In a growing queue, one that arrives now
  // will wait much longer than the oldest one has. But the failover of a slow card ends its queue
  // before any packet expires.
  if (queueing_delay > max_hold * 3 / 4 ||
      (draining_duration_ > max_hold * 3 / 4 && queueing_delay > max_hold / 4 &&
       predict_queueing_delay(queue, max_hold, now) > max_hold / 2)) {
    return Congestion::kRefuseAll;
  }
  // Refusals cannot shorten a queue that the clients' windows limit. But one that starts long
  // reaches kRefuseAll before it has grown.
  const bool has_grown = 2 * queue.pending_count > 3 * early_pending_count_;
  return queueing_delay > (has_grown ? max_growing_queue_delay : max_constant_queue_delay)
             ? Congestion::kRefuseOpening
             : Congestion::kNone;
}

/// Uses the drain rate of the present backlog, over at most the last two `max_hold`.
Duration LinkBacklog::predict_queueing_delay(const QueueState& queue, Duration max_hold,
                                             TimePoint now) {
  const Duration elapsed = now - start_time_;
  const std::uint32_t drained_count = std::max(queue.next_batch_id - start_batch_id_, 1U);
  if (elapsed > 2 * max_hold) {
    start_time_ += elapsed / 2;
    start_batch_id_ += drained_count / 2;
  }
  return elapsed / drained_count * static_cast<std::int64_t>(queue.unsent_count);
}

}  // namespace flowring
