#include "service/admission/backlog_monitor.h"

#include <cmath>
#include <utility>

#include "cluster/extended_lease.h"
#include "cluster/overload_delay.h"

namespace flowring {
namespace {

constexpr Duration kWindowDuration = std::chrono::milliseconds(20);
constexpr std::uint32_t kStandingWindowCount = 10;

constexpr Duration kHeavyRefusalDuration = std::chrono::seconds(5);
/// Refusing a flood removes the queue that revealed it, and admitting it again would cause a
/// latency spike. So while a flood is being refused, the limit of the queue is divided by this.
constexpr std::uint64_t kHysteresisDivisor = 8;
/// The limit of a replica's unacknowledged creations, relative to that of the queue.
constexpr std::uint64_t kReplicaBacklogFactor = 16;

/// Every new connection is refused once a standing delay reaches get_overload_delay(). A delay
/// stands while it is above this one, with a queue that is kRefuseAllFactor above its limit.
constexpr Duration kMinStandingDelay = std::chrono::milliseconds(100);
constexpr std::uint64_t kRefuseAllFactor = 4;

/// The share never falls below this one plus a multiple of the share of recent confirmations. So a
/// slow host, which congests the streams too, gets no connection of ordinary traffic refused.
constexpr double kMinCreationShare = 1.0 / 32;
constexpr double kCreationsPerConfirmation = 2;
/// A slow host is failed over within this time. A congestion that lasts longer halves that minimum,
/// because the link is then too narrow for it.
constexpr Duration kLastingCongestionDuration = std::chrono::seconds(3);
constexpr Duration kRecentDuration = std::chrono::seconds(10);
/// Applies to each window with a congested network.
constexpr double kCreationShareFactor = 0.7;
constexpr Duration kCreationShareDoublingTime = std::chrono::seconds(1);
/// The streams recover while requests still queue on the same links. So for this long, a window
/// with a request of this delay counts as congested too. A closed loop must not prolong that.
constexpr Duration kRecoveryDuration = std::chrono::seconds(10);
constexpr Duration kMaxRecoveredDelay = std::chrono::milliseconds(25);
/// An unused share permits a burst of this many new connections, plus the usual ones of a duration.
constexpr double kMinCreationBurst = 128;
constexpr Duration kCreationBurstDuration = std::chrono::milliseconds(500);

constexpr std::uint32_t kMinStarvedWindowCount = 4;

}  // namespace

bool BacklogMonitor::Window::has_long_queue(std::uint64_t limit) const {
  return request_count > limit * cycle_count || max_replica_backlog > kReplicaBacklogFactor * limit;
}

void BacklogMonitor::record_peer_refusal(std::uint8_t state, TimePoint now) {
  const int tick_count = state % kFloodFlag;
  refusal_end_time_ = std::max(refusal_end_time_, now + (tick_count - 1) * kRefusalTick);
  if (now < refusal_end_time_) {
    level_ = std::max(level_, OverloadLevel::kRefuseHeavy);
  }
  if ((state & kFloodFlag) != 0) {
    flood_end_time_ = now + kFloodTimeout;
  }
}

double BacklogMonitor::get_max_creation_credit() const {
  // After a stall, the connections of several seconds arrive together. A few thousand of them
  // lengthen no queue much.
  constexpr double kMaxStallBurst = 2048;
  const double usual_burst =
      recent_confirmation_count_ * to_seconds(kCreationBurstDuration) / to_seconds(kRecentDuration);
  return kMinCreationBurst +
         std::max(usual_burst, std::min(recent_confirmation_count_, kMaxStallBurst));
}

void BacklogMonitor::add_creation_credit(std::uint32_t request_count) {
  creation_credit_ =
      std::min(creation_credit_, get_max_creation_credit()) + creation_share_ * request_count;
}

void BacklogMonitor::update_creation_share(const Window& window, TimePoint now) {
  // Idle time does not count, so the traffic before a stall still applies after it.
  const double decay =
      window.request_count != 0 ? 1 - to_seconds(kWindowDuration) / to_seconds(kRecentDuration) : 1;
  recent_request_count_ = recent_request_count_ * decay + static_cast<double>(window.request_count);
  recent_confirmation_count_ =
      recent_confirmation_count_ * decay + static_cast<double>(window.confirmation_count);

  if (window.has_congested_network &&
      std::exchange(congestion_time_, now) < now - kLastingCongestionDuration) {
    congestion_start_time_ = now;
  }
  if (now < congestion_time_ + kRecoveryDuration &&
      (window.has_standing_stream || window.max_delay > kMaxRecoveredDelay)) {
    creation_credit_ = is_creation_limited() ? creation_credit_ : get_max_creation_credit();
    const double min_share = kMinCreationShare + kCreationsPerConfirmation *
                                                     recent_confirmation_count_ /
                                                     std::max(recent_request_count_, 1.0);
    const bool is_lasting = congestion_time_ >= congestion_start_time_ + kLastingCongestionDuration;
    creation_share_ =
        std::max(creation_share_ * kCreationShareFactor, min_share / (is_lasting ? 2 : 1));
  } else if (is_creation_limited()) {
    const Duration elapsed = now - window_end_time_ + kWindowDuration;
    creation_share_ *=
        std::exp2(std::min(to_seconds(elapsed) / to_seconds(kCreationShareDoublingTime), 8.0));
  }
  creation_share_ = std::min(creation_share_, 1.0);
  // Admitting the flood again would congest the network, and so refuse other connections too.
  has_network_flood_ =
      window.has_congested_network || (has_network_flood_ && now < own_flood_end_time_);
}

void BacklogMonitor::finish_window(TimePoint now) {
  const Window window = std::exchange(window_, {});
  update_creation_share(window, now);
  window_end_time_ = now + kWindowDuration;
  finished_cycle_count_ += window.cycle_count;
  queue_delay_.raise_baselines(kWindowDuration);

  const std::uint64_t limit = settings_.overload_queue_length;
  const bool is_backlogged =
      window.has_long_queue(window.has_refusal ? limit / kHysteresisDivisor : limit);
  backlog_window_count_ = is_backlogged ? backlog_window_count_ + 1 : 0;
  if (backlog_window_count_ >= kStandingWindowCount || has_network_flood_) {
    refusal_end_time_ = now + kHeavyRefusalDuration;
  }
  static_assert(kHeavyRefusalDuration / kRefusalTick < kFloodFlag);
  refusal_state_ = (std::max(refusal_end_time_, now) - now) / kRefusalTick |
                   (now < own_flood_end_time_ ? kFloodFlag : 0);

  const Duration delay = window.cycle_count != 0 ? window.min_delay : Duration{};
  const bool is_starved = delay > settings_.lease_duration;
  starved_window_count_ = is_starved ? starved_window_count_ + 1 : 0;
  min_lease_duration_ = starved_window_count_ >= kMinStarvedWindowCount
                            ? get_extended_lease_duration(settings_)
                            : Duration{};
  const bool is_delayed =
      window.has_long_queue(kRefuseAllFactor * limit) && delay > kMinStandingDelay;
  delayed_window_count_ = is_delayed ? delayed_window_count_ + 1 : 0;
  if (delayed_window_count_ == 1) {
    first_delay_ = delay;
  }
  // After a stall or a failover, the delay starts at its maximum and falls.
  if (delayed_window_count_ >= kStandingWindowCount &&
      delay >= std::max(first_delay_, get_overload_delay(settings_.max_hold))) {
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
