#include "service/migration/network_copy_pacer.h"

#include <algorithm>
#include <cmath>

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// A packet that meets a transfer crosses about five queues, and must not take 50 ms.
constexpr Duration kTargetDelay = 6ms;
constexpr Duration kRepairTargetDelay = 15ms;
/// With either target, the sum stays below the delay at which a link's window shrinks.
constexpr Duration kMaxBaseDelay = 12ms;
constexpr double kMaxBaseRateExponent = 0.25;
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
                                   std::optional<Duration> queueing_delay, bool is_repair) {
  if (!queueing_delay) {
    return;
  }
  const Duration target_delay = base_delay_ + (is_repair ? kRepairTargetDelay : kTargetDelay);
  const double error =
      std::min(to_seconds(*queueing_delay) / to_seconds(target_delay) - 1, kMaxExcessDelayRatio);
  excess_delay_ratio_ = std::max(error, 0.0);
  const Duration duration = entry_count * get_entry_interval();
  const double weight = to_seconds(std::min(duration, kDoublingTime)) / to_seconds(kDoublingTime);
  rate_exponent_ = get_rate_exponent() - error * weight;
  if (rate_exponent_ < kMaxBaseRateExponent) {
    const auto step = std::chrono::round<Duration>((*queueing_delay - base_delay_) * weight);
    base_delay_ = std::min(base_delay_ + step, kMaxBaseDelay);
  }
  next_copy_time_ = std::max(next_copy_time_, now_ - kMaxCredit) + duration;
}

Duration compute_congestion_pause(std::uint32_t entry_count,
                                  std::optional<Duration> queueing_delay) {
  return std::clamp(queueing_delay.value_or(Duration{}) - kTargetDelay, Duration{},
                    entry_count * kMaxEntryInterval);
}

}  // namespace flowring
