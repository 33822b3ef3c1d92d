#include "service/network_copy_pacer.h"

#include <algorithm>
#include <cmath>

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// A packet that meets a transfer crosses about five queues, and must not take 50 ms.
constexpr Duration kTargetDelay = 6ms;
/// About 0.9 MB/s, so that a repair also ends on a network that is always congested.
constexpr Duration kMaxEntryInterval = 64us;
/// The controller learns the rate from heartbeats, so it must change more slowly than they arrive.
constexpr Duration kDoublingTime = 250ms;
/// A card is idle between the controller's steps, and must keep its rate meanwhile.
constexpr Duration kUnusedHalvingTime = 1s;
constexpr double kMaxExcessDelayRatio = 4;
constexpr Duration kMaxCredit = 2ms;

}  // namespace

double NetworkCopyPacer::get_rate_exponent() const {
  const Duration unused_time = std::max(now_ - kMaxCredit - next_copy_time_, Duration{});
  return std::max(rate_exponent_ - to_seconds(unused_time) / to_seconds(kUnusedHalvingTime), 0.0);
}

Duration NetworkCopyPacer::get_entry_interval() const {
  return std::chrono::ceil<Duration>(
      kMaxEntryInterval / std::exp2(std::max(get_rate_exponent() - excess_delay_ratio_, 0.0)));
}

void NetworkCopyPacer::record_copy(std::uint32_t entry_count,
                                   std::optional<Duration> queueing_delay) {
  if (!queueing_delay) {
    return;
  }
  const double error =
      std::min(to_seconds(*queueing_delay) / to_seconds(kTargetDelay) - 1, kMaxExcessDelayRatio);
  excess_delay_ratio_ = std::max(error, 0.0);
  const Duration duration = entry_count * get_entry_interval();
  rate_exponent_ = get_rate_exponent() - error * to_seconds(std::min(duration, kDoublingTime)) /
                                             to_seconds(kDoublingTime);
  next_copy_time_ = std::max(next_copy_time_, now_ - kMaxCredit) + duration;
}

Duration compute_congestion_pause(std::uint32_t entry_count,
                                  std::optional<Duration> queueing_delay) {
  return std::clamp(queueing_delay.value_or(Duration{}) - kTargetDelay, Duration{},
                    entry_count * kMaxEntryInterval);
}

}  // namespace flowring
