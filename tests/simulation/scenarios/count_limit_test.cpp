// `ct count` applies to a subscriber's connections on all cards together.

#include "simulation/scenarios/limit_scenario.h"

namespace flowring::simulation {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

class CountLimitTest : public LimitScenario {
 protected:
  void start_with_limit(const ClusterConfig& config, std::int64_t limit, std::uint64_t run = 0) {
    start_cluster(config, make_rules(fmt::format("ct count over {}", limit)), run);
  }

  /// The limit, 10% and 200 ms of the subscriber's rate.
  static double compute_max_count(std::int64_t limit, double rate) {
    return 1.1 * static_cast<double>(limit) + 0.2 * rate;
  }

  static constexpr std::uint32_t kSubscriberCount = 40;
  static constexpr std::int64_t kSubscriberLimit = 500;

  /// Brings kSubscriberCount subscribers to their limit, on cards whose CPU share suffices to look
  /// up all connections only about once a second.
  void start_with_slow_lookups() {
    ClusterConfig config = make_config(3);
    config.cpu_costs.table_entry = 40us;
    start_with_limit(config, kSubscriberLimit);
    open_flows_of_all_subscribers(kSubscriberLimit + 50, 50);
  }

  void open_flows_of_all_subscribers(std::uint32_t count, double rate) {
    for (std::uint32_t subscriber = 1; subscriber <= kSubscriberCount; ++subscriber) {
      client_->start_flows({.subscriber = subscriber}, count, rate);
    }
    client_->wait_for_verdicts();
  }
};

TEST_F(CountLimitTest, excess_of_48_cards_is_bounded) {
  start_cluster(make_config(48), "");
  std::uint32_t subscriber = 0;
  for (const int limit : {10, 100, 500, 2000}) {
    load_rules(make_rules(fmt::format("ct count over {}", limit)));
    for (const double rate : {100, 2000, 50'000}) {
      ++subscriber;
      const auto count = static_cast<std::uint32_t>(1.2 * limit + 0.3 * std::min(rate, 1e4));
      client_->start_flows({.subscriber = subscriber, .is_ipv6 = subscriber % 2 == 0}, count, rate);
      client_->wait_for_verdicts();
      const CountSummary summary = check_count_history(client_->list_packets(subscriber), limit);
      fmt::print("limit={} rate={} max_open_count={}\n", limit, rate, summary.max_open_count);
      EXPECT_LE(summary.max_open_count, compute_max_count(limit, rate));
      EXPECT_GT(summary.dropped_count, 0);
    }
  }
}

TEST_F(CountLimitTest, limit_holds_if_a_recount_takes_longer_than_the_poll_interval) {
  start_with_slow_lookups();
  open_flows_of_all_subscribers(600, 50);
  for (std::uint32_t subscriber = 1; subscriber <= kSubscriberCount; ++subscriber) {
    const CountSummary summary =
        check_count_history(client_->list_packets(subscriber), kSubscriberLimit);
    ASSERT_THAT(summary.max_open_count,
                AllOf(Ge(kSubscriberLimit), Le(compute_max_count(kSubscriberLimit, 50))));
  }
}

TEST_F(CountLimitTest, late_reports_after_a_policy_load_count_as_overflow) {
  start_with_slow_lookups();
  const std::uint64_t overflow_count = sum_statistic("limit_overflow_count");
  load_rules("udp dport 7 drop\n" + make_rules("ct count over 500"));
  environment_.run_for(1s);
  EXPECT_GT(sum_statistic("limit_overflow_count"), overflow_count);
}

TEST_F(CountLimitTest, transition_to_a_shorter_timeout_invalidates_the_cached_count) {
  ClusterConfig config = make_config(4);
  config.settings.timeouts.tcp_half_closed_ms = 1000;
  config.settings.max_hold = 400ms;
  start_with_limit(config, 100);
  open_flows({.subscriber = 1}, 100, 1000);
  continue_flows(1, PacketKind::kTcpSynAck, true);
  continue_flows(1, PacketKind::kData, false);
  EXPECT_EQ(open_flows({.subscriber = 1}, 5, 20), 0);
  continue_flows(1, PacketKind::kTcpFin, false, 30);
  environment_.run_for(1000ms + config.settings.max_hold + 300ms);
  EXPECT_EQ(open_flows({.subscriber = 1}, 40, 20), 30);
}

TEST_F(CountLimitTest, lower_timeout_invalidates_the_cached_count) {
  ClusterConfig config = make_config(4);
  config.settings.max_hold = 400ms;
  start_with_limit(config, 100);
  EXPECT_EQ(open_flows({.subscriber = 1}, 110, 200), 100);
  environment_.run_for(1500ms);
  cluster_->run_command(SetSettingsCommand{{{"tcp_half_open_timeout_ms", "1000"}}});
  environment_.run_for(300ms);
  EXPECT_EQ(open_flows({.subscriber = 1}, 99, 10'000), 99);
}

// The subscriber is so far above its limit that the sweep's deletions need a whole pass to lift it.
TEST_F(CountLimitTest, lower_timeout_lifts_the_limit_before_the_sweep_deletes_the_records) {
  ClusterConfig config = make_config(4);
  config.settings.max_hold = 400ms;
  start_cluster(config, "");
  EXPECT_EQ(open_flows({.subscriber = 1}, 1000, 10'000), 1000);
  load_rules(make_rules("ct count over 10"));
  environment_.run_for(1500ms);
  EXPECT_EQ(open_flows({.subscriber = 1}, 5, 1000), 0);
  cluster_->run_command(SetSettingsCommand{{{"tcp_half_open_timeout_ms", "1000"}}});
  environment_.run_for(300ms);
  EXPECT_EQ(open_flows({.subscriber = 1}, 5, 1000), 5);
}

TEST_F(CountLimitTest, slow_subscriber_gets_exactly_its_limit) {
  start_with_limit(make_config(4), 100);
  EXPECT_EQ(open_flows({.subscriber = 1}, 120, 20), 100);
  EXPECT_EQ(open_flows({.subscriber = 2}, 99, 10'000), 99);
  EXPECT_EQ(sum_statistic("limited_subscriber_count"), 1);
  EXPECT_EQ(sum_statistic("limited_packet_count"), 20);
  environment_.run_for(60s);
  EXPECT_EQ(open_flows({.subscriber = 1}, 5, 1), 0);
}

TEST_F(CountLimitTest, limit_below_the_number_of_cards_is_exact_for_few_subscribers) {
  start_with_limit(make_config(12), 3);
  EXPECT_EQ(open_flows({.subscriber = 1}, 10, 20), 3);
  EXPECT_EQ(open_flows({.subscriber = 2}, 10, 0.05), 3);
}

TEST_F(CountLimitTest, connection_counts_until_both_sides_have_closed) {
  start_with_limit(make_config(4), 100);
  open_flows({.subscriber = 1}, 100, 1000);
  EXPECT_EQ(continue_flows(1, PacketKind::kTcpSynAck, true), 100);
  EXPECT_EQ(continue_flows(1, PacketKind::kData, false), 100);
  continue_flows(1, PacketKind::kTcpFin, false, 30);
  environment_.run_for(300ms);
  EXPECT_EQ(open_flows({.subscriber = 1}, 5, 20), 0);

  continue_flows(1, PacketKind::kTcpFin, true, 30);
  continue_flows(1, PacketKind::kData, false, 30);
  environment_.run_for(300ms);
  // These reuse closed records.
  EXPECT_EQ(continue_flows(1, PacketKind::kTcpSyn, false, 10), 10);
  EXPECT_EQ(open_flows({.subscriber = 1}, 30, 20), 20);
}

TEST_F(CountLimitTest, expired_flow_stops_counting_before_the_sweep_deletes_it) {
  ClusterConfig config = make_config(4);
  config.settings.timeouts.udp_unreplied_ms = 3000;
  start_with_limit(config, 100);
  const SubscriberPacket datagram{.subscriber = 1, .kind = PacketKind::kData, .is_udp = true};
  EXPECT_EQ(open_flows(datagram, 100, 10'000), 100);
  environment_.run_for(2900ms + config.settings.max_hold);
  EXPECT_EQ(open_flows(datagram, 1, 1000), 0);
  environment_.run_for(400ms);
  EXPECT_EQ(open_flows(datagram, 99, 10'000), 99);
}

TEST_F(CountLimitTest, lower_limit_counts_and_keeps_the_saved_connections) {
  start_cluster(make_config(4), "");
  open_flows({.subscriber = 1}, 300, 10'000);
  open_flows({.subscriber = 2}, 90, 10'000);
  load_rules(make_rules("ct count over 100"));
  environment_.run_for(50ms);
  EXPECT_EQ(open_flows({.subscriber = 1}, 10, 10'000), 0);
  EXPECT_EQ(open_flows({.subscriber = 2}, 20, 20), 10);
  EXPECT_EQ(continue_flows(1, PacketKind::kTcpSyn, false), 300);
  EXPECT_EQ(continue_flows(1, PacketKind::kTcpSynAck, true), 300);

  load_rules(make_rules("ct count over 310"));
  environment_.run_for(300ms);
  EXPECT_EQ(open_flows({.subscriber = 1}, 20, 20), 10);
}

TEST_F(CountLimitTest, only_connections_that_reach_the_rule_count) {
  start_cluster(make_config(4), "meta l4proto udp accept\n" + make_rules("ct count over 100"));
  EXPECT_EQ(open_flows({.subscriber = 1, .kind = PacketKind::kData, .is_udp = true}, 300, 1e4),
            300);
  cluster_->add_member(MemberRole::kServiceCard);
  wait_until_recovered();
  EXPECT_EQ(open_flows({.subscriber = 1}, 110, 20), 100);
}

TEST_F(CountLimitTest, index_forgets_ended_connections_and_keeps_the_others) {
  ClusterConfig config = make_config(3);
  config.record_limits = {4000};
  config.settings.timeouts.udp_unreplied_ms = 100;
  config.settings.max_hold = 400ms;
  start_with_limit(config, 100);
  EXPECT_EQ(open_flows({.subscriber = 1}, 40, 1000), 40);
  continue_flows(1, PacketKind::kTcpSynAck, true);
  continue_flows(1, PacketKind::kData, false);
  for (std::uint32_t subscriber = 2; subscriber < 20'000; ++subscriber) {
    client_->submit_packet({subscriber, subscriber, PacketKind::kData, false, true});
    environment_.run_for(2ms);
  }
  EXPECT_LT(sum_statistic("indexed_connection_count"), 10'000);
  EXPECT_EQ(open_flows({.subscriber = 1}, 70, 20), 60);
  EXPECT_EQ(sum_statistic("limit_overflow_count"), 0);
}

TEST_F(CountLimitTest, pause_does_not_extend_a_directive) {
  ClusterConfig config = make_config(3);
  config.settings.suspicion_timeout = 900ms;
  config.settings.max_hold = config.settings.heartbeat_timeout = 4s;
  config.settings.timeouts.udp_unreplied_ms = 1000;
  start_with_limit(config, 50);
  const SubscriberPacket datagram{.subscriber = 1, .kind = PacketKind::kData, .is_udp = true};
  EXPECT_EQ(open_flows(datagram, 50, 10'000), 50);
  environment_.run_for(4800ms);

  // The flows expire while the directive waits for the card.
  std::optional<NodeId> reporter;
  cluster_->network.observe_message = [&](const Process& sender, const Process&, ByteSpan bytes) {
    if (ByteReader(bytes).read_value<MessageHeader>()->type == MessageType::kLimitReports) {
      reporter = sender.node_id;
    }
  };
  while (!reporter) {
    environment_.run_for(100us);
  }
  Process& card = cluster_->get_process(*reporter);
  card.pause_process();
  environment_.run_for(600ms);
  card.resume_process();
  EXPECT_EQ(open_flows(datagram, 40, 10'000), 40);
}

// With uneven delays, a partition can move between two reports of one round.
TEST_F(CountLimitTest, moving_connections_count_once) {
  ClusterConfig config = make_config(3);
  config.settings.suspicion_timeout = 250ms;
  config.settings.lease_duration = 200ms;
  start_with_limit(config, 500);
  open_flows({.subscriber = 1}, 499, 10'000);
  for (std::uint32_t index = 0; index < 24; ++index) {
    cluster_->submit_command(SetWeightCommand{1 + index % 3, index % 2 == 0 ? 2.0 : 0.5});
    for (int step = 0; step < 20; ++step) {
      const std::uint32_t sender_id = environment_.random.draw_integer(1, 3);
      const Network::CutId cut = cluster_->network.add_cut(
          [=](const Process& sender, const Process& receiver, Channel channel) {
            return sender.address.port == sender_id && receiver.address.port == 1 + sender_id % 3 &&
                   channel == Channel::kData;
          });
      environment_.run_for(30ms);
      cluster_->network.remove_cut(cut);
      ASSERT_EQ(sum_statistic("limited_subscriber_count"), 0);
    }
  }
  EXPECT_GT(sum_statistic("limit_round_count"), 24);
}

TEST_F(CountLimitTest, resent_packets_keep_the_verdicts_of_their_records) {
  start_with_limit(make_config(4), 20);
  lose_verdicts(0);
  EXPECT_EQ(open_flows({.subscriber = 1, .ingress_index = 0}, 20, 10'000), 20);
  EXPECT_GT(client_->list_packets(1).back().verdict_time,
            client_->list_packets(1).back().submit_time + 20ms);
  EXPECT_EQ(open_flows({.subscriber = 1}, 5, 10'000), 0);
}

// Subscriber 1 stays at its limit, 2 just below it, and 3 crosses it in both directions.
TEST_F(CountLimitTest, limits_hold_through_single_faults_and_changes) {
  constexpr std::int64_t kLimit = 500;
  constexpr double kRate = 300;
  for (std::uint32_t run = 0; run < 4 * kFaultKindCount; ++run) {
    SCOPED_TRACE(run);
    start_with_limit(make_config(3 + run / kFaultKindCount), kLimit, run);
    for (const std::uint32_t subscriber : {1, 2, 3}) {
      open_flows({.subscriber = subscriber, .is_ipv6 = run % 4 == 0}, kLimit - 10, 10'000);
    }
    client_->start_flows({.subscriber = 1, .is_ipv6 = run % 4 == 0}, 3 * kRate, kRate);
    client_->start_flows({.subscriber = 2, .is_ipv6 = run % 4 == 0}, 9, 5);
    client_->start_flows({.subscriber = 3, .is_ipv6 = run % 4 == 0}, 3 * kRate, kRate);
    environment_.schedule_event(environment_.random.draw_duration(0ms, 1s), [&] {
      inject_fault(run % kFaultKindCount, make_rules("ct count over 500"));
    });
    std::vector packets = client_->list_packets(3);
    for (std::size_t index = 0; index < 400; ++index) {
      if (index % 200 == 0) {
        environment_.run_for(environment_.random.draw_duration(100ms, 700ms));
      }
      client_->submit_packet(
          {3, packets[index].flow, PacketKind::kTcpRstAck, true, false, packets[index].is_ipv6});
    }
    client_->wait_for_verdicts();
    for (const std::uint32_t subscriber : {1, 2, 3}) {
      const CountSummary summary = check_count_history(client_->list_packets(subscriber), kLimit);
      EXPECT_THAT(summary.max_open_count,
                  AllOf(Ge(kLimit - 1), Le(compute_max_count(kLimit, kRate))));
    }
    EXPECT_EQ(continue_flows(1, PacketKind::kTcpSynAck, true, kLimit), kLimit);
  }
}

}  // namespace
}  // namespace flowring::simulation
