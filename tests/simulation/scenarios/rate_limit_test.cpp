// `limit rate` applies to a subscriber's packets on all cards together.

#include <numeric>

#include "simulation/scenarios/limit_scenario.h"

namespace flowring::simulation {
namespace {

class RateLimitTest : public LimitScenario {
 protected:
  static std::string make_rate_rules(int rate, int burst) {
    return make_rules(fmt::format("limit rate over {}/second burst {} packets", rate, burst));
  }

  RateSummary check_subscriber(std::uint32_t subscriber, double rate, double burst) {
    const std::vector packets = client_->list_packets(subscriber);
    const RateSummary summary = check_rate_history(packets, rate, burst);
    fmt::print("rate={} burst={} offered={} accepted={} expected={} max_in_10_s={}\n", rate, burst,
               packets.size(), summary.accepted_count, summary.expected_count,
               summary.max_window_count);
    return summary;
  }

  /// The burst, and 20% more than the rate. A limit may also be stricter by as much.
  void expect_bounded_excess(std::uint32_t subscriber, double rate, double burst) {
    const RateSummary summary = check_subscriber(subscriber, rate, burst);
    EXPECT_LE(summary.max_window_count, burst + 12 * rate);
    EXPECT_GE(summary.accepted_count, 0.8 * static_cast<double>(summary.expected_count));
  }

