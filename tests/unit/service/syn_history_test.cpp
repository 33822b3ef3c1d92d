#include "service/admission/syn_history.h"

#include <gtest/gtest.h>

#include <random>

namespace flowring {
namespace {

using namespace std::chrono_literals;

class SynHistoryTest : public testing::Test {
 protected:
  /// Of the smallest history.
  static constexpr int kEntryCount = 1 << 19;

  SynHistoryTest() { history_.allocate_buckets(1); }

  FlowId draw_id() { return {{random_(), random_()}}; }

  /// Returns the share of the tuples of a flood's last 4 s that are found 1 s later.
  double measure_retained_share(int flood_rate, int duration_ms = 7000) {
    std::vector<FlowId> ids;
    int found_count = 0;
    for (int time_ms = 0; time_ms < duration_ms; ++time_ms, now_ += 1ms) {
      for (int index = 0; index < flood_rate / 1000; ++index) {
        history_.add_event(draw_id(), SynEvent::kRefused, now_);
      }
      history_.add_event(ids.emplace_back(draw_id()), SynEvent::kRefused, now_);
      found_count +=
          time_ms >= duration_ms - 4000 && history_.find_event(ids[time_ms - 1000], now_) ? 1 : 0;
    }
    return found_count / 4000.0;
  }

  SynHistory history_;
  std::mt19937_64 random_{1};
  TimePoint now_{1h};
};

TEST_F(SynHistoryTest, latest_event_is_found_with_its_age_until_it_expires) {
  const FlowId id = draw_id();
  EXPECT_FALSE(history_.find_event(id, now_));
  history_.add_event(id, SynEvent::kRefused, now_);
  history_.add_event(id, SynEvent::kReturnedCookie, now_ + 1s);
  const SynHistory::Match match = history_.find_event(id, now_ + 3s).value();
  EXPECT_EQ(match.event, SynEvent::kReturnedCookie);
  EXPECT_LT(std::chrono::abs(match.age - 2s), SynHistory::kTick);
  EXPECT_FALSE(history_.find_event(id, now_ + 10s));
}

TEST_F(SynHistoryTest, full_history_rarely_finds_an_absent_tuple) {
  for (int index = 0; index < 2 * kEntryCount; ++index) {
    history_.add_event(draw_id(), SynEvent::kReturnedCookie, now_);
  }
  int found_count = 0;
  for (int index = 0; index < 1'000'000; ++index) {
    found_count += history_.find_event(draw_id(), now_) ? 1 : 0;
  }
  EXPECT_LT(found_count, 20);
}

TEST_F(SynHistoryTest, flood_at_the_rated_load_displaces_under_1_percent) {
  EXPECT_GT(measure_retained_share(230'000), 0.99);
}

TEST_F(SynHistoryTest, flood_whose_entries_outlast_the_wrap_of_the_tick_displaces_none) {
  EXPECT_EQ(measure_retained_share(kEntryCount / 18, 25'000), 1);
}

TEST_F(SynHistoryTest, larger_flood_displaces_only_its_excess) {
  EXPECT_GT(measure_retained_share(4 * 230'000), 0.24);
}

TEST_F(SynHistoryTest, cookie_is_recorded_in_a_full_history) {
  measure_retained_share(2 * kEntryCount);
  for (int index = 0; index < 100; ++index) {
    const FlowId id = draw_id();
    history_.add_event(id, SynEvent::kReturnedCookie, now_);
    EXPECT_TRUE(history_.find_event(id, now_));
  }
}

}  // namespace
}  // namespace flowring
