// Six hosts of which some are somewhat slow, as guests with steal time or crowded cores are.

#include "simulation/scenarios/loaded_scenario.h"
#include "support/known_issue.h"

namespace flowring::simulation {
namespace {

using testing::IsEmpty;

/// How a host is somewhat slow, although it keeps up with its packets.
enum class Weakness : std::uint8_t { kStalls, kDataLatency, kLossyLinks };
enum class Fault : std::uint8_t { kDelay, kBandwidthCap };

class UnevenHostTest : public LoadedScenario {
 protected:
  static constexpr CardId kWeakCardId = 3;

  /// Has the settings that `join` chooses for a round trip of 3 ms.
  static ClusterConfig make_config() {
    ClusterConfig config = LoadedCluster::make_config(6);
    config.settings.suspicion_timeout = 250ms;
    config.settings.lease_duration = 200ms;
    config.settings.slow_delay = 56ms;
    // Each link of this small cluster has five times the packets that it has on such guests.
    config.network.data_window_bytes *= 5;
    return config;
  }

  void weaken_host(Host& host, Weakness weakness) {
    if (weakness == Weakness::kDataLatency) {
      host.outbound.added_data_latency = host.inbound.added_data_latency = 40ms;
    } else {
      repeat_stalls(host, weakness);
    }
  }

  void stall_host(const Host& host, Duration duration) {
    for (Process* card : loaded_->cluster.list_live_members()) {
      if (&card->host == &host) {
        card->stall_process(duration);
      }
    }
  }

  /// Causes a severe backlog: the card's leases expire, and held packets cost more.
  void run_long_stall(Process& card) {
    card.stall_process(220ms);
    card.slowdown_factor = 3;
    environment_.run_for(320ms);
    card.slowdown_factor = 1;
  }

