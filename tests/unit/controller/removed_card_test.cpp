#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using RemovedCardTest = ClusterFixture;
using Mode = RemoveCardsCommand::Mode;

TEST_F(RemovedCardTest, removal_is_recorded_until_the_id_joins_again) {
  start_cluster(5);
  run_command(RemoveCardsCommand{{1}, "", Mode::kRemove});
  get_card(2).crash_process(false);
  run_command(RemoveCardsCommand{{2}, "", Mode::kForce});
  ClusterState restored_state;
  restored_state.apply_snapshot(get_state().serialize_snapshot());
  EXPECT_THAT(restored_state.get_removed_card_ids(), ElementsAre(1, 2));
  EXPECT_THAT(restored_state.get_removed_cards(), testing::SizeIs(2));
  EXPECT_EQ(restored_state.get_removed_cards(), get_state().get_removed_cards());

  start_card(2);
  wait_until_balanced({2});
  EXPECT_THAT(get_state().get_removed_card_ids(), ElementsAre(1));
  EXPECT_THAT(get_state().get_removed_cards(),
              ElementsAre(testing::Field(&RemovedCard::card_id, 1)));
}

TEST_F(RemovedCardTest, replaced_or_expired_member_is_not_recorded) {
  start_cluster(5);
  run_command(SetSettingsCommand{{{"dead_member_retention_ms", "1"}}});
  get_card(1).crash_process(false);
  start_card(1);
  network_.run_for(5s);
  get_card(2).crash_process(true);
  network_.run_for(5s);
  ASSERT_EQ(get_state().find_card(2), nullptr);
  EXPECT_THAT(get_state().get_removed_card_ids(), IsEmpty());
}

}  // namespace
}  // namespace flowring::test
