#include "traffic/replay/overload_throttle.h"

#include <gtest/gtest.h>

#include "service/admission/backlog_monitor.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Verdict kRefusal = make_verdict(Action::kRefused, Reason::kOverload);
constexpr Verdict kEstablished = make_verdict(Action::kAccept, Reason::kEstablished);

class OverloadThrottleTest : public testing::Test {
 protected:
  /// Keeps a card's queue long except in pauses. Returns whether the card refused at any time.
  bool is_overloaded_during(Duration duration, Verdict verdict) {
    bool is_overloaded = false;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      throttle_.advance_time(now_);
      active_time_ = throttle_.is_paused() ? active_time_ : now_;
      if (now_ <= active_time_ + drain_duration_) {
        card_.record_cycle(4096, 1, now_ + settings_.max_hold, now_);
        is_retried_ = throttle_.record_verdict(verdict);
      }
      card_.advance_time(now_);
      is_overloaded |= card_.get_level() != OverloadLevel::kNone;
    }
    return is_overloaded;
  }

  Settings settings_;
  BacklogMonitor card_{settings_};
  OverloadThrottle throttle_;
  TimePoint now_;
  TimePoint active_time_;
  /// How long the card needs for the packets that are in flight at the start of a pause.
  Duration drain_duration_{};
  bool is_retried_ = false;
};

TEST_F(OverloadThrottleTest, scan_never_overloads_a_card) {
  EXPECT_FALSE(is_overloaded_during(10s, make_verdict(Action::kAccept, Reason::kNew)));
}

TEST_F(OverloadThrottleTest, scan_does_not_overload_a_card_that_needs_the_pause_for_its_queue) {
  drain_duration_ = 60ms;
  EXPECT_FALSE(is_overloaded_during(10s, make_verdict(Action::kAccept, Reason::kNew)));
}

TEST_F(OverloadThrottleTest, scan_does_not_overload_a_starved_card) {
  drain_duration_ = 150ms;
  EXPECT_FALSE(is_overloaded_during(10s, make_verdict(Action::kAccept, Reason::kNew)));
}

TEST_F(OverloadThrottleTest, saved_packets_run_at_full_speed_until_a_refusal) {
  EXPECT_TRUE(is_overloaded_during(1s, kEstablished));
  is_overloaded_during(6s, kRefusal);
  EXPECT_TRUE(is_retried_);
  EXPECT_FALSE(is_overloaded_during(10s, kEstablished));
}

TEST_F(OverloadThrottleTest, refusals_are_reported_while_an_overload_persists) {
  is_overloaded_during(16s, kRefusal);
  EXPECT_FALSE(is_retried_);
  is_overloaded_during(1s, kEstablished);
  is_overloaded_during(1s, kRefusal);
  EXPECT_TRUE(is_retried_);
}

}  // namespace
}  // namespace flowring
