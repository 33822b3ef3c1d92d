// Cards and hosts that answer, but slowly, at 70% of the peak rate.

#include "controller/failure/suspicions.h"
#include "simulation/scenarios/loaded_scenario.h"

namespace flowring::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SlowPartTest : public LoadedScenario {
 protected:
  using SenderFilter = std::function<bool(const Process&)>;

  static Network::CutId cut_data(Cluster& cluster, const SenderFilter& is_cut) {
    return cluster.network.add_cut([=](const Process& sender, const Process&, Channel channel) {
      return is_cut(sender) && channel == Channel::kData;
    });
  }

  /// Lets the senders' data pass only after each 120 ms, `round_count` times.
  void delay_data(Cluster& cluster, int round_count, const SenderFilter& is_delayed) {
    for (int index = 0; index < round_count; ++index) {
      const Network::CutId cut_id = cut_data(cluster, is_delayed);
      environment_.run_for(120ms);
      cluster.network.remove_cut(cut_id);
      environment_.run_for(10ms);
    }
  }

  void slow_down_until_suspected(Cluster& cluster, CardId card_id) {
    cluster.get_member(card_id).slowdown_factor = 6;
    wait_for_suspicion(card_id);
    cluster.get_member(card_id).slowdown_factor = 1;
  }
};

class SlowCardTest : public SlowPartTest, public testing::WithParamInterface<CardId> {
 protected:
  void check_failover(Duration max_failover_time, Duration max_drain_time) {
    EXPECT_LE(wait_for_suspicion(GetParam()), max_failover_time);
    environment_.run_for(max_drain_time);
    check_saved_packets(750ms);
    environment_.run_for(100ms);
    check_saved_packets(25ms);
    EXPECT_THAT(get_suspected_ids(), ElementsAre(GetParam()));
  }
};

TEST_P(SlowCardTest, card_with_a_slow_cpu_loses_its_load) {
  start_load(LoadedCluster::make_config(1)).get_member(GetParam()).slowdown_factor = 4;
  check_failover(750ms, 2250ms);
}

TEST_P(SlowCardTest, card_that_runs_a_twentieth_of_the_time_loses_its_load) {
  ClusterConfig config = LoadedCluster::make_config(1);
  config.settings = LoadedCluster::make_config(6).settings;
  Process& card = start_load(config).get_member(GetParam());
  for (Duration delay{}; delay < 2s; delay += 21ms) {
    environment_.schedule_event(delay, [&] { card.stall_process(20ms); });
  }
  check_failover(500ms, 1500ms);
}

TEST_P(SlowCardTest, earlier_stall_of_the_controller_delays_no_failover) {
  Cluster& cluster = start_load(LoadedCluster::make_config(1));
  cluster.get_member(kFirstControllerId).stall_process(400ms);
  environment_.run_for(410ms);
  cluster.get_member(GetParam()).slowdown_factor = 4;
  EXPECT_LE(wait_for_suspicion(GetParam()), 750ms);
}

INSTANTIATE_TEST_SUITE_P(Roles, SlowCardTest,
                         testing::Values(kFirstServiceCardId, kFirstInterfaceCardId));

/// The parameter is a service card of the slow host.
class SlowHostTest : public SlowPartTest, public testing::WithParamInterface<CardId> {
 protected:
  void check_failover() {
    EXPECT_LE(wait_for_suspicion(GetParam()), 500ms);
    environment_.run_for(2500ms);
    check_saved_packets(1s, card_.address.host);
    environment_.run_for(200ms);
    check_saved_packets(50ms, card_.address.host);
    check_suspected_host(card_.address.host);
  }

  Process& card_ = start_load(LoadedCluster::make_config(6)).get_member(GetParam());
};

TEST_P(SlowHostTest, host_with_added_delay_loses_its_load) {
  card_.host.outbound.added_latency = 100ms;
  check_failover();
}

TEST_P(SlowHostTest, host_with_capped_bandwidth_loses_its_load) {
  cap_bandwidth(card_);
  check_failover();
}

