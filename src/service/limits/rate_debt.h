#pragma once

#include <algorithm>

#include "service/limits/limit_messages.h"

// A subscriber's debt is the tokens that all cards have admitted beyond a single bucket's, which is
// a negative LimitDirective::headroom. See journal/decisions/subscriber-limits.md.

namespace flowring {

/// Returns the debt up to which cards admit packets while they enforce a debt.
inline double get_permitted_debt(const ActiveLimit& limit) {
  constexpr double kDebtSeconds = 1;
  constexpr double kMinDebtTokens = 10;
  return std::max(limit.tokens_per_second * kDebtSeconds, kMinDebtTokens);
}

/// Returns true if `headroom` is a debt that starts enforcement. A steady excess causes less.
inline bool is_large_debt(double headroom, const ActiveLimit& limit) {
  return -headroom > get_permitted_debt(limit) / 2;
}

/// Returns how long cards enforce a debt after a directive with `headroom`.
inline Duration get_debt_enforcement_duration(double headroom, const ActiveLimit& limit) {
  // A pulse that starts later than this after the repayment counts as a new flood.
  constexpr double kMaxPulseIntervalSeconds = 10;
  return to_bounded_duration(kMaxPulseIntervalSeconds +
                             std::max(-headroom, 0.0) / limit.tokens_per_second);
}

}  // namespace flowring
