#include "service/admission/backlog_monitor.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

class BacklogMonitorTest : public testing::Test {
 protected:
  /// Runs one cycle a millisecond, and returns the highest level.
  OverloadLevel run_cycles(Duration duration, std::uint32_t queue_length, Duration delay = {},
                           Duration delay_change_per_ms = {}) {
    OverloadLevel max_level = OverloadLevel::kNone;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      monitor_.record_cycle(queue_length, sender_, now_ + settings_.max_hold - delay, now_);
      monitor_.advance_time(now_);
      max_level = std::max(max_level, monitor_.get_level());
      delay += delay_change_per_ms;
    }
    return max_level;
  }

  Settings settings_;
  BacklogMonitor monitor_{settings_};
  TimePoint now_{1h};
  NodeId sender_ = 1;
};

TEST_F(BacklogMonitorTest, repeated_bursts_are_not_overload) {
  for (int burst = 0; burst < 20; ++burst) {
    now_ += 100ms;
    EXPECT_EQ(run_cycles(150ms, 8000, 100ms, -500us), OverloadLevel::kNone);
    EXPECT_EQ(run_cycles(50ms, 20), OverloadLevel::kNone);
  }
}

TEST_F(BacklogMonitorTest, network_delay_without_a_queue_is_not_overload) {
  EXPECT_EQ(run_cycles(5s, 20, 300ms), OverloadLevel::kNone);
}

