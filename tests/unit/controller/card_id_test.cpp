// An id names one card for the cluster's life.

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::HasSubstr;

class CardIdTest : public ClusterFixture {
 protected:
  void check_paused_card_is_not_replaced(MemberRole role, const std::string& host) {
    start_cluster(4);
    get_card(1).set_paused(true);
    network_.run_for(2s);
    MemberConfig config = get_card(1).get_agent().get_config();
    config.role = role;
    config.address.host = host;
    config.address.port = 999;
    FakeCard joiner(network_, config, false);
    network_.run_for(2s);
    EXPECT_THAT(joiner.get_agent().get_removal_reason(), HasSubstr("card_id=1 is in use"));
    EXPECT_FALSE(get_state().is_confirmed_dead(get_card(1).get_node_id()));
  }
};

TEST_F(CardIdTest, card_of_another_role_does_not_replace_a_paused_card) {
  check_paused_card_is_not_replaced(MemberRole::kInterfaceCard, "host0");
}

TEST_F(CardIdTest, card_of_another_host_does_not_replace_a_paused_card) {
  check_paused_card_is_not_replaced(MemberRole::kServiceCard, "host1");
}

TEST_F(CardIdTest, allocated_ids_stay_reserved_after_a_restart_from_a_snapshot) {
  config_.snapshot_interval = 1;
  start_cluster(3);
  const CardId first_id = run_command(AllocateCardIdsCommand{5}).first_card_id;
  EXPECT_EQ(first_id, kControllerId + 1);
  network_.run_for(1s);
  ASSERT_TRUE(store_.entries.empty());
  get_controller().crash_process(true);
  start_controller();
  EXPECT_EQ(run_command(AllocateCardIdsCommand{1}).first_card_id, first_id + 5);
}

}  // namespace
}  // namespace flowring::test
