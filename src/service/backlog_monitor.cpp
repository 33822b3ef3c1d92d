#include "service/backlog_monitor.h"

#include <utility>

namespace flowring {
namespace {

constexpr Duration kWindowDuration = std::chrono::milliseconds(20);
constexpr std::uint32_t kStandingWindowCount = 10;

/// Refusing a flood removes the queue that revealed it, so the refusal lasts this much longer. For
/// as long again, one window restarts it. The flood is then admitted under 1% of the time.
constexpr Duration kHeavyRefusalDuration = std::chrono::seconds(5);

/// Every new connection is refused behind a standing delay of `max_hold` over this divisor.
constexpr int kMaxHoldDivisor = 10;

}  // namespace

bool BacklogMonitor::has_long_queue(const Window& window) const {
  const std::uint64_t limit = settings_.overload_queue_length;
  return window.request_count > limit * window.cycle_count ||
         window.max_replica_backlog > 4 * limit;
}

void BacklogMonitor::finish_window(TimePoint now) {
  const Window window = std::exchange(window_, {});
  window_end_time_ = now + kWindowDuration;
  finished_cycle_count_ += window.cycle_count;
  transit_delay_ += kWindowDuration / 2000;  // The next request with less delay lowers it again.

  const bool is_backlogged = has_long_queue(window);
  backlog_window_count_ = is_backlogged ? backlog_window_count_ + 1 : 0;
  if (backlog_window_count_ >= kStandingWindowCount ||
      (is_backlogged && now - kHeavyRefusalDuration < own_refusal_end_time_)) {
    own_refusal_end_time_ = now + kHeavyRefusalDuration;
    refusal_end_time_ = own_refusal_end_time_;
  }
  refusal_tick_count_ =
      static_cast<std::uint8_t>((std::max(refusal_end_time_, now) - now) / kRefusalTick);

  const Duration delay = settings_.max_hold - window.max_remaining_hold;
  const bool is_delayed = is_backlogged && delay > settings_.max_hold / kMaxHoldDivisor;
  delayed_window_count_ = is_delayed ? delayed_window_count_ + 1 : 0;
  if (delayed_window_count_ == 1) {
    first_delay_ = delay;
  }
  // After a stall or a failover, the delay starts at its maximum and falls.
  if (delayed_window_count_ >= kStandingWindowCount && delay >= first_delay_) {
    level_ = OverloadLevel::kRefuseAll;
  } else {
    level_ = now < refusal_end_time_ ? OverloadLevel::kRefuseHeavy : OverloadLevel::kNone;
  }
}

void BacklogMonitor::fill_statistics(CardStatistics& statistics) const {
  statistics.request_cycle_count = finished_cycle_count_ + window_.cycle_count;
  if (statistics.is_detailed) {
    statistics.gauges["overload_level"] = static_cast<std::uint64_t>(level_);
  }
}

}  // namespace flowring
