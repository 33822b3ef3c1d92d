// A large cluster doubles, on a network in which a snapshot takes many round trips.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

constexpr std::uint32_t kCardCount = 96;

ClusterConfig make_slow_network_config() {
  ClusterConfig config{.partition_count = 8192,
                       .host_count = kCardCount / 8,
                       .service_card_count = kCardCount,
                       .settings = {},
                       .network = {.min_latency = 4ms, .max_latency = 6ms, .stream_capacity = 2}};
  config.settings.suspicion_timeout = 700ms;
  config.settings.lease_duration = 560ms;
  config.settings.max_hold = config.settings.heartbeat_timeout = 2800ms;
  config.settings.heartbeat_interval = 280ms;
  return config;
}

class MassJoinTest : public testing::Test {
 protected:
  /// Returns how long the slowest card that has its first snapshot has been missing an entry.
  Duration measure_log_lag() {
    commit_times_.resize(cluster_.get_state().get_version(), environment_.get_time());
    Duration lag{};
    for (const MemberProcess* card : cluster_.list_live_members(MemberRole::kServiceCard)) {
      const RingVersion version = card->get_state().get_version();
      if (version != 0 && version < commit_times_.size()) {
        lag = std::max(lag, environment_.get_time() - commit_times_[version]);
      }
    }
    return lag;
  }

  Environment environment_{1};
  Simulation simulation_{environment_, make_slow_network_config()};
  Cluster& cluster_ = simulation_.cluster;
  /// By the version that precedes each entry.
  std::vector<TimePoint> commit_times_;
};

TEST_F(MassJoinTest, new_cards_neither_lag_nor_load_the_network_of_the_leader) {
  // The comment makes a snapshot as large as that of 500 cards.
  cluster_.run_command(LoadPolicyCommand{make_policy_text(0) + std::string(300'000, '#')});
  MemberProcess& leader = cluster_.get_member(kFirstControllerId);
  leader.remote_byte_count = 0;
  const std::size_t snapshot_size = cluster_.get_state().serialize_snapshot().size();
  Duration max_lag{};
  for (std::uint32_t step = 0; step < kCardCount + 200; ++step) {
    if (step < kCardCount) {
      cluster_.add_member(MemberRole::kServiceCard);
    }
    environment_.run_for(4ms);
    max_lag = std::max(max_lag, measure_log_lag());
  }
  for (const MemberProcess* card : cluster_.list_live_members()) {
    EXPECT_NE(card->get_state().get_version(), 0) << card->name;
  }
  EXPECT_LT(max_lag / 1ms, 100);
  EXPECT_LT(leader.remote_byte_count, snapshot_size * kCardCount / 2);
}

TEST_F(MassJoinTest, card_joins_although_its_snapshot_source_is_paused) {
  cluster_.add_member(MemberRole::kServiceCard);  // This one is on the leader's host.
  MemberProcess& source = cluster_.get_member(kFirstServiceCardId + 1);
  source.pause_process();
  const MemberProcess& card = cluster_.add_member(MemberRole::kServiceCard);
  ASSERT_EQ(card.address.host, source.address.host);
  const auto has_joined = [&] { return card.get_state().get_version() != 0; };
  EXPECT_FALSE(environment_.run_until(has_joined, 200ms));
  EXPECT_TRUE(environment_.run_until(has_joined, 2s));
}

}  // namespace
}  // namespace flowring::simulation
