// Rule 16: a short IPv6 request that finds no entry waits for its key.

#include "service/partition/partition_store.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

constexpr Packet kReply{PacketKind::kData, true};

class ShortRequestTest : public Scenario {
 protected:
  explicit ShortRequestTest(const ClusterConfig& config = make_config())
      : Scenario(config, {.type = FlowType::kUdp, .is_ipv6 = true}) {}

  /// Submits a first packet, whose interface card does not hear that the owner needs the key.
  std::uint32_t submit_unkeyed_packet(const Process& interface_card) {
    decide_packet(kLookup);  // A link without a reading of the owner's clock delivers nothing.
    reply_cut_ = cut_data(a_, interface_card);
    const std::uint32_t operation = submit_packet(kData);
    EXPECT_EQ(count_held_requests(), 1);
    EXPECT_EQ(count_records(a_), 0);
    return operation;
  }

  std::uint64_t count_held_requests() const {
    return a_.get_card().get_statistics().gauges.at("held_request_count");
  }
  std::uint64_t get_counter(const std::string& name) const {
    return a_.get_card().get_statistics().counters.at(name);
  }

  Network::CutId reply_cut_ = 0;
};

TEST_F(ShortRequestTest, only_the_first_packet_needs_its_remainder) {
  EXPECT_EQ(decide_packet(kData), kAcceptNew);
  EXPECT_EQ(decide_packet(kReply, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  EXPECT_EQ(get_counter("requested_remainder_count"), 1);
}

TEST_F(ShortRequestTest, full_request_does_not_overtake_a_waiting_one) {
  const std::uint32_t first = submit_unkeyed_packet(interface_);
  const std::uint32_t deletion = submit_packet(kDelete);
  network_.remove_cut(reply_cut_);
  EXPECT_EQ(wait_for_verdict(first), kAcceptNew);
  EXPECT_EQ(wait_for_verdict(deletion), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

// Seed 111023299. The owner runs the re-sent reader and its next write together (rule 18), while
// later requests of the partition are still held.
TEST_F(ShortRequestTest, waiting_request_does_not_overtake_a_held_one_behind_resent_packets) {
  ASSERT_EQ(decide_packet(kData, kSecondIngress), kAcceptNew);
  cut_data(interface_, simulation_.clients.get_process(0));
  const std::uint32_t reader = submit_packet(kLookup);
  submit_packet(kDelete);
  ASSERT_EQ(decide_packet(kLookup, kSecondIngress), kDropUnknown);
  const Process& second_interface = cluster_.get_member(kFirstInterfaceCardId + 1);
  const auto request_cut = cut_data(second_interface, a_);
  const auto lease_cut = cut_link(b_, a_);
  environment_.run_for(cluster_.config.settings.lease_duration);
  network_.remove_cut(request_cut);
  ASSERT_TRUE(environment_.run_until([&] { return count_held_requests() == 2; }, 100ms));

  const std::uint32_t deletion = submit_packet(kDelete, kSecondIngress);
  reply_cut_ = cut_data(a_, second_interface);
  const std::uint32_t datagram = submit_packet(kData, kSecondIngress);
  ASSERT_EQ(count_held_requests(), 4);
  network_.remove_cut(lease_cut);
  ASSERT_TRUE(environment_.run_until([&] { return count_held_requests() == 0; }, 10ms));
  network_.remove_cut(reply_cut_);
  EXPECT_EQ(wait_for_verdict(reader), kAcceptEstablished);
  EXPECT_EQ(wait_for_verdict(deletion), kDropUnknown);
  EXPECT_EQ(wait_for_verdict(datagram), kAcceptNew);
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
}

TEST_F(ShortRequestTest, silent_interface_card_delays_only_its_own_packets) {
  const std::uint32_t first = submit_unkeyed_packet(interface_);
  EXPECT_EQ(decide_packet(kReply, kSecondIngress), kAcceptEstablished);
  network_.remove_cut(reply_cut_);
  EXPECT_EQ(wait_for_verdict(first), kAcceptNew);
}

TEST_F(ShortRequestTest, request_whose_key_never_arrives_ends_without_effect) {
  submit_unkeyed_packet(interface_);
  simulation_.clients.get_process(0).pause_process();
  environment_.run_for(3 * cluster_.config.settings.max_hold);
  EXPECT_EQ(count_held_requests(), 0);
  EXPECT_EQ(decide_packet(kLookup, kSecondIngress), kDropUnknown);
  simulation_.clients.get_process(0).resume_process();
}

TEST_F(ShortRequestTest, repair_ends_a_waiting_request_at_once) {
  const std::uint32_t first = submit_unkeyed_packet(interface_);
  commit_repair(a_, c_);
  EXPECT_EQ(count_held_requests(), 0);
  EXPECT_EQ(wait_for_verdict(first), kAcceptNew);
}

TEST_F(ShortRequestTest, fence_cancels_a_waiting_request) {
  const std::uint32_t first = submit_unkeyed_packet(interface_);
  cut_link(interface_, simulation_.clients.get_process(0));
  cut_link(simulation_.clients.get_process(0), interface_);
  EXPECT_EQ(wait_for_verdict(first), kAcceptNew);
  EXPECT_EQ(a_.get_card().get_statistics().verdict_counts.at(kAcceptNew), 1);
}

TEST_F(ShortRequestTest, packet_whose_id_belongs_to_another_key_is_refused) {
  EXPECT_EQ(decide_packet(kData), kAcceptNew);
  const FlowId id =
      simulation_.clients.visit_request(flow_, [](const auto& request) { return request.id; });
  simulation_.expectations.allows_full_table = true;
  // With another remainder, the same id stands for another key.
  const TableView& view = a_.get_card().get_store().get_view(id, true);
  std::uint8_t& address_byte = view.get_remainder(view.find_slot(id))->low_address[0];
  address_byte ^= 1U;
  EXPECT_EQ(get_action(decide_packet(kDelete)), Action::kRefused);
  EXPECT_EQ(get_counter("flow_id_collision_count"), 1);
  address_byte ^= 1U;
  EXPECT_EQ(decide_packet(kReply), kAcceptEstablished);
}

/// The packets of an embedded card do not age during a pause, so they outlast their requests.
class PausedShortRequestTest : public ShortRequestTest {
 protected:
  static ClusterConfig make_embedded_config() {
    ClusterConfig config = make_config();
    config.embedded_client_mask = UINT32_MAX;
    return config;
  }

  PausedShortRequestTest() : ShortRequestTest(make_embedded_config()) {}

  void pause_client() {
    client_.pause_process();
    network_.remove_cut(reply_cut_);
  }

  Process& client_ = simulation_.clients.get_process(0);
  const Duration max_hold_ = cluster_.config.settings.max_hold;
};

TEST_F(PausedShortRequestTest, late_request_is_not_overtaken_by_a_waiting_one) {
  const std::uint32_t first = submit_unkeyed_packet(client_);
  const std::uint32_t second = submit_packet(kData);
  ASSERT_EQ(count_held_requests(), 2);
  pause_client();
  EXPECT_TRUE(environment_.run_until([&] { return count_held_requests() < 2; }, 3 * max_hold_));
  EXPECT_EQ(count_held_requests(), 0) << "the second request must end with the first";
  client_.resume_process();
  EXPECT_EQ(wait_for_verdict(first), kAcceptNew);
  EXPECT_EQ(wait_for_verdict(second), kAcceptNew);
}

TEST_F(PausedShortRequestTest, pause_beyond_max_hold_causes_no_timeout) {
  decide_packet(kData);  // Starts the owner's periodic pass before the next request arrives.
  decide_packet(kDelete);
  const std::uint32_t first = submit_unkeyed_packet(client_);
  pause_client();
  environment_.run_for(max_hold_ * 3 / 2);
  client_.resume_process();
  EXPECT_EQ(wait_for_verdict(first), kAcceptNew);
}

}  // namespace
}  // namespace flowring::simulation
