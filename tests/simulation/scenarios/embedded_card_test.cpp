// Clients that steer their own packets.

#include "simulation/scenarios/loaded_scenario.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class EmbeddedCardTest : public Scenario {
 protected:
  /// More than all other cards together.
  static constexpr std::uint32_t kClientCount = 8;

  static ClusterConfig make_embedded_config() {
    ClusterConfig config = make_config();
    config.settings.timeouts.tcp_established_ms = 10'000;
    config.client_count = kClientCount;
    config.embedded_client_mask = UINT32_MAX;
    return config;
  }

  EmbeddedCardTest() : Scenario(make_embedded_config(), {.is_ipv6 = true}) {}

  bool is_steering() const { return simulation_.clients.is_steering(0); }
  bool wait_for_steering() {
    return environment_.run_until([&] { return is_steering(); }, 1s);
  }
  void set_clients_paused(bool is_paused) {
    for (std::uint32_t index = 0; index < kClientCount; ++index) {
      Process& client = simulation_.clients.get_process(index);
      is_paused ? client.pause_process() : client.resume_process();
    }
  }

  Process& client_ = simulation_.clients.get_process(0);
  const ClusterState& state_ = cluster_.get_state();
  const Settings& settings_ = cluster_.config.settings;
};

TEST_F(EmbeddedCardTest, steady_traffic_needs_no_controller_and_no_standalone_card) {
  network_.add_cut([](const Process& sender, const Process& /*receiver*/, Channel) {
    return sender.address.port >= kFirstInterfaceCardId && sender.address.port < kFirstClientPort;
  });
  environment_.run_for(2 * settings_.dead_member_retention);
  open_connection();
}

TEST_F(EmbeddedCardTest, failed_link_suspects_no_service_card_and_its_attempt_has_no_effect) {
  resume_controller();
  decide_packet(kLookup);  // A link without a reading of the owner's clock delivers nothing.
  const auto cut = cut_data(client_, a_);
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  EXPECT_FALSE(is_steering());
  EXPECT_TRUE(state_.is_reachable(a_.node_id));
  EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  network_.remove_cut(cut);
  EXPECT_TRUE(wait_for_steering());
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(EmbeddedCardTest, briefly_starved_link_moves_no_packet_to_a_standalone_card) {
  resume_controller();
  const auto cut = cut_data(client_, a_);
  const std::uint32_t operation = submit_packet(kSyn);
  environment_.run_for(3 * settings_.suspicion_timeout);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(operation), kAcceptNew);
  EXPECT_FALSE(flow_.operations[operation].is_resent);
}

