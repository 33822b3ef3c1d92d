#include "steering/link_backlog.h"

#include <algorithm>
#include <utility>

#include "cluster/overload_delay.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// The queueing delays from which a flood of opening packets is refused.
constexpr Duration kMaxGrowingQueueDelay = 75ms;
constexpr Duration kMaxConstantQueueDelay = 250ms;
/// A stall of either card makes a short queue old, so it counts only as one long tick.
constexpr Duration kMaxTickDuration = 30ms;
/// The drain rate is a mean over at most this duration.
constexpr Duration kMaxDrainRateWindow = 2s;

// Fractions of `max_hold`, because they predict whether a packet expires.
/// An overload starts once the oldest packet has waited this long.
constexpr double kMaxDelayFraction = 0.75;
/// The same, if a packet that arrives now would wait this long.
constexpr double kMaxPredictedDelayFraction = 0.875;
/// A prediction counts only after the oldest packet has waited this long.
constexpr double kMinDelayFractionForPrediction = 0.25;
/// The queueing delay during an overload. A longer queue decides no more packets, and any stall
/// would make some expire.
constexpr double kOverloadDelayFraction = 0.5;

}  // namespace

LinkBacklog::Congestion LinkBacklog::record_draining_tick(const QueueState& queue,
                                                          Duration max_hold, TimePoint now) {
  if (std::exchange(has_refusal_, false)) {
    overload_end_time_ = tick_time_ + max_hold;
  }
  if (start_time_ == TimePoint::max()) {
    start_time_ = tick_time_ = now;
    start_batch_id_ = queue.next_batch_id;
    draining_duration_ = {};
    opening_credit_ = kMaxOpeningCredit;
  }
  draining_duration_ += std::min(now - std::exchange(tick_time_, now), kMaxTickDuration);
  if (draining_duration_ <= kMaxGrowingQueueDelay / 2) {
    early_pending_count_ = queue.pending_count;
  }
  if (draining_duration_ <= kMaxGrowingQueueDelay) {
    return Congestion::kNone;
  }
  // Packets that came from a failed card are old, but have not waited for this one.
  const Duration queueing_delay = now - std::max(queue.oldest_arrival_time, start_time_);
  const double drain_rate = measure_drain_rate(queue, now);
  const std::chrono::duration<double> predicted_delay(static_cast<double>(queue.unsent_count) /
                                                      drain_rate);
  const bool is_late = queueing_delay > kMaxDelayFraction * max_hold;
  // A saved packet is refused only once one would expire after `max_hold`. In a growing queue, one
  // that arrives now will wait much longer than the oldest one has. But the failover of a slow card
  // ends its queue before any packet expires.
  if (now < overload_end_time_ || is_late ||
      (draining_duration_ > kMaxDelayFraction * max_hold &&
       queueing_delay > kMinDelayFractionForPrediction * max_hold &&
       predicted_delay > kMaxPredictedDelayFraction * max_hold)) {
    const double max_count = drain_rate * to_seconds(max_hold);
    max_unsent_count_ = static_cast<std::size_t>(max_count);
    target_count_ = is_late ? 0 : static_cast<std::size_t>(kOverloadDelayFraction * max_count);
    return Congestion::kRefuseExcess;
  }
  // Refusals cannot shorten a queue that the clients' windows limit. But one that starts long
  // reaches kRefuseExcess before it has grown. Such a queue also grows until it holds those
  // windows.
  const bool is_growing_overload = queueing_delay > kMaxGrowingQueueDelay &&
                                   2 * queue.pending_count > 3 * early_pending_count_ &&
                                   predicted_delay > get_overload_delay(max_hold);
  return is_growing_overload || queueing_delay > kMaxConstantQueueDelay ? Congestion::kRefuseOpening
                                                                        : Congestion::kNone;
}

double LinkBacklog::measure_drain_rate(const QueueState& queue, TimePoint now) {
  const Duration elapsed = now - start_time_;
  const std::uint32_t drained_count = std::max(queue.next_batch_id - start_batch_id_, 1U);
  if (elapsed > kMaxDrainRateWindow) {
    start_time_ += elapsed / 2;
    start_batch_id_ += drained_count / 2;
  }
  return drained_count / to_seconds(elapsed);
}

}  // namespace flowring
