// Embedded cards with a cut link.

#include "simulation/scenarios/loaded_scenario.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

ClusterConfig embed_clients(ClusterConfig config) {
  config.embedded_client_mask = UINT32_MAX;
  return config;
}

class EmbeddedCutTest : public Scenario {
 protected:
  EmbeddedCutTest() : Scenario(embed_clients(make_config())) {}

  Process& client_ = simulation_.clients.get_process(0);
};

TEST_F(EmbeddedCutTest, client_that_cannot_report_its_cut_link_uses_standalone_cards) {
  resume_controller();
  open_connection();
  const std::array cuts = {cut_link(client_, controller_), cut_link(controller_, client_),
                           cut_link(client_, a_), cut_link(a_, client_)};
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  EXPECT_FALSE(simulation_.clients.is_steering(0));
  for (const Network::CutId cut : cuts) {
    network_.remove_cut(cut);
  }
  EXPECT_TRUE(environment_.run_until([&] { return simulation_.clients.is_steering(0); }, 1s));
}

TEST_F(EmbeddedCutTest, client_steers_again_after_a_stall_without_a_controller) {
  resume_controller();
  open_connection();
  controller_.pause_process();
  const auto send_packets = [&](int packet_count) {
    for (int index = 0; index < packet_count; ++index) {
      EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
      environment_.run_for(10ms);
    }
  };
  send_packets(50);
  a_.pause_process();
  const auto data = submit_packet(kData);
  environment_.run_for(100ms);
  a_.resume_process();
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
  send_packets(5);
  EXPECT_TRUE(simulation_.clients.is_steering(0));
  controller_.resume_process();
}

TEST_F(EmbeddedCutTest, client_whose_log_lacks_its_device_path_uses_standalone_cards) {
  resume_controller();
  open_connection();
  const std::array cuts = {cut_link(client_, controller_), cut_link(controller_, client_)};
  simulation_.clients.select_device_path(0, {make_device("inside", 1), make_device("outside", 2)});
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  for (const Network::CutId cut : cuts) {
    network_.remove_cut(cut);
  }
  EXPECT_TRUE(environment_.run_until([&] { return simulation_.clients.is_steering(0); }, 1s));
}

using LoadedEmbeddedCutTest = LoadedScenario;

TEST_F(LoadedEmbeddedCutTest, cut_link_of_the_clients_with_all_load_fails_over_no_service_card) {
  ClusterConfig config = embed_clients(LoadedCluster::make_config(1));
  config.settings = LoadedCluster::make_config(6).settings;
  Cluster& cluster = start_load(config, 0.2);
  const Process& card = cluster.get_member(kFirstServiceCardId);
  cluster.network.add_cut([&card](const Process& sender, const Process& receiver, Channel) {
    return sender.address.port >= kFirstClientPort && &receiver == &card;
  });
  const auto are_clients_suspected = [&] {
    return std::ranges::all_of(cluster.get_state().get_embedded_members(), &Member::is_suspected);
  };
  EXPECT_TRUE(environment_.run_until(are_clients_suspected, 2s));
  EXPECT_THAT(get_suspected_ids(), testing::IsEmpty());
  // The card now gets the clients' whole backlog through the standalone cards.
  environment_.run_for(1s);
  EXPECT_THAT(get_suspected_ids(), testing::IsEmpty());
}

TEST_F(LoadedEmbeddedCutTest, flapping_link_of_the_clients_fails_over_no_service_card) {
  ClusterConfig config = embed_clients(LoadedCluster::make_config(1));
  config.settings = LoadedCluster::make_config(6).settings;
  Cluster& cluster = start_load(config, 0.2);
  const Process& card = cluster.get_member(kFirstServiceCardId);
  for (int index = 0; index < 20; ++index) {
    const Network::CutId cut_id =
        cluster.network.add_cut([&card](const Process& sender, const Process& receiver, Channel) {
          return sender.address.port >= kFirstClientPort && &receiver == &card;
        });
    environment_.run_for(100ms);
    cluster.network.remove_cut(cut_id);
    environment_.run_for(300us);
  }
  EXPECT_THAT(get_suspected_ids(), testing::IsEmpty());
}

}  // namespace
}  // namespace flowring::simulation
