// Six hosts of which some are somewhat slow, as guests with steal time or crowded cores are.

#include "simulation/scenarios/loaded_scenario.h"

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

 private:
  void repeat_stalls(const Host& host, Weakness weakness) {
    Random& random = environment_.random;
    Cluster& cluster = loaded_->cluster;
    const Duration duration = random.draw_duration(60ms, 200ms);
    if (weakness == Weakness::kStalls) {
      for (Process* card : cluster.list_live_members()) {
        if (&card->host == &host) {
          card->stall_process(duration);
        }
      }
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
