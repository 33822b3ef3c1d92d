#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "flowring/verdict.h"

namespace flowring {

/// Keeps an unpaced replay from being refused as a flood. Free of I/O.
///
/// A service card whose queue stays long for 200 ms refuses the addresses with many unanswered
/// connections. So the replay pauses after each interval in which most packets opened connections,
/// and after every interval once it has been refused. See journal/decisions/capture-replay.md.
class OverloadThrottle {
 public:
  /// An active interval and the wait for its last verdict take about kMaxBusyDuration at most.
  static constexpr Duration kMinActiveInterval = std::chrono::milliseconds(10);
  static constexpr Duration kMaxActiveInterval = std::chrono::milliseconds(100);
  static constexpr Duration kMaxBusyDuration = std::chrono::milliseconds(150);
  /// From the last verdict. Spans a whole 20 ms window of every card.
  static constexpr Duration kPause = std::chrono::milliseconds(60);
  /// Cards refuse for 5 s after an overload. One that lasts this long has another cause.
  static constexpr Duration kMaxRetryDuration = std::chrono::seconds(15);

  /// Returns true if an active interval begins. The caller then submits the refused packets again.
  bool advance_time(TimePoint now) {
    now_ = now;
    if (now < end_time_) {
      return false;
    }
    if (is_paused_) {
      const Duration drain_duration = end_time_ - kPause - start_time_;
      active_interval_ =
          std::clamp(kMaxBusyDuration - drain_duration, kMinActiveInterval, kMaxActiveInterval);
    } else {
      overload_start_time_ =
          has_refusal_ ? std::optional(overload_start_time_.value_or(now)) : std::nullopt;
      retries_packets_ = now - overload_start_time_.value_or(now) < kMaxRetryDuration;
      was_refused_ |= has_refusal_;
    }
    is_paused_ = !is_paused_ && (was_refused_ || 2 * new_count_ > verdict_count_);
    start_time_ = now;
    end_time_ = now + (is_paused_ ? kPause : active_interval_);
    has_refusal_ = false;
    new_count_ = verdict_count_ = 0;
    return !is_paused_;
  }

  bool is_paused() const { return is_paused_; }

  /// Returns true if `verdict` is a refusal that a later attempt may avoid.
  bool record_verdict(Verdict verdict) {
    // A slow card is idle only after its last verdict.
    if (is_paused_) {
      end_time_ = now_ + kPause;
    }
    ++verdict_count_;
    new_count_ += verdict == make_verdict(Action::kAccept, Reason::kNew) ? 1 : 0;
    const bool is_refused = get_reason(verdict) == Reason::kOverload;
    has_refusal_ |= is_refused;
    return is_refused && retries_packets_;
  }

 private:
  TimePoint now_;
  /// Of the current interval or pause, as are the next four.
  TimePoint start_time_;
  TimePoint end_time_ = TimePoint::min();
  std::uint64_t verdict_count_ = 0;
  std::uint64_t new_count_ = 0;
  bool has_refusal_ = false;
  bool is_paused_ = false;
  /// It is short until a pause has measured the cards.
  Duration active_interval_ = kMinActiveInterval;
  bool was_refused_ = false;
  bool retries_packets_ = true;
  /// Since when every active interval has had a refusal.
  std::optional<TimePoint> overload_start_time_;
};

}  // namespace flowring
