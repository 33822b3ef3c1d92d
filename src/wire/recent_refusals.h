#pragma once

#include <utility>

#include "base/clock.h"
#include "wire/request_messages.h"

namespace flowring {

/// Rule 18: remembers when a card last left a packet undecided that later ones may overtake. A
/// re-sent packet without a result has then not necessarily run before its ingress's next write.
class RecentRefusals {
 public:
  /// Takes any verdict or reply code.
  static constexpr bool is_refusal(Verdict verdict) {
    const Action action = get_action(verdict);
    return action == Action::kRefused || action == Action::kTimeout || verdict == kLateReply;
  }

  void record_verdict(Verdict verdict) {
    if (is_refusal(verdict)) [[unlikely]] {
      record_refusal();
    }
  }
  void record_refusal() { has_undated_refusal_ = true; }

  /// Dates the refusals since the previous call. Call it in each duty cycle.
  void advance_clock(TimePoint now) {
    if (std::exchange(has_undated_refusal_, false)) [[unlikely]] {
      refusal_time_ = now;
    }
  }

  bool has_refusal_within(Duration duration, TimePoint now) const {
    return has_undated_refusal_ || refusal_time_ >= now - duration;
  }

 private:
  bool has_undated_refusal_ = false;
  TimePoint refusal_time_ = TimePoint::min();
};

}  // namespace flowring
