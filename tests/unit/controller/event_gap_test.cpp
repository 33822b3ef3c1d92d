#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;

class EventGapTest : public ClusterFixture {};

TEST_F(EventGapTest, controller_that_got_a_snapshot_from_a_peer_reads_the_events_from_the_store) {
  config_.snapshot_interval = 4;
  start_cluster(4);
  get_card(1).crash_process(true);
  network_.run_for(1s);
  start_card(1);
  wait_until_balanced({1});

  FakeController& follower = start_controller(kControllerId + 1);
  follower.set_store_reachable(false);
  wait_until_balanced({kControllerId + 1});
  network_.run_for(1s);
  ASSERT_EQ(follower.get_state().get_version(), get_state().get_version());
  follower.set_store_reachable(true);
  network_.run_for(2s);
  get_controller().crash_process(true);
  network_.run_for(2s);
  EXPECT_THAT(get_status().events,
              Contains(Field(&ClusterEvent::message, HasSubstr("service card 1 is dead"))));
}

}  // namespace
}  // namespace flowring::test
