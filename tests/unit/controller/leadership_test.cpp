#include <random>

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

class LeadershipTest : public ClusterFixture {
 protected:
  /// Checks that the store and every running card have the leader's history.
  void expect_one_history() {
    wait_until_balanced();
    ClusterState stored_state;
    if (!store_.snapshot.empty()) {
      stored_state.apply_snapshot(store_.snapshot);
    }
    for (const std::string& entry : store_.entries) {
      stored_state.apply_entry(entry);
    }
    const std::string expected_snapshot = get_state().serialize_snapshot();
    EXPECT_TRUE(stored_state.serialize_snapshot() == expected_snapshot);
    for (const auto& [card_id, card] : cards_) {
      EXPECT_EQ(card->get_agent().get_removal_reason(), "") << card_id;
      EXPECT_TRUE(!card->is_running() ||
                  card->get_state().serialize_snapshot() == expected_snapshot)
          << card_id;
    }
  }
};

TEST_F(LeadershipTest, follower_redirects_commands_and_never_competes_with_a_healthy_leader) {
  start_cluster(4, 2, 3);
  network_.run_for(1s);
  const RingVersion version = get_state().get_version();
  network_.run_for(10s);
  EXPECT_EQ(get_state().get_version(), version);
  FakeController& follower = get_controller(kControllerId + 2);
  EXPECT_EQ(wait_for_result(follower, follower.submit_command(GetStatusCommand{})).leader_card_id,
            kControllerId);
  EXPECT_EQ(get_status().controllers.at(2).ring_version, version);
}

TEST_F(LeadershipTest, new_leader_finishes_a_removal_and_a_policy_load_from_the_log) {
  config_.initial_settings.max_open_transfers = 1;
  start_cluster(5, 2, 3);
  get_leader().submit_command(RemoveCardsCommand{{5}, "", RemoveCardsCommand::Mode::kRemove});
  network_.run_for(150ms);
  get_leader().submit_command(LoadPolicyCommand{"second"});
  ASSERT_TRUE(network_.run_until([&] { return get_state().get_staged_policy().version != 0; }, 1s));
  ASSERT_NE(get_state().find_card(5), nullptr);
  get_leader().crash_process(false);
  EXPECT_TRUE(network_.run_until([&] { return get_card(5).get_agent().is_removed(); }, 5s));
  EXPECT_EQ(*get_card(1).get_state().get_active_policy().text, "second");
}

TEST_F(LeadershipTest, card_that_fails_with_the_leader_is_repaired_within_max_hold) {
  start_cluster(5, 2, 3);
  network_.run_for(2s);
  get_leader().crash_process(false);
  get_card(1).crash_process(false);
  EXPECT_LE(measure_failover({1}), 500ms);
  expect_one_history();
}

// Seeds 401097075 and 401098194. Without the log, the card answers probes but none of its peers.
TEST_F(LeadershipTest, new_leader_sends_the_snapshot_for_a_join_that_was_not_published) {
  start_cluster(4, 2, 3);
  network_.run_for(2s);
  FakeController& old_leader = get_leader();
  const RingVersion version = store_.get_last_version();
  const FakeCard& card = start_card(5);
  ASSERT_TRUE(network_.run_until([&] { return store_.get_last_version() > version; }, 1s));
  ASSERT_EQ(old_leader.get_state().get_version(), version);
  old_leader.crash_process(true);
  ASSERT_TRUE(network_.run_until([&] { return get_leader().get_controller().is_leader(); }, 1s));
  ASSERT_EQ(get_state().find_card(5)->joined_version, version + 1);
  network_.run_for(4 * FakeNetwork::kLatency);
  EXPECT_TRUE(card.get_agent().is_joined());
}

TEST_F(LeadershipTest, paused_leader_becomes_a_follower) {
  start_cluster(4, 2, 3);
  FakeController& old_leader = get_leader();
  start_card(5);
  network_.run_for(90ms);
  old_leader.set_paused(true);
  wait_until_balanced({5});
  old_leader.set_paused(false);
  network_.run_for(3s);
  EXPECT_FALSE(old_leader.get_controller().is_leader());
  expect_one_history();
}

TEST_F(LeadershipTest, leader_without_a_store_is_replaced) {
  start_cluster(4, 2, 3);
  network_.run_for(2s);
  get_leader().set_store_reachable(false);
  get_card(1).crash_process(true);
  EXPECT_LE(measure_failover({1}), 800ms);
  expect_one_history();
}

TEST_F(LeadershipTest, appends_with_unknown_outcome_are_resolved_by_reading) {
  start_cluster(4);
  for (int index = 0; index < 3; ++index) {
    store_.append_faults.push_back(FakeStore::AppendFault::kLostReply);
    store_.append_faults.push_back(FakeStore::AppendFault::kLostRequest);
  }
  start_card(5);
  wait_until_balanced({5});
  EXPECT_TRUE(store_.append_faults.empty());
  expect_one_history();
}

TEST_F(LeadershipTest, controller_restarts_from_a_compacted_store) {
  config_.snapshot_interval = 4;
  start_cluster(3);
  start_card(4);
  wait_until_balanced({4});
  ASSERT_GT(store_.snapshot_version, 0);
  get_controller().crash_process(true);
  start_controller();
  start_card(5);
  wait_until_balanced({5});
  expect_one_history();
}

TEST_F(LeadershipTest, controller_with_an_empty_store_recovers_the_log_from_the_cards) {
  start_cluster(4);
  run_command(LoadPolicyCommand{"second"});
  get_controller().crash_process(false);
  store_ = {};
  start_controller();
  start_card(5);
  wait_until_balanced({5});
  EXPECT_EQ(*get_card(5).get_state().get_active_policy().text, "second");
  expect_one_history();
}