TEST_F(BacklogMonitorTest, congested_network_limits_new_connections_for_seconds) {
  // Each of 32 requests a millisecond would open a connection.
  const auto count_admissions = [&](int duration_ms, bool is_congested, Duration delay = {}) {
    int count = 0;
    for (int time_ms = 0; time_ms < duration_ms; ++time_ms) {
      if (is_congested) {
        monitor_.record_congested_network(true);
      }
      run_cycles(1ms, 32, delay);
      for (int index = 0; index < 32; ++index) {
        count += monitor_.admit_creation() ? 1 : 0;
      }
    }
    return count;
  };
  EXPECT_EQ(count_admissions(100, false, 100ms), 3200);
  count_admissions(300, true);
  EXPECT_EQ(count_admissions(100, true), 100);
  EXPECT_EQ(monitor_.get_level(), OverloadLevel::kRefuseHeavy);
  EXPECT_EQ(count_admissions(5000, false, 100ms), 5000);
  count_admissions(10'100, false, 100ms);
  EXPECT_EQ(count_admissions(100, false, 100ms), 3200);
  EXPECT_EQ(monitor_.get_level(), OverloadLevel::kNone);
}

TEST_F(BacklogMonitorTest, congested_network_refuses_no_connection_of_the_usual_traffic) {
  // Of the 8 requests of a millisecond, one opens a connection. No reply passes the congestion.
  for (int time_ms = 0; time_ms < 6000; ++time_ms) {
    time_ms < 4000 ? monitor_.record_confirmation() : monitor_.record_congested_network(true);
    run_cycles(1ms, 8);
    ASSERT_TRUE(monitor_.admit_creation());
  }
  // The connections of a stall of 2 s arrive together.
  for (int count = 0; count < 2000; ++count) {
    ASSERT_TRUE(monitor_.admit_creation());
  }
}

// The usual connections fill three quarters of the link, so it carries a third more.
TEST_F(BacklogMonitorTest, lasting_congestion_limits_a_scan_to_the_capacity_of_the_link) {
  int admitted_count = 0;
  for (int time_ms = 0; time_ms < 30'000; ++time_ms) {
    // Of the 8 requests of a millisecond, one opens a connection. The scan adds 2 SYNs and 2 RSTs.
    const bool has_scan = time_ms >= 10'000;
    monitor_.record_confirmation();
    if (has_scan) {
      monitor_.record_congested_network(true);
    }
    run_cycles(1ms, has_scan ? 12 : 8);
    for (int index = 0; index < (has_scan ? 3 : 1); ++index) {
      admitted_count += monitor_.admit_creation() && time_ms >= 27'000 ? 1 : 0;
    }
  }
  ASSERT_TRUE(monitor_.is_creation_limited());
  EXPECT_LE(admitted_count, 4000);
}

TEST_F(BacklogMonitorTest, queue_of_copies_limits_no_new_connection) {
  for (int time_ms = 0; time_ms < 1000; ++time_ms) {
    monitor_.record_congested_network(/*is_caused_by_creations=*/false);
    run_cycles(1ms, 8, 100ms);
  }
  EXPECT_FALSE(monitor_.is_creation_limited());
}

TEST_F(BacklogMonitorTest, packets_are_delayed_only_while_they_queue) {
  run_cycles(10s, 20, 3ms);
  EXPECT_FALSE(monitor_.get_queue_delay().are_packets_delayed(now_ - 1ms));
  run_cycles(5ms, 20, 20ms);
  EXPECT_TRUE(monitor_.get_queue_delay().are_packets_delayed(now_ - 1ms));
  EXPECT_FALSE(monitor_.get_queue_delay().are_packets_delayed(now_ + 10ms));
  run_cycles(20ms, 20, 5ms);
  EXPECT_FALSE(monitor_.get_queue_delay().are_packets_delayed(now_ - 1ms));
}

TEST_F(BacklogMonitorTest, each_link_has_its_own_network_delay) {
  // Alternates between a local and a remote interface card.
  const auto count_delayed_cycles = [&](Duration local_delay, Duration remote_delay) {
    int count = 0;
    for (int cycle = 0; cycle < 200; ++cycle) {
      sender_ = 1 + cycle % 2;
      run_cycles(1ms, 20, sender_ == 1 ? local_delay : remote_delay);
      count += monitor_.get_queue_delay().are_packets_delayed(now_ - 1ms) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_delayed_cycles(10us, 3ms), 0);
  EXPECT_GT(count_delayed_cycles(3ms, 3ms), 190);
  EXPECT_GT(count_delayed_cycles(10us, 20ms), 190);
}

TEST_F(BacklogMonitorTest, leases_outlast_the_time_slices_of_a_starved_card) {
  for (int slice = 0; slice < 5; ++slice) {
    now_ += 44ms;
    run_cycles(4ms, 8000, 44ms);
  }
  EXPECT_GT(monitor_.get_min_lease_duration(), 2 * 48ms);
  run_cycles(41ms, 20);
  EXPECT_EQ(monitor_.get_min_lease_duration(), 0ms);
}

TEST_F(BacklogMonitorTest, one_stall_or_an_idle_period_extends_no_lease) {
  now_ += 500ms;
  run_cycles(50ms, 8000, 500ms, -10ms);
  EXPECT_EQ(monitor_.get_min_lease_duration(), 0ms);
  for (int window = 0; window < 10; ++window) {
    monitor_.advance_time(now_ += 20ms);
    EXPECT_EQ(monitor_.get_min_lease_duration(), 0ms);
  }
}

TEST_F(BacklogMonitorTest, closed_loop_refuses_only_heavy_addresses) {
  EXPECT_EQ(run_cycles(60s, 8000, 20ms), OverloadLevel::kRefuseHeavy);
}

// The windows of all clients accumulate at the slowest card, and the delay then stays constant.
TEST_F(BacklogMonitorTest, closed_loop_that_accumulates_at_one_card_refuses_only_heavy_addresses) {
  EXPECT_EQ(run_cycles(1s, 8000, 0ms, 220us), OverloadLevel::kRefuseHeavy);
  EXPECT_EQ(run_cycles(10s, 8000, 220ms), OverloadLevel::kRefuseHeavy);
}

TEST_F(BacklogMonitorTest, short_max_hold_lowers_the_delay_that_refuses_all) {
  settings_.max_hold = 400ms;
  EXPECT_EQ(run_cycles(1s, 8000, 120ms), OverloadLevel::kRefuseAll);
}

TEST_F(BacklogMonitorTest, draining_a_long_stall_refuses_only_heavy_addresses) {
  run_cycles(1s, 20);
  now_ += 600ms;
  EXPECT_EQ(run_cycles(2s, 8000, 600ms, -300us), OverloadLevel::kRefuseHeavy);
}

TEST_F(BacklogMonitorTest, growing_delay_refuses_all_until_it_falls) {
  EXPECT_EQ(run_cycles(1s, 8000, 0ms, 300us), OverloadLevel::kRefuseAll);
  run_cycles(40ms, 8000, 50ms);
  EXPECT_EQ(monitor_.get_level(), OverloadLevel::kRefuseHeavy);
}

TEST_F(BacklogMonitorTest, chain_of_cards_starts_and_ends_its_refusal_together) {
  run_cycles(1s, 8000);
  std::vector<BacklogMonitor> cards{monitor_};
  while (cards.size() < 5) {
    cards.emplace_back(settings_);
  }
  std::vector<int> refusal_durations_ms(cards.size());
  for (const TimePoint end = now_ + 20s; now_ < end; now_ += 1ms) {
    for (std::size_t index = 0; index < cards.size(); ++index) {
      cards[index].advance_time(now_);
      refusal_durations_ms[index] += cards[index].get_level() != OverloadLevel::kNone ? 1 : 0;
      if (index != 0) {
        cards[index].record_peer_refusal(cards[index - 1].get_refusal_state(), now_);
        cards[index - 1].record_peer_refusal(cards[index].get_refusal_state(), now_);
      }
    }
  }
  for (const int duration_ms : refusal_durations_ms) {
    EXPECT_NEAR(duration_ms, 5000, 300);
  }
}

TEST_F(BacklogMonitorTest, refusal_ends_with_the_queue) {
  run_cycles(1s, 8000);
  run_cycles(6s, 20);
  EXPECT_EQ(monitor_.get_level(), OverloadLevel::kNone);
  EXPECT_EQ(run_cycles(100ms, 8000), OverloadLevel::kNone);
}

}  // namespace
}  // namespace flowring
