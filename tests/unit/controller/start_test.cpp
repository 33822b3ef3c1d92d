// A controller of `up` appends nothing without proof that no earlier table exists.

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::HasSubstr;

class StartTest : public ClusterFixture {
 protected:
  StartTest() { config_.rejoins_running_cluster = true; }

  StartStatus get_start_status() {
    network_.run_for(2s);
    return get_controller().get_controller().get_start_status(network_.get_time());
  }

  /// Returns the statement that all cards have exited.
  ExitStatement stop_cluster_and_repeat_up() {
    ExitStatement statement;
    for (const Member& member : get_state().get_members()) {
      statement.cards.emplace(member.card_id, member.pid);
    }
    crash_all_processes();
    ++config_.start_generation;
    start_controller();
    return statement;
  }

  CardId allocate_ids(std::uint32_t count) {
    FakeController& controller = get_controller();
    return wait_for_result(controller, controller.submit_command(AllocateCardIdsCommand{count}))
        .first_card_id;
  }
};

TEST_F(StartTest, empty_store_gets_no_entry_before_init) {
  bool is_initialized = false;
  config_.is_only_host = [&] { return is_initialized; };
  start_controller();
  for (const CardId card_id : {1, 2, 3}) {
    start_card(card_id);
  }
  EXPECT_THAT(get_start_status().wait_reason, HasSubstr("`flowring init`"));
  EXPECT_EQ(store_.get_last_version(), 0);
  is_initialized = true;
  EXPECT_EQ(get_start_status().phase, StartPhase::kStarted);
}

TEST_F(StartTest, ids_before_the_first_start_are_in_the_log) {
  config_.first_allocated_id = 10;
  start_controller();
  EXPECT_EQ(allocate_ids(3), 10);
  get_controller().crash_process(true);
  start_controller();
  EXPECT_EQ(allocate_ids(1), 13);
  EXPECT_FALSE(get_controller().get_controller().is_leader());
  ClusterState copy;
  copy.apply_snapshot(get_controller().get_state().serialize_snapshot());
  EXPECT_FALSE(copy.has_table());
  EXPECT_EQ(copy.get_first_controller_id(), kControllerId);
}

TEST_F(StartTest, log_gets_no_entry_until_every_holder_and_another_host_have_stated_their_exit) {
  start_cluster(3);
  config_.is_only_host = [] { return false; };
  ExitStatement statement = stop_cluster_and_repeat_up();
  const RingVersion version = store_.get_last_version();
  const AdminCommandId allocation = get_controller().submit_command(AllocateCardIdsCommand{1});
  EXPECT_THAT(get_start_status().wait_reason, HasSubstr("may still hold connections"));
  get_controller().record_exit_statement(statement);
  EXPECT_THAT(get_start_status().wait_reason, HasSubstr("other hosts may still run the cluster"));
  EXPECT_EQ(store_.get_last_version(), version);

  get_controller().record_exit_statement({.sender_ip_address = "192.0.2.200", .cards = {}});
  EXPECT_FALSE(get_start_status().is_stop_proven);  // The log does not list that host.
  statement.sender_ip_address = "192.0.2.200";
  get_controller().record_exit_statement(statement);
  EXPECT_TRUE(get_start_status().is_stop_proven);
  EXPECT_EQ(wait_for_result(get_controller(), allocation).first_card_id, kControllerId + 1);
}

TEST_F(StartTest, only_the_first_controller_of_a_host_creates_the_cluster) {
  start_controller(kControllerId + 1);
  network_.run_for(2s);
  EXPECT_EQ(store_.get_last_version(), 0);
  start_controller();
  EXPECT_TRUE(get_start_status().is_stop_proven);
  EXPECT_EQ(get_state().get_first_controller_id(), kControllerId);
}

TEST_F(StartTest, start_frees_no_id) {
  start_cluster(3);
  const CardId first_id = allocate_ids(5);
  stop_cluster_and_repeat_up();
  for (const CardId card_id : {1, 2, 3}) {
    start_card(card_id);
  }
  EXPECT_EQ(get_start_status().phase, StartPhase::kStarted);
  EXPECT_EQ(get_state().get_start_generation(), 2);
  EXPECT_EQ(allocate_ids(1), first_id + 5);
}

TEST_F(StartTest, card_of_another_cluster_or_start_is_not_admitted) {
  start_cluster(3);
  std::vector<std::unique_ptr<FakeCard>> cards;
  const auto is_admitted = [&](CardId card_id, std::uint64_t cluster_id, std::uint64_t generation) {
    MemberConfig config = get_card(1).get_agent().get_config();
    config.card_id = config.address.port = card_id;
    config.expected_cluster_id = cluster_id;
    config.expected_generation = generation;
    cards.push_back(std::make_unique<FakeCard>(network_, config, false));
    network_.run_for(2s);
    return get_state().find_card(card_id) != nullptr;
  };
  const std::uint64_t cluster_id = get_state().get_cluster_id();
  EXPECT_FALSE(is_admitted(4, cluster_id + 1, 1));
  EXPECT_FALSE(is_admitted(5, cluster_id, 2));
  EXPECT_TRUE(is_admitted(6, cluster_id, 1));
}

}  // namespace
}  // namespace flowring::test
