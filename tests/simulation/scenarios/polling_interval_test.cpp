// A card pauses while an application polls at a fixed interval.

#include "simulation/scenarios/scenario.h"
#include "transport/link.h"

namespace flowring::simulation {
namespace {

class PollingIntervalTest : public testing::Test {
 protected:
  explicit PollingIntervalTest(bool is_embedded = false)
      : simulation_(environment_, make_config(is_embedded)) {
    for (int count = 0; count < 20; ++count) {
      clients_.add_flow({});
    }
    for (const Packet& packet : {kSyn, kSynAck, kData}) {
      submit_packets(packet);
      simulation_.wait_for_results();
    }
  }

  void TearDown() override { simulation_.finish_run(); }

  /// Has the `suspicion_timeout` that `up` chooses for shared cores, and the default `max_hold`.
  static ClusterConfig make_config(bool is_embedded) {
    // The log entries of a repair grow with `partition_count`.
    ClusterConfig config{.partition_count = kPartitionCount,
                         .host_count = 1,
                         .client_count = 1,
                         .embedded_client_mask = is_embedded ? 1U : 0U};
    config.settings.suspicion_timeout = 150ms;
    config.settings.max_hold = Settings{}.max_hold;
    config.settings.heartbeat_timeout = Settings{}.heartbeat_timeout;
    config.settings.timeouts = {.tcp_half_open_ms = 3000,
                                .tcp_established_ms = 8000,
                                .tcp_half_closed_ms = 3000,
                                .tcp_closed_ms = 3000,
                                .port_overrides = {}};
    return config;
  }

  void submit_packets(const Packet& packet) {
    for (Flow& flow : clients_.get_flows()) {
      clients_.submit_packet(flow, packet, flow.index % 2);
    }
  }

  /// Pauses `card_id` for 4 s, and submits one packet of each saved connection before each poll.
  /// Returns the number of packets that got `timeout` or `refused`.
  std::ptrdiff_t count_failures_during_pause(CardId card_id, Duration polling_interval) {
    const auto poll_for = [&](Duration duration) {
      for (Duration elapsed{}; elapsed < duration; elapsed += polling_interval) {
        submit_packets(kData);
        clients_.poll_client(0);
        environment_.run_for(polling_interval);
      }
    };
    Process& card = simulation_.cluster.get_member(card_id);
    client_.pause_process();
    poll_for(400ms);
    card.pause_process();
    poll_for(4s);
    card.resume_process();
    client_.resume_process();
    simulation_.wait_for_results();
    std::ptrdiff_t failure_count = 0;
    for (const Flow& flow : clients_.get_flows()) {
      failure_count += std::ranges::count(flow.operations, false, &Operation::is_decided);
    }
    return failure_count;
  }

  Environment environment_{1, std::getenv("FLOWRING_TRACE") != nullptr ? 2 : 0};
  Simulation simulation_;
  Clients& clients_ = simulation_.clients;
  Process& client_ = clients_.get_process(0);
};

TEST_F(PollingIntervalTest, client_that_polls_every_50_ms_fails_over_a_paused_interface_card) {
  EXPECT_EQ(count_failures_during_pause(kFirstInterfaceCardId, 50ms), 0);
}

TEST_F(PollingIntervalTest, client_that_polls_every_100_ms_fails_over_a_paused_interface_card) {
  EXPECT_EQ(count_failures_during_pause(kFirstInterfaceCardId, 100ms), 0);
}

TEST_F(PollingIntervalTest, client_that_polls_every_200_ms_fails_over_a_paused_interface_card) {
  EXPECT_EQ(count_failures_during_pause(kFirstInterfaceCardId, 200ms), 0);
}

class EmbeddedPollingIntervalTest : public PollingIntervalTest {
 protected:
  EmbeddedPollingIntervalTest() : PollingIntervalTest(true) {}
};

TEST_F(EmbeddedPollingIntervalTest, client_that_reads_all_control_messages_follows_a_repair) {
  EXPECT_EQ(count_failures_during_pause(kFirstServiceCardId, 200ms), 0);
}

// The replies of healthy cards are held until the client has read the repair's log entries.
TEST_F(EmbeddedPollingIntervalTest, client_that_polls_every_200_ms_follows_a_repair) {
  client_.control_byte_budget = kChannelByteBudget;
  EXPECT_EQ(count_failures_during_pause(kFirstServiceCardId, 200ms), 0);
}

}  // namespace
}  // namespace flowring::simulation
