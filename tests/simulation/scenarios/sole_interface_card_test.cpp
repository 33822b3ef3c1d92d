// The restart of a cluster's only interface card, to which its clients keep sending.

#include "client/fragment_tracker.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class SoleInterfaceCardTest : public Scenario {
 protected:
  SoleInterfaceCardTest() : Scenario(make_sole_card_config()) {
    resume_controller();
    open_connection();
  }

  static ClusterConfig make_sole_card_config() {
    ClusterConfig config = make_config();
    config.interface_card_count = 1;
    return config;
  }
};

TEST_F(SoleInterfaceCardTest, restart_sends_no_packet_again) {
  cluster_.run_command(
      RemoveCardsCommand{{kFirstInterfaceCardId}, "", RemoveCardsCommand::Mode::kRestart});
  InterfaceCard& card = dynamic_cast<InterfaceProcess&>(interface_).get_card();
  const auto reply_cut = cut_data(a_, interface_);
  const auto admitted = submit_packet(kData);
  // This packet is on its way while the card closes.
  const auto request_cut = cut_data(simulation_.clients.get_process(0), interface_);
  const auto unadmitted = submit_packet(kData);
  interface_.post_action([&card](TimePoint) { card.start_closing(); });
  network_.remove_cut(reply_cut);
  ASSERT_TRUE(environment_.run_until([&] { return !card.has_busy_session(); }, 10ms));
  environment_.run_for(1ms);
  const auto late = submit_packet(kData);
  interface_.crash_process(true);
  network_.remove_cut(request_cut);
  cluster_.start_member(kFirstInterfaceCardId);
  for (const auto operation : {admitted, unadmitted, late}) {
    EXPECT_EQ(wait_for_verdict(operation), kAcceptEstablished);
    EXPECT_FALSE(flow_.operations[operation].is_resent);
  }
}

TEST_F(SoleInterfaceCardTest, held_fragment_leaves_a_closing_card_whose_exit_goes_unnoticed) {
  std::array<std::optional<Verdict>, 2> verdicts;
  const auto submit_fragment = [&](std::uint32_t index, std::uint32_t ingress_id) {
    Ipv4PacketSteps steps(
        Ipv4Descriptor{{10}, {20}, 1, 443, Clients::kUnrecordedZone, 17, {}, 0, 0});
    steps.fragment = {1, {8 * index, 8 * index + 8, index == 0}};
    simulation_.clients.submit_unrecorded_packet(
        steps, ingress_id, [&verdicts, index](Verdict verdict) { verdicts.at(index) = verdict; });
  };
  cluster_.run_command(
      RemoveCardsCommand{{kFirstInterfaceCardId}, "", RemoveCardsCommand::Mode::kRestart});
  submit_fragment(1, kSecondIngress);
  environment_.run_for(FragmentTracker::kHoldTime + 2ms);
  ASSERT_NE(simulation_.clients.get_process(1).address.host, interface_.address.host);
  interface_.stop_process([&] { cluster_.start_member(kFirstInterfaceCardId); });
  environment_.run_for(2ms);
  submit_fragment(0, kFirstIngress);
  environment_.run_for(cluster_.config.settings.suspicion_timeout * 3 / 4);
  EXPECT_EQ(verdicts[1], kAcceptNew);
  simulation_.wait_for_results();
  EXPECT_EQ(verdicts[0], kAcceptNew);
}

}  // namespace
}  // namespace flowring::simulation
