// A metadata store that returns with an old or empty disk. Store throws on a second history.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class StoreLossTest : public Scenario {
 protected:
  StoreLossTest() { resume_controller(); }

  /// The new controller does not hear `silent_cards` until the faults end.
  void restart_controller(RingVersion disk_version,
                          const std::vector<MemberProcess*>& silent_cards) {
    controller_.crash_process(false);
    cluster_.store.roll_back_disk(disk_version);
    const MemberProcess& controller = cluster_.start_member(kFirstControllerId);
    for (const MemberProcess* card : silent_cards) {
      cut_link(*card, controller);
    }
  }
};

TEST_F(StoreLossTest, new_cards_start_no_second_history_on_an_empty_store) {
  restart_controller(0, cluster_.list_live_members());
  for (std::uint32_t index = 0; index < cluster_.config.service_card_count; ++index) {
    cluster_.add_member(MemberRole::kServiceCard);
  }
  environment_.run_for(60s);
  EXPECT_FALSE(cluster_.store.is_disk_current());
  open_connection();
}

TEST_F(StoreLossTest, restarted_cards_cause_no_early_takeover_on_an_old_store) {
  const RingVersion old_version = cluster_.get_state().get_version();
  const std::vector<MemberProcess*> old_members = cluster_.list_live_members();
  MemberProcess& added_card = cluster_.add_member(MemberRole::kInterfaceCard);
  simulation_.wait_until_recovered();
  restart_controller(old_version, {&added_card});
  for (MemberProcess* card : old_members) {
    if (card != &controller_) {
      card->crash_process(false);
      cluster_.start_member(card->get_config().card_id);
    }
  }
  environment_.run_for(cluster_.config.settings.heartbeat_timeout * 3 / 4);
  EXPECT_FALSE(cluster_.store.is_disk_current());
  expects_loss_ = true;
}

}  // namespace
}  // namespace flowring::simulation