// Card 1 shares its host with the controller.
INSTANTIATE_TEST_SUITE_P(Hosts, SlowHostTest, testing::Values(1, 2));

/// The parameter is a service card of the distant host.
class DistantHostTest : public SlowPartTest, public testing::WithParamInterface<CardId> {};

INSTANTIATE_TEST_SUITE_P(Hosts, DistantHostTest, testing::Values(1, 2));

TEST_P(DistantHostTest, distant_host_returns_only_when_its_delay_has_ended) {
  HostPort& port =
      start_load(LoadedCluster::make_config(6), 0.01).get_member(GetParam()).host.outbound;
  port.added_latency = 100ms;
  wait_for_suspicion(GetParam());
  environment_.run_for(1s);
  const RingVersion version = loaded_->cluster.get_state().get_version();
  environment_.run_for(7s);
  EXPECT_EQ(loaded_->cluster.get_state().get_version(), version);
  port.added_latency = {};
  wait_for_suspicion(GetParam(), false);
}

/// The parameters are the host count, the throttled card, and the milliseconds of each stall and of
/// each burst. With several hosts, a service card's whole host is throttled.
class ThrottledPartTest : public SlowPartTest,
                          public testing::WithParamInterface<std::tuple<int, CardId, int, int>> {};

// As under a CPU quota. Most heartbeats are late, but no stall causes a suspicion.
TEST_P(ThrottledPartTest, part_that_runs_in_short_bursts_loses_its_load) {
  const auto [host_count, card_id, stall_ms, burst_ms] = GetParam();
  ClusterConfig config = LoadedCluster::make_config(host_count);
  config.settings.suspicion_timeout = 200ms;
  config.settings.lease_duration = 160ms;
  Cluster& cluster = start_load(config, 0.2);
  const Process& card = cluster.get_member(card_id);
  const bool is_host_throttled = host_count > 1 && card_id < kFirstInterfaceCardId;
  for (Process* member : cluster.list_live_members()) {
    const bool is_throttled = is_host_throttled ? &member->host == &card.host : member == &card;
    for (Duration delay{}; is_throttled && delay < 3s; delay += (stall_ms + burst_ms) * 1ms) {
      if (card_id < kFirstInterfaceCardId) {
        environment_.schedule_event(
            delay, [member, duration = stall_ms * 1ms] { member->stall_process(duration); });
      } else {
        // A pause is not reported as a wait for a CPU, so the card seems idle.
        environment_.schedule_event(delay, [member] { member->pause_process(); });
        environment_.schedule_event(delay + stall_ms * 1ms, [member] { member->resume_process(); });
      }
    }
  }
  EXPECT_LE(wait_for_suspicion(card_id, true, 3s), 1s);
  environment_.run_for(1500ms);
  check_saved_packets(1s, is_host_throttled ? card.address.host : "");
  check_suspected_host(card.address.host);
}

INSTANTIATE_TEST_SUITE_P(Patterns, ThrottledPartTest,
                         testing::Values(std::tuple(1, 2, 120, 4), std::tuple(1, 2, 70, 3),
                                         std::tuple(3, 2, 120, 4), std::tuple(3, 2, 160, 20),
                                         std::tuple(1, kFirstInterfaceCardId, 120, 2),
                                         std::tuple(3, kFirstInterfaceCardId + 1, 120, 2),
                                         std::tuple(3, kFirstInterfaceCardId + 1, 60, 1),
                                         std::tuple(3, kFirstInterfaceCardId + 1, 100, 3)));

