// The restart of a cluster's only interface card, to which its clients keep sending.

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

}  // namespace
}  // namespace flowring::simulation
