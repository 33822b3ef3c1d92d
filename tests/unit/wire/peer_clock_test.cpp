#include "wire/peer_clock.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

TEST(PeerClockTest, deadline_allows_for_a_peer_clock_that_is_one_percent_slower) {
  PeerClock clock;
  clock.record_reading(0, TimePoint(50s));
  EXPECT_EQ(Duration(clock.compute_deadline(TimePoint(52s), TimePoint(51s))), 1990ms);
}

TEST(PeerClockTest, delayed_reading_does_not_lower_the_bound) {
  PeerClock clock;
  clock.record_reading(0, TimePoint(50s));
  clock.record_reading(1, TimePoint(53s));
  EXPECT_EQ(Duration(clock.compute_deadline(TimePoint(53s), TimePoint(53s))), 2970ms);
}

TEST(PeerClockTest, deadline_is_expired_without_a_recent_reading) {
  PeerClock clock;
  EXPECT_EQ(clock.compute_deadline(TimePoint(1s), TimePoint(0s)), PeerClock::kExpiredDeadline);
  clock.record_reading(0, TimePoint(0s));
  EXPECT_EQ(clock.compute_deadline(TimePoint(61s), TimePoint(60s)), PeerClock::kExpiredDeadline);
}

}  // namespace
}  // namespace flowring
