#include "service/limits/rate_controller.h"

#include <algorithm>
#include <cmath>

#include "service/limits/rate_debt.h"

namespace flowring {
namespace {

/// The largest excess that is repaid, as a duration of the limit's rate.
constexpr double kMaxDebtSeconds = 10;
constexpr double kPollSeconds = to_seconds(RateController::kPollInterval);
constexpr double kMinWindowSeconds = 0.001;

}  // namespace

LimitDecision RateController::apply_reports(const ActiveLimit& limit,
                                            std::span<LimitReport> reports, TimePoint now) {
  const double rate = limit.tokens_per_second;
  const auto select_higher = [&](const LeakyBucket& left, const LeakyBucket& right) {
    return left.get_level(rate, now) >= right.get_level(rate, now) ? left : right;
  };

  // The packets of the reports up to any age give a lower bound, and so do all of them together
  // with those of earlier rounds.
  std::ranges::sort(reports, {}, &LimitReport::age_seconds);
  LeakyBucket window{0, now};
  LeakyBucket highest = window;
  double admitted_count = 0;
  double reported_level = 0;
  for (const LimitReport& report : reports) {
    if (report.count != 0) {
      window = {window.level + report.count, now - to_bounded_duration(report.age_seconds)};
      highest = select_higher(highest, window);
    }
    admitted_count += report.admitted_count;
    reported_level = std::max<double>(reported_level, report.used_tokens);
  }
  const double window_seconds = to_seconds(now - window.time);
  if (!std::exchange(has_state_, true)) {
    offered_ = {reported_level > 0 ? reported_level + rate * window_seconds : 0, window.time};
    admitted_ = offered_;
  }
  offered_ =
      select_higher({offered_.level + window.level, std::min(offered_.time, window.time)}, highest);

  const double dropped_count = std::ceil(offered_.get_level(rate, now) - limit.burst);
  const bool is_repeated_excess = dropped_count > 0 && now >= limited_until_ &&
                                  is_large_debt(limit.burst - admitted_.level, limit);
  if (dropped_count > 0) {
    // All packets may have arrived at the start of the window.
    offered_ = {offered_.get_level(rate, now) - dropped_count, window.time};
    limited_until_ = std::max(limited_until_, window.time + kMaxLimitedDuration);
  }
  const double used_tokens = offered_.get_level(rate, now);

  const double sample =
      window.level / std::max({to_seconds(now - admitted_.time), kMinWindowSeconds});
  offered_per_second_ = std::max(sample, (sample + offered_per_second_) / 2);
  const double idle_level = std::max(admitted_.get_level(rate, window.time), -rate * kPollSeconds);
  admitted_ = {std::min(std::max({idle_level + admitted_count - rate * window_seconds, used_tokens,
                                  -rate * kPollSeconds}),
                        limit.burst + std::max(rate * kMaxDebtSeconds, 1.0)),
               now};

  const double headroom = limit.burst - admitted_.level;
  if (is_repeated_excess) {
    // Each card admits at least one packet of a pulse, which can exceed the rate in total.
    limited_until_ = std::max(
        limited_until_, now + to_bounded_duration((-headroom - get_permitted_debt(limit)) / rate));
  }
  const double available = headroom + rate * kPollSeconds;
  LimitDecision decision{
      .headroom = std::min(headroom, limit.burst),
      .used_tokens = used_tokens,
      .needs_poll = now < limited_until_ || dropped_count > 0 || (headroom < 0 && sample > 0)};
  if (now < limited_until_) {
    decision.limited_until = limited_until_;
    decision.admission_probability =
        available < 1 ? 0 : available / std::max(offered_per_second_ * kPollSeconds, available);
  }
  if (decision.admission_probability == 0 && used_tokens > limit.burst - 1) {
    // A single bucket would be empty until then.
    decision.limited_until =
        std::max(decision.limited_until,
                 now + to_bounded_duration((used_tokens - (limit.burst - 1)) / rate));
  }
  return decision;
}

}  // namespace flowring
