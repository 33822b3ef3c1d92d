#pragma once

#include <cstdint>

#include "base/clock.h"
#include "service/limits/active_limits.h"
#include "wire/message.h"

// Messages between a service card and the aggregator of a subscriber, on Channel::kData. Each is a
// MessageHeader and an array of one kind of item. Any item may be lost. See docs/protocol.md.

namespace flowring {

/// A card asks for a poll, because the subscriber has used its allowance there.
struct LimitAlert {
  static constexpr MessageType kType = MessageType::kLimitAlerts;

  SubscriberId subscriber = 0;
  LimitId limit = 0;
  std::uint32_t padding = 0;
};

/// The aggregator asks a card for a LimitReport.
struct LimitPoll {
  static constexpr MessageType kType = MessageType::kLimitPolls;

  SubscriberId subscriber = 0;
  LimitId limit = 0;
  std::uint32_t round = 0;
  /// A card counts only the partitions whose term is not later, so no two count the same one.
  RingVersion ring_version = 0;
  std::uint32_t padding = 0;
};

struct LimitReport {
  static constexpr MessageType kType = MessageType::kLimitReports;

  SubscriberId subscriber = 0;
  LimitId limit = 0;
  std::uint32_t round = 0;
  /// On the sender's clock.
  std::int64_t time_ns = 0;
  /// The open connections, or for a rate the packets since the previous report.
  std::uint32_t count = 0;

  // Only for a rate.
  /// The part of `count` that the limit has let pass.
  std::uint32_t admitted_count = 0;
  /// Of the oldest of those packets.
  float age_seconds = 0;
  /// What remains of LimitDirective::used_tokens, for an aggregator that has no state.
  float used_tokens = 0;
};

/// The aggregator's answer to a LimitReport.
struct LimitDirective {
  static constexpr MessageType kType = MessageType::kLimitDirectives;

  SubscriberId subscriber = 0;
  LimitId limit = 0;
  /// If not 0, the next poll follows within this time.
  std::uint32_t poll_interval_ms = 0;
  /// LimitReport::time_ns. Durations count from then, so a delay extends none.
  std::int64_t report_time_ns = 0;
  /// For this long, the limit lets only `admission_probability` of the packets pass.
  float limited_seconds = 0;
  float admission_probability = 0;
  /// The connections or tokens that remain for all cards together. Negative for a rate debt.
  float headroom = 0;
  /// A lower bound on the tokens that a single bucket would lack.
  float used_tokens = 0;
};

static_assert(sizeof(LimitAlert) == 16 && sizeof(LimitPoll) == 24 && sizeof(LimitReport) == 40 &&
              sizeof(LimitDirective) == 40);

/// Converts a duration of a message. The result cannot overflow a TimePoint.
inline Duration to_bounded_duration(double seconds) {
  constexpr double kMaxSeconds = 1e7;
  return Duration(seconds > 0 ? static_cast<std::int64_t>(std::min(seconds, kMaxSeconds) * 1e9)
                              : 0);
}

}  // namespace flowring