 private:
  void repeat_stalls(const Host& host, Weakness weakness) {
    Random& random = environment_.random;
    Cluster& cluster = loaded_->cluster;
    const Duration duration = random.draw_duration(60ms, 200ms);
    if (weakness == Weakness::kStalls) {
      stall_host(host, duration);
    } else {
      // Its links to two other hosts await a retransmission.
      const CardId peer_id = kWeakCardId + random.draw_integer(1, 4);
      const std::set<const Host*> peers{&cluster.get_member(peer_id).host,
                                        &cluster.get_member(peer_id + 1).host};
      const Network::CutId cut_id = cluster.network.add_cut(
          [&host, peers](const Process& sender, const Process& receiver, Channel channel) {
            return channel == Channel::kData && &sender.host == &host &&
                   peers.contains(&receiver.host);
          });
      environment_.schedule_event(duration,
                                  [&cluster, cut_id] { cluster.network.remove_cut(cut_id); });
    }
    environment_.schedule_event(duration + random.draw_duration(300ms, 500ms),
                                [this, &host, weakness] { repeat_stalls(host, weakness); });
  }
};

TEST_F(UnevenHostTest, stalls_below_the_suspicion_timeout_fail_over_no_card) {
  Cluster& cluster = start_load(make_config(), 0.5);
  for (CardId card_id = 1; card_id <= 3; ++card_id) {
    run_long_stall(cluster.get_member(card_id));
    environment_.run_for(1500ms);
  }
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
}

TEST_F(UnevenHostTest, saturation_of_another_card_delays_no_failover_of_a_capped_host) {
  Cluster& cluster = start_load(make_config(), 0.5);
  run_long_stall(cluster.get_member(kWeakCardId));
  environment_.run_for(400ms);
  Process& card = cluster.get_member(2);
  cap_bandwidth(card);
  EXPECT_LE(wait_for_suspicion(2), 500ms);
  environment_.run_for(1500ms);
  check_saved_packets(1s, card.address.host);
  check_suspected_host(card.address.host);
}

TEST_F(UnevenHostTest, stalls_of_a_successor_do_not_bring_a_capped_host_back) {
  Cluster& cluster = start_load(make_config(), 0.5);
  cap_bandwidth(cluster.get_member(2));
  wait_for_suspicion(2);
  environment_.run_for(100ms);
  for (int index = 0; index < 6; ++index) {
    stall_host(cluster.get_member(kWeakCardId).host, 200ms);
    environment_.run_for(350ms);
    EXPECT_TRUE(is_suspected(2));
  }
}

// See journal/bugs/detector/slow-host-fails-other-hosts-packets.md.
TEST_F(UnevenHostTest, stalls_during_the_failover_of_a_capped_host_fail_no_saved_packet) {
  const bool has_no_failure = holds_for_seeds(6, [&] {
    Cluster& cluster = start_load(make_config(), 0.5);
    Process& card = cluster.get_member(2);
    cap_bandwidth(card);
    wait_for_suspicion(2);
    environment_.run_for(100ms);  // Its lease ends about now.
    for (int index = 0; index < 4; ++index) {
      stall_host(cluster.get_member(kWeakCardId).host, 200ms);
      environment_.run_for(300ms);
    }
    return take_report(card.address.host).failed_saved_packet_count == 0;
  });
  EXPECT_KNOWN_ISSUE(EXPECT_TRUE(has_no_failure));
}

const auto kWeaknesses =
    testing::Values(Weakness::kStalls, Weakness::kDataLatency, Weakness::kLossyLinks);

class WeakHostTest : public UnevenHostTest, public testing::WithParamInterface<Weakness> {};

TEST_P(WeakHostTest, growth_fails_over_no_card) {
  Cluster& cluster = start_load(make_config(), 0.3);
  weaken_host(cluster.get_member(kWeakCardId).host, GetParam());
  for (std::uint32_t index = 0; index < cluster.config.service_card_count; ++index) {
    cluster.add_member(MemberRole::kServiceCard);
  }
  environment_.run_for(7s);
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
  check_saved_packets(1s);
}

TEST_P(WeakHostTest, falling_load_fails_over_no_card) {
  weaken_host(start_load(make_config(), 0.4).get_member(kWeakCardId).host, GetParam());
  environment_.run_for(500ms);
  loaded_->set_packet_rate(0.1 * peak_rate_);
  environment_.run_for(2s);
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
}

TEST_P(WeakHostTest, overload_ends_although_the_weak_host_still_has_backlogs) {
  Cluster& cluster = start_load(make_config(), 0.4);
  weaken_host(cluster.get_member(kWeakCardId).host, GetParam());
  const auto set_data_latencies = [&](Duration latency) {
    for (Process* card : cluster.list_live_members()) {
      if (&card->host != &cluster.get_member(kWeakCardId).host) {
        card->host.outbound.added_data_latency = latency;
      }
    }
  };
  set_data_latencies(40ms);
  environment_.run_for(1s);
  set_data_latencies({});
  environment_.run_for(3s);
  cap_bandwidth(cluster.get_member(2));
  EXPECT_LE(wait_for_suspicion(2, true, 4s), 750ms);
}

INSTANTIATE_TEST_SUITE_P(Weaknesses, WeakHostTest, kWeaknesses);

class SecondSlowHostTest : public UnevenHostTest,
                           public testing::WithParamInterface<std::tuple<Weakness, Fault>> {};

TEST_P(SecondSlowHostTest, much_slower_host_loses_its_load_within_a_second) {
  const auto [weakness, fault] = GetParam();
  Cluster& cluster = start_load(make_config(), 0.5);
  weaken_host(cluster.get_member(kWeakCardId).host, weakness);
  environment_.run_for(3s);
  Process& card = cluster.get_member(2);
  if (fault == Fault::kDelay) {
    card.host.outbound.added_latency = 100ms;
  } else {
    cap_bandwidth(card);
  }
  EXPECT_LE(wait_for_suspicion(2, true, 4s), 750ms);
  environment_.run_for(1500ms);
  check_saved_packets(2s, card.address.host);
  check_suspected_host(card.address.host);
}

INSTANTIATE_TEST_SUITE_P(Faults, SecondSlowHostTest,
                         testing::Combine(kWeaknesses,
                                          testing::Values(Fault::kDelay, Fault::kBandwidthCap)));

}  // namespace
}  // namespace flowring::simulation