TEST_F(LeadershipTest, controller_without_any_disk_listens_before_it_starts_a_cluster) {
  config_.start_delay = 1s;
  start_cluster(3);
  run_command(LoadPolicyCommand{"second"});
  get_controller().crash_process(false);
  store_ = {};
  start_controller();
  for (const CardId card_id : {4, 5, 6}) {
    start_card(card_id);
  }
  wait_until_balanced({4, 5, 6});
  EXPECT_EQ(*get_card(4).get_state().get_active_policy().text, "second");
  expect_one_history();
}

TEST_F(LeadershipTest, store_of_an_earlier_generation_causes_no_second_start) {
  start_cluster(3);
  const FakeStore backup = store_;
  crash_all_processes();
  ++config_.start_generation;
  start_cluster(3);
  get_controller().crash_process(false);
  store_ = backup;
  config_.has_cluster_started = true;
  start_controller();
  for (const CardId card_id : {4, 5, 6}) {
    start_card(card_id);
  }
  wait_until_balanced({4, 5, 6});
  EXPECT_NE(get_controller().get_event_text().find("has lost the log of start_generation=2"),
            std::string::npos);
  expect_one_history();
}

TEST_F(LeadershipTest, old_store_gives_a_lagging_card_no_second_history) {
  start_cluster(5);
  const FakeStore backup = store_;
  get_card(1).set_paused(true);
  isolate_node(get_card(1));
  run_command(LoadPolicyCommand{"second"});
  get_controller().crash_process(false);

  // The new controller hears only card 1, whose version equals the backup's.
  store_ = backup;
  const std::set<NodeId> nodes{start_controller().get_node_id(), get_card(1).get_node_id()};
  network_.set_cut([&](NodeId sender, NodeId receiver) {
    return nodes.contains(sender) != nodes.contains(receiver);
  });
  get_card(1).set_paused(false);
  network_.run_for(5s);
  EXPECT_EQ(store_.get_last_version(), backup.get_last_version());
  network_.set_cut({});
  wait_until_balanced({1});
  EXPECT_EQ(*get_card(1).get_state().get_active_policy().text, "second");
  expect_one_history();
}

TEST_F(LeadershipTest, running_leader_restores_a_wiped_store) {
  start_cluster(4, 2, 3);
  store_ = {};
  get_card(1).crash_process(true);
  EXPECT_LE(measure_failover({1}), 50ms);
  expect_one_history();
}

TEST_F(LeadershipTest, forced_removal_lets_a_controller_lead_after_most_cards_are_gone) {
  start_cluster(8, 1);
  const std::vector<CardId> card_ids{1, 2, 3, 4, 5};
  get_controller().crash_process(false);
  for (const CardId card_id : card_ids) {
    get_card(card_id).crash_process(false);
  }
  start_controller();
  network_.run_for(3s);
  ASSERT_FALSE(get_controller().get_controller().is_leader());
  EXPECT_EQ(
      run_command(RemoveCardsCommand{card_ids, "", RemoveCardsCommand::Mode::kForce}).error_message,
      "");
  EXPECT_EQ(get_status().degraded_partition_count, 0);
}

class RandomFaultTest : public LeadershipTest, public testing::WithParamInterface<int> {
 protected:
  void inject_fault(std::mt19937& random) {
    const CardId card_id = 1 + random() % service_card_count_;
    const CardId controller_id = kControllerId + random() % 3;
    switch (random() % 8) {
      case 0:
        get_card(card_id).crash_process(random() % 2 == 0);
        start_card(card_id);
        break;
      case 1:
        get_controller(controller_id).crash_process(random() % 2 == 0);
        start_controller(controller_id);
        break;
      case 2:
        get_card(card_id).set_paused(get_card(card_id).is_running());
        break;
      case 3:
        get_controller(controller_id).set_paused(get_controller(controller_id).is_running());
        break;
      case 4:
        network_.set_cut([salt = random() % 1000](NodeId sender, NodeId receiver) {
          return (sender * salt + receiver * receiver) % 7 == 0;
        });
        break;
      case 5:
        network_.set_cut({});
        break;
      case 6:
        store_.append_faults.push_back(static_cast<FakeStore::AppendFault>(random() % 2));
        break;
      default:
        start_card(++service_card_count_);
    }
  }

  CardId service_card_count_ = 4;
};

TEST_P(RandomFaultTest, cluster_converges_once_faults_stop) {
  std::mt19937 random(GetParam());
  config_.partition_count = 32;
  config_.snapshot_interval = 16;
  host_count_ = 1 + random() % 3;
  start_cluster(service_card_count_, 2, 3);
  for (int fault_index = 0; fault_index < 20; ++fault_index) {
    inject_fault(random);
    network_.run_for(std::chrono::milliseconds(random() % (1U << (random() % 11))));
  }
  network_.set_cut({});
  std::vector<CardId> card_ids;
  for (const auto& [card_id, card] : cards_) {
    card->set_paused(false);
    card_ids.push_back(card_id);
  }
  for (CardId offset = 0; offset < 3; ++offset) {
    get_controller(kControllerId + offset).set_paused(false);
    card_ids.push_back(kControllerId + offset);
  }
  network_.run_for(2s);
  wait_until_balanced(card_ids);
  network_.run_for(200ms);
  EXPECT_EQ(get_status().degraded_partition_count, 0);
  EXPECT_EQ(get_state().get_members().size(), card_ids.size());
  expect_one_history();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(0, 100));

}  // namespace
}  // namespace flowring::test
