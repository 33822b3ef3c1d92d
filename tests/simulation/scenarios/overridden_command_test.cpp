// Card commands whose effect a later command undoes before they complete.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

using OverriddenCommandTest = Scenario;

TEST_F(OverriddenCommandTest,
       removal_fails_if_its_card_is_resumed_and_drained_in_adjacent_entries) {
  resume_controller();
  // With a slow store, each entry directly follows the last, and commands are not polled between.
  cluster_.store.max_latency = 20ms;
  const std::vector<CardId> card_ids{e_.get_config().card_id};
  std::optional<AdminResult> removal_result;
  cluster_.submit_command(RemoveCardsCommand{card_ids, ""},
                          [&](const AdminResult& result) { removal_result = result; });
  cluster_.submit_command(ResumeCardsCommand{card_ids, ""});
  cluster_.run_command(RemoveCardsCommand{card_ids, "", RemoveCardsCommand::Mode::kDrain});
  ASSERT_TRUE(environment_.run_until([&] { return removal_result.has_value(); }, 1s));
  EXPECT_EQ(removal_result->error_message, "another command resumed or restarted " + e_.name);
  cluster_.run_command(ResumeCardsCommand{card_ids, ""});
}

}  // namespace
}  // namespace flowring::simulation