// It seems idle, its heartbeats are on time, and it decides a third of what any card ever has.
TEST_F(SlowPartTest, interface_card_with_short_pauses_loses_its_load) {
  loaded_.emplace(environment_, LoadedCluster::make_config(3)).set_packet_rate(300'000);
  Process& card = loaded_->cluster.get_member(kFirstInterfaceCardId + 1);
  for (Duration delay{}; delay < 3s; delay += 32ms) {
    environment_.schedule_event(delay, [&] { card.pause_process(); });
    environment_.schedule_event(delay + 30ms, [&] { card.resume_process(); });
  }
  EXPECT_LE(wait_for_suspicion(kFirstInterfaceCardId + 1, true, 3s), 1s);
  environment_.run_for(1s);
  check_saved_packets(1s);
  EXPECT_THAT(get_suspected_ids(), ElementsAre(kFirstInterfaceCardId + 1));
}

TEST_F(SlowPartTest, host_whose_inbound_link_nearly_stops_loses_its_load) {
  Process& card = start_load(LoadedCluster::make_config(6), 0.3).get_member(2);
  card.host.inbound.bytes_per_second = 1e4;
  // At such a rate, control messages queue too.
  card.host.inbound.added_latency = 750ms;
  EXPECT_LE(wait_for_suspicion(2, true, 3s), 500ms);
  environment_.run_for(1500ms);
  check_saved_packets(1s, card.address.host);
  check_suspected_host(card.address.host);
}

TEST_F(SlowPartTest, card_that_falls_behind_gradually_is_failed_over_before_packets_fail) {
  // No card has shown a higher rate, and this one keeps about 80% of it.
  const ClusterConfig config = LoadedCluster::make_config(6);
  loaded_.emplace(environment_, config)
      .set_packet_rate(0.39 * config.service_card_count / to_seconds(config.cpu_costs.lookup));
  loaded_->cluster.get_member(2).slowdown_factor = 3;
  wait_for_suspicion(2, true, 3s);
  environment_.run_for(1s);
  check_saved_packets(1s);
}

TEST_F(SlowPartTest, slow_card_that_is_only_a_replica_is_failed_over) {
  Cluster& cluster = start_load(LoadedCluster::make_config(6), 0.1);
  const MemberProcess& card = cluster.add_member(MemberRole::kServiceCard);
  // Its acknowledgements queue, while it grants leases and answers probes.
  cut_data(cluster, [&](const Process& sender) { return &sender == &card; });
  environment_.run_for(100ms);
  wait_for_suspicion(card.get_config().card_id);
  EXPECT_TRUE(is_suspected_for_slowness(*cluster.get_state().find_member(card.node_id)));
  environment_.run_for(300ms);
  check_saved_packets(500ms);
}

TEST_F(SlowPartTest, new_card_behind_a_short_queue_is_not_slow_for_its_few_packets) {
  Cluster& cluster = start_load(LoadedCluster::make_config(6), 0.1);
  const MemberProcess& card = cluster.add_member(MemberRole::kServiceCard);
  // As behind its backfills on a busy network. No packet waits long enough for a severe backlog.
  const Network::CutId cut_id =
      cut_data(cluster, [&](const Process& sender) { return &sender == &card; });
  environment_.run_for(300ms);
  cluster.network.remove_cut(cut_id);
  environment_.run_for(500ms);
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
}

TEST_F(SlowPartTest, slow_new_card_is_failed_over_without_its_host) {
  // No card has shown a higher rate, so the host's other cards are backlogged but not slow.
  loaded_.emplace(environment_, LoadedCluster::make_config(6)).set_packet_rate(100'000);
  Cluster& cluster = loaded_->cluster;
  const MemberProcess& card = cluster.add_member(MemberRole::kServiceCard);
  cut_data(cluster, [&](const Process& sender) { return &sender == &card; });
  delay_data(cluster, 6, [&](const Process& sender) { return &sender.host == &card.host; });
  EXPECT_THAT(get_suspected_ids(), ElementsAre(card.get_config().card_id));
}

/// The parameters are `slow_rejoin_delay_ms` and the fraction of the peak rate.
class SlowRejoinTest : public SlowPartTest,
                       public testing::WithParamInterface<std::pair<int, double>> {};

TEST_P(SlowRejoinTest, card_that_stays_slow_returns_after_doubling_delays) {
  const auto [delay_ms, load_fraction] = GetParam();
  ClusterConfig config = LoadedCluster::make_config(6);
  config.settings.slow_rejoin_delay = delay_ms * 1ms;
  start_load(config, load_fraction).get_member(2).slowdown_factor = 10;
  for (const Duration expected_delay : {delay_ms * 1ms, delay_ms * 2ms}) {
    wait_for_suspicion(2, true, 10s);
    EXPECT_NEAR(to_seconds(wait_for_suspicion(2, false, 5s)), to_seconds(expected_delay), 0.2);
  }
  check_saved_packets(500ms);
}

INSTANTIATE_TEST_SUITE_P(Delays, SlowRejoinTest,
                         testing::Values(std::pair(1500, 0.2), std::pair(700, 0.3)));

TEST_F(SlowPartTest, only_one_of_two_slow_cards_is_failed_over) {
  Cluster& cluster = start_load(LoadedCluster::make_config(6));
  cluster.get_member(2).slowdown_factor = cluster.get_member(3).slowdown_factor = 4;
  environment_.run_for(3s);
  EXPECT_THAT(get_suspected_ids(), ElementsAre(testing::AnyOf(2, 3)));
}

TEST_F(SlowPartTest, only_interface_card_of_a_host_is_failed_over_only_if_it_stays_slow) {
  Process& card = start_load(LoadedCluster::make_config(6)).get_member(kFirstInterfaceCardId);
  card.slowdown_factor = 4;
  environment_.run_for(450ms);
  card.slowdown_factor = 1;
  environment_.run_for(2s);
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
  card.slowdown_factor = 20;
  wait_for_suspicion(kFirstInterfaceCardId);
  check_saved_packets(1s, card.address.host);
}

TEST_F(SlowPartTest, short_slowdowns_in_a_saturated_cluster_fail_over_no_host) {
  Cluster& cluster = start_load(LoadedCluster::make_config(6), 1.05);
  environment_.run_for(2s);
  for (CardId card_id = 1; card_id <= 3; ++card_id) {
    Process& card = cluster.get_member(card_id);
    card.slowdown_factor = 3;
    environment_.run_for(400ms);
    card.slowdown_factor = 1;
    environment_.run_for(800ms);
  }
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
}

TEST_F(SlowPartTest, distant_host_replaces_a_part_that_is_out_for_its_rate) {
  Cluster& cluster = start_load(LoadedCluster::make_config(6), 0.5);
  slow_down_until_suspected(cluster, 2);
  environment_.run_for(2s);
  Process& card = cluster.get_member(3);
  card.host.outbound.added_latency = 100ms;
  wait_for_suspicion(3);
  EXPECT_FALSE(is_suspected(2));
  environment_.run_for(1s);
  check_saved_packets(1s, card.address.host);
}

TEST_F(SlowPartTest, slow_host_replaces_a_part_that_is_out_for_its_rate) {
  Cluster& cluster = start_load(LoadedCluster::make_config(6), 0.6);
  slow_down_until_suspected(cluster, 2);
  environment_.run_for(2s);
  Process& card = cluster.get_member(3);
  // As behind a relay with too little bandwidth, its probe replies stay prompt.
  card.slowdown_factor = cluster.get_member(3 + cluster.config.host_count).slowdown_factor = 10;
  EXPECT_LE(wait_for_suspicion(3), 500ms);
  EXPECT_FALSE(is_suspected(2));
  environment_.run_for(2s);
  check_saved_packets(1s, card.address.host);
}

TEST_F(SlowPartTest, two_cards_that_stay_slow_replace_each_other_only_once) {
  ClusterConfig config = LoadedCluster::make_config(1);
  config.settings = LoadedCluster::make_config(6).settings;
  Cluster& cluster = start_load(config, 0.3);
  cluster.get_member(2).slowdown_factor = 10;
  wait_for_suspicion(2);
  environment_.run_for(2s);
  cluster.get_member(3).slowdown_factor = 10;
  environment_.run_for(2500ms);
  EXPECT_THAT(get_suspected_ids(), ElementsAre(2, 3));
  EXPECT_FALSE(is_suspected(2));
}

TEST_F(SlowPartTest, recovered_card_behind_a_short_queue_is_not_failed_over_again) {
  ClusterConfig config = LoadedCluster::make_config(6);
  config.settings.slow_rejoin_delay = 1500ms;
  Cluster& cluster = start_load(config, 0.3);
  slow_down_until_suspected(cluster, 2);
  wait_for_suspicion(2, false, 5s);
  environment_.run_for(50ms);
  const Network::CutId cut_id =
      cut_data(cluster, [&](const Process& sender) { return &sender == &cluster.get_member(2); });
  environment_.run_for(240ms);
  cluster.network.remove_cut(cut_id);
  environment_.run_for(500ms);
  EXPECT_THAT(get_suspected_ids(), ElementsAre(2));
}

TEST_F(SlowPartTest, card_is_not_failed_over_while_new_cards_start_on_its_cores) {
  Cluster& cluster = start_load(LoadedCluster::make_config(6), 0.5);
  const CardId new_id = cluster.add_member(MemberRole::kServiceCard).get_config().card_id;
  Process& card = cluster.get_member(new_id - cluster.config.host_count);
  card.slowdown_factor = 6;
  environment_.run_for(350ms);
  card.slowdown_factor = 1;
  environment_.run_for(1s);
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
  check_saved_packets(500ms);
}

TEST_F(SlowPartTest, overload_that_has_ended_delays_no_failover) {
  Cluster& cluster = start_load(LoadedCluster::make_config(6));
  const auto set_slowdown_factors = [&](int factor) {
    for (Process* card : cluster.list_live_members()) {
      card->slowdown_factor = factor;
    }
  };
  set_slowdown_factors(4);
  environment_.run_for(6s);
  set_slowdown_factors(1);
  loaded_->set_packet_rate(0.6 * peak_rate_);
  environment_.run_for(2s);
  Process& card = cluster.get_member(2);
  cap_bandwidth(card);
  EXPECT_LE(wait_for_suspicion(2, true, 5s), 500ms);
  environment_.run_for(1s);
  check_saved_packets(1s, card.address.host);
}

TEST_F(SlowPartTest, overload_of_the_cpus_fails_over_no_card) {
  start_load(LoadedCluster::make_config(1), 3);
  environment_.run_for(500ms);
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
}

TEST_F(SlowPartTest, slowdown_of_every_card_fails_over_none) {
  for (Process* card : start_load(LoadedCluster::make_config(6)).list_live_members()) {
    card->slowdown_factor = 3;
  }
  environment_.run_for(2s);
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
}

TEST_F(SlowPartTest, overload_of_the_network_fails_over_no_card) {
  ClusterConfig config = LoadedCluster::make_config(6);
  config.network.host_bytes_per_second = 1e6;
  start_load(config, 3);
  environment_.run_for(15s);
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
}

TEST_F(SlowPartTest, uninterrupted_overload_of_a_faster_network_fails_over_no_card) {
  ClusterConfig config = LoadedCluster::make_config(6);
  config.network.host_bytes_per_second = 2e6;
  peak_rate_ = loaded_.emplace(environment_, config).measure_peak_rate();
  loaded_->set_packet_rate(3 * peak_rate_);
  environment_.run_for(2s);
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
}

/// The parameter is `record_scale`.
class NetworkOverloadTest : public SlowPartTest,
                            public testing::WithParamInterface<std::uint32_t> {};

INSTANTIATE_TEST_SUITE_P(Scales, NetworkOverloadTest, testing::Values(1, LoadedCluster::kScale));

TEST_P(NetworkOverloadTest, overload_of_the_network_makes_no_card_slow) {
  ClusterConfig config = LoadedCluster::make_config(6);
  config.cpu_costs.record_scale = GetParam();
  config.network.host_bytes_per_second = 1e6;
  // So short a timeout causes wrong suspicions for silence, whose repairs add to the load.
  config.settings.suspicion_timeout = 60ms;
  config.settings.lease_duration = 48ms;
  Cluster& cluster = start_load(config, 3);
  EXPECT_FALSE(environment_.run_until(
      [&] {
        return std::ranges::any_of(cluster.get_state().get_members(), is_suspected_for_slowness);
      },
      4s));
}

}  // namespace
}  // namespace flowring::simulation