  /// Returns the accepted count of each pulse. A pulse has 1,500 packets for each second of
  /// `interval`, and at most 1,500, at 200,000 a second.
  std::vector<std::int64_t> send_pulses(std::uint32_t subscriber, Duration interval,
                                        Duration duration) {
    const auto packet_count =
        static_cast<std::uint32_t>(1500 * std::min(to_seconds(interval), 1.0));
    std::vector<std::int64_t> accepted_counts;
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      bool has_interval_ended = false;
      environment_.schedule_event(interval, [&] { has_interval_ended = true; });
      accepted_counts.push_back(open_flows({.subscriber = subscriber}, packet_count, 200'000));
      EXPECT_TRUE(environment_.run_until([&] { return has_interval_ended; }, 2 * interval));
    }
    return accepted_counts;
  }
};

TEST_F(RateLimitTest, excess_of_48_cards_is_bounded) {
  start_cluster(make_config(48), "");
  std::uint32_t subscriber = 0;
  for (const auto& [rate, burst] : {std::pair(100, 300), {100, 5}, {500, 5}}) {
    load_rules(make_rate_rules(rate, burst));
    const std::uint32_t first_subscriber = subscriber;
    for (const double offered : {0.9 * rate, 1.3 * rate, 2.0 * rate, 3000.0}) {
      client_->start_flows({.subscriber = subscriber, .is_ipv6 = subscriber % 2 == 0},
                           static_cast<std::uint32_t>(11 * offered), offered, offered < rate);
      ++subscriber;
    }
    client_->wait_for_verdicts();
    for (std::uint32_t index = first_subscriber; index < subscriber; ++index) {
      expect_bounded_excess(index, rate, burst);
    }
  }
}

TEST_F(RateLimitTest, sudden_flood_repays_its_excess) {
  start_cluster(make_config(48), make_rate_rules(100, 300));
  open_flows({.subscriber = 1}, 10'000, 100'000);
  open_flows({.subscriber = 1}, 10'000, 1000);
  expect_bounded_excess(1, 100, 300);
}

TEST_F(RateLimitTest, subscriber_that_slows_down_repays_nothing) {
  start_cluster(make_config(12), make_rate_rules(100, 20));
  EXPECT_GT(open_flows({.subscriber = 1}, 2000, 1'000'000), 100);
  environment_.run_for(300ms);
  EXPECT_EQ(open_flows({.subscriber = 1}, 200, 90), 200);
}

// The first pulse is a sudden flood. check_rate_history() does not apply, because a debt denies
// packets of a pulse before a single bucket would be empty.
TEST_F(RateLimitTest, excess_of_pulses_is_bounded_for_each_interval) {
  for (const auto& [card_count, burst] : {std::pair(4U, 300), {48, 300}, {48, 5}}) {
    start_cluster(make_config(card_count), make_rate_rules(100, burst));
    std::uint32_t subscriber = 0;
    for (const Duration interval : {200ms, 280ms, 400ms, 1000ms, 2500ms, 5000ms}) {
      SCOPED_TRACE(
          fmt::format("card_count={} burst={} interval_ms={}", card_count, burst, interval / 1ms));
      const std::vector counts = send_pulses(++subscriber, interval, 16s);
      const std::ptrdiff_t window_pulse_count = (10s + interval - 1ns) / interval;
      std::int64_t max_window_count = 0;
      for (auto first = counts.begin() + 1; counts.end() - first >= window_pulse_count; ++first) {
        max_window_count =
            std::max(max_window_count, std::reduce(first, first + window_pulse_count));
      }
      const std::int64_t accepted_count = std::reduce(counts.begin(), counts.end());
      fmt::print("card_count={} burst={} interval_ms={} first={} accepted={} max_in_10_s={}\n",
                 card_count, burst, interval / 1ms, counts.front(), accepted_count,
                 max_window_count);
      EXPECT_LE(max_window_count, burst + 1200);
      const double refill_count = std::min<double>(100 * to_seconds(interval), burst);
      EXPECT_GE(accepted_count, 0.8 * refill_count * static_cast<double>(counts.size()));
    }
  }
}

TEST_F(RateLimitTest, debt_of_pulses_ends) {
  start_cluster(make_config(12), make_rate_rules(100, 300));
  send_pulses(1, 1s, 4s);
  environment_.run_for(9s);
  EXPECT_EQ(open_flows({.subscriber = 1}, 90, 90), 90);
  environment_.run_for(11s);
  EXPECT_EQ(open_flows({.subscriber = 1}, 300, 200'000), 300);
}

TEST_F(RateLimitTest, low_rate_is_nearly_exact_for_few_subscribers) {
  start_cluster(make_config(12), make_rules("limit rate over 10/minute"));
  client_->start_flows({.subscriber = 1}, 120, 1);
  client_->start_flows({.subscriber = 2}, 2400, 20);
  client_->start_flows({.subscriber = 3}, 18, 0.15, /*is_even=*/true);
  client_->wait_for_verdicts();
  for (const std::uint32_t subscriber : {1, 2, 3}) {
    const RateSummary summary = check_subscriber(subscriber, 10.0 / 60, 5);
    EXPECT_LE(summary.accepted_count, summary.expected_count + 2);
    EXPECT_GE(summary.accepted_count, summary.expected_count * 2 / 3);
  }
}

TEST_F(RateLimitTest, plain_limit_is_shared_by_all_addresses_and_unknown_segments) {
  start_cluster(make_config(12), "ct state invalid limit rate 200/second accept");
  std::vector<const SubscriberPacket*> packets;
  for (std::uint32_t index = 0; index < 5000; ++index) {
    packets.push_back(&client_->submit_packet({index, index, PacketKind::kData}));
    environment_.run_for(1ms);
  }
  client_->wait_for_verdicts();
  EXPECT_NEAR(std::ranges::count_if(
                  packets, [](const auto* packet) { return packet->has_action(Action::kAccept); }),
              1000, 100);
}

TEST_F(RateLimitTest, packets_of_one_unreplied_flow_are_limited_at_once_and_keep_their_record) {
  start_cluster(make_config(4), make_rate_rules(10, 5));
  const SubscriberPacket datagram{.subscriber = 1, .kind = PacketKind::kData, .is_udp = true};
  for (int index = 0; index < 100; ++index) {
    client_->submit_packet(datagram);
  }
  client_->wait_for_verdicts();
  EXPECT_EQ(check_subscriber(1, 10, 5).accepted_count, 5);
  EXPECT_EQ(continue_flows(1, PacketKind::kData, true), 1);
}

TEST_F(RateLimitTest, resent_packet_takes_no_second_token) {
  start_cluster(make_config(4), "limit rate over 1/hour burst 20 packets drop");
  lose_verdicts(0);
  // No result repeats the verdict of a packet that changes no record.
  const SubscriberPacket datagram{1, 1, PacketKind::kData, false, true, false, 0};
  for (int index = 0; index < 10; ++index) {
    client_->submit_packet(datagram);
  }
  client_->wait_for_verdicts();
  EXPECT_EQ(open_flows({.subscriber = 2}, 15, 20), 10);
}

TEST_F(RateLimitTest, resent_packet_that_a_limit_dropped_is_not_accepted_by_a_deleted_record) {
  start_cluster(make_config(4), "limit rate over 50/second burst 1 packets drop");
  lose_verdicts(0);
  client_->submit_packet({1, 1, PacketKind::kData, false, true, false, 1});
  client_->submit_packet({1, 1, PacketKind::kDeleteRecord, false, true, false, 1});
  client_->wait_for_verdicts();
  const SubscriberPacket datagram{1, 1, PacketKind::kData, false, true, false, 0};
  const SubscriberPacket& dropped = client_->submit_packet(datagram);
  environment_.run_for(25ms);
  const SubscriberPacket& accepted = client_->submit_packet(datagram);
  client_->wait_for_verdicts();
  EXPECT_FALSE(dropped.has_action(Action::kAccept));
  EXPECT_TRUE(accepted.has_action(Action::kAccept));
}

// Subscriber 1 is far over its limit, and 2 just below it, with a burst of only 50 ms.
TEST_F(RateLimitTest, limits_hold_through_single_faults_and_changes) {
  for (std::uint32_t run = 0; run < 2 * kFaultKindCount; ++run) {
    SCOPED_TRACE(run);
    const int burst = run < kFaultKindCount ? 5 : 300;
    start_cluster(make_config(3 + run % 4), make_rate_rules(100, burst), run);
    client_->start_flows({.subscriber = 1}, 10'000, 1000);
    client_->start_flows({.subscriber = 2}, 900, 90, /*is_even=*/true);
    environment_.run_for(environment_.random.draw_duration(1s, 3s));
    inject_fault(run % kFaultKindCount, make_rate_rules(100, burst));
    client_->wait_for_verdicts();
    expect_bounded_excess(1, 100, burst);
    expect_bounded_excess(2, 100, burst);
  }
}

}  // namespace
}  // namespace flowring::simulation