TEST_F(EmbeddedCardTest, embedded_card_passes_on_the_fence_of_a_standalone_card) {
  resume_controller();
  const auto embedded_cut = cut_data(client_, a_);
  decide_packet(kLookup);
  network_.remove_cut(embedded_cut);
  MemberProcess& other_interface = cluster_.get_member(kFirstInterfaceCardId + 1);
  cut_link(client_, other_interface);
  const auto request_cut = cut_data(interface_, a_);
  const std::uint32_t operation = submit_packet(kSyn);
  cut_link(client_, interface_);
  cut_link(interface_, client_);
  EXPECT_EQ(wait_for_verdict(operation), kAcceptNew);
  EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  network_.remove_cut(request_cut);
  environment_.run_for(5ms);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(EmbeddedCardTest, paused_clients_delay_no_command_election_or_failover) {
  resume_controller();
  open_connection();
  set_clients_paused(true);
  const TimePoint start_time = environment_.get_time();
  EXPECT_EQ(cluster_.run_command(GetStatusCommand{}).status.embedded_cards.size(), kClientCount);
  cluster_.run_command(SetSettingsCommand{{{"max_open_transfers", "31"}}});
  EXPECT_LT(environment_.get_time() - start_time, settings_.heartbeat_interval);

  controller_.crash_process(true);
  cluster_.start_member(kFirstControllerId);
  a_.crash_process(false);
  EXPECT_TRUE(environment_.run_until([&] { return !state_.is_reachable(a_.node_id); },
                                     4 * settings_.heartbeat_timeout));
  EXPECT_TRUE(environment_.run_until([&] { return state_.get_embedded_members().empty(); },
                                     2 * settings_.dead_member_retention));

  set_clients_paused(false);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  EXPECT_TRUE(wait_for_steering());
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(EmbeddedCardTest, card_that_cannot_reach_the_controller_learns_of_its_removal) {
  resume_controller();
  open_connection();
  cut_link(client_, controller_);
  cut_link(controller_, client_);
  environment_.run_for(2 * settings_.dead_member_retention);
  EXPECT_FALSE(is_steering());
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(EmbeddedCardTest, idle_sessions_follow_unobserved_restarts_of_all_standalone_cards) {
  resume_controller();
  for (MemberProcess* card : cluster_.list_live_members(MemberRole::kInterfaceCard)) {
    card->crash_process(false);
    cluster_.start_member(card->get_config().card_id);
  }
  simulation_.wait_until_recovered();
  environment_.run_for(5ms);
  client_.pause_process();
  environment_.run_for(settings_.max_hold);
  client_.resume_process();
  environment_.run_for(1ms);
  EXPECT_FALSE(is_steering());
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  EXPECT_FALSE(flow_.operations.back().is_resent);
}

TEST_F(EmbeddedCardTest, packet_survives_a_pause_of_its_client_without_a_second_attempt) {
  client_.pause_process(/*is_inside_cycle=*/true);
  const std::uint32_t operation = submit_packet(kSyn);
  environment_.run_for(2 * settings_.max_hold);
  client_.resume_process();
  EXPECT_EQ(wait_for_verdict(operation), kAcceptNew);
  EXPECT_FALSE(flow_.operations[operation].is_resent);
}

TEST_F(EmbeddedCardTest, unread_verdict_precedes_a_repair_after_a_polling_gap) {
  resume_controller();
  open_connection();
  const auto cut = cut_data(a_, client_);
  const std::uint32_t operation = submit_packet(kFin);
  client_.pause_process();
  b_.crash_process(true);
  environment_.run_for(settings_.max_hold);
  ASSERT_FALSE(state_.is_reachable(b_.node_id));
  network_.remove_cut(cut);  // The verdict follows the repair in the client's input.
  environment_.run_for(1ms);
  client_.resume_process();
  EXPECT_EQ(wait_for_verdict(operation), kAcceptEstablished);
  EXPECT_FALSE(flow_.operations[operation].is_resent);
}

// A link without a reading of the owner's clock delivers nothing.
TEST_F(EmbeddedCardTest, rejected_packet_is_not_marked_as_resent_after_a_second_polling_gap) {
  const auto cut = cut_data(a_, client_);
  client_.pause_process();
  const std::uint32_t operation = submit_packet(kSyn);
  environment_.run_for(settings_.max_hold);
  client_.resume_process();
  environment_.run_for(2ms);
  client_.pause_process();
  network_.remove_cut(cut);
  environment_.run_for(settings_.max_hold);
  client_.resume_process();
  EXPECT_EQ(wait_for_verdict(operation), kAcceptNew);
  EXPECT_FALSE(is_steering());
  EXPECT_FALSE(flow_.operations[operation].is_resent);
}

/// No standalone interface card has packets, so only the clients can report a service card.
class LoadedEmbeddedCardTest : public LoadedScenario {
 protected:
  Process& start_embedded_load() {
    ClusterConfig config = LoadedCluster::make_config(1);
    config.embedded_client_mask = UINT32_MAX;
    Cluster& cluster = start_load(config);
    initial_packet_count_ = count_standalone_packets();
    return cluster.get_member(kFirstServiceCardId);
  }

  void TearDown() override {
    EXPECT_THAT(get_suspected_ids(), testing::ElementsAre(kFirstServiceCardId));
    EXPECT_EQ(count_standalone_packets(), initial_packet_count_);
  }

 private:
  std::uint64_t count_standalone_packets() {
    const AdminResult result = loaded_->cluster.run_command(GetStatusCommand{});
    std::uint64_t packet_count = 0;
    for (const MemberStatus& card : result.status.interface_cards) {
      packet_count += card.statistics.packet_count;
    }
    return packet_count;
  }

  std::uint64_t initial_packet_count_ = 0;
};

TEST_F(LoadedEmbeddedCardTest, paused_service_card_delays_saved_packets_by_at_most_50_ms) {
  start_embedded_load().pause_process();
  environment_.run_for(300ms);
  EXPECT_EQ(check_saved_packets(50ms).failed_connection_count, 0);
}

TEST_F(LoadedEmbeddedCardTest, slow_service_card_loses_its_load) {
  start_embedded_load().slowdown_factor = 4;
  environment_.run_for(3s);
  check_saved_packets(750ms);
  environment_.run_for(100ms);
  check_saved_packets(25ms);
}

}  // namespace
}  // namespace flowring::simulation
