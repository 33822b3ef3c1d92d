#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using FailoverTest = ClusterFixture;

TEST_F(FailoverTest, observed_crash_is_repaired_within_one_commit) {
  start_cluster(6);
  get_card(2).crash_process(true);
  EXPECT_LE(measure_failover({2}), 7ms);
  wait_until_balanced();
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.service_cards[1].state, "dead");
  EXPECT_EQ(status.degraded_partition_count, 0);
  EXPECT_EQ(status.lost_partition_count, 0);
  EXPECT_EQ(status.connection_count, 256 * FakeCard::kRecordsPerPartition);
}

TEST_F(FailoverTest, paused_card_is_repaired_and_gets_its_partitions_back) {
  start_cluster(6);
  const std::uint64_t owned_count = get_status().service_cards[1].statistics.owned_record_count;
  get_card(2).set_paused(true);
  EXPECT_LE(measure_failover({2}), 40ms);
  EXPECT_THAT(list_suspected_cards(), ElementsAre(2));
  EXPECT_THAT(get_status().service_cards[1].failure_reason, HasSubstr("did not answer a probe"));
  EXPECT_EQ(get_card(1).get_state().find_card(2)->suspicion_cause,
            SuspicionCause::kUnansweredProbe);
  EXPECT_THAT(get_leader().get_event_text(), HasSubstr("service card 2 is suspected: "));

  get_card(2).set_paused(false);
  wait_until_balanced({2});
  EXPECT_EQ(get_status().service_cards[1].statistics.owned_record_count, owned_count);
}

TEST_F(FailoverTest, runnable_card_is_suspected_only_after_max_stall) {
  config_.read_process_state = [](const Member&) { return ProcessState::kRunnable; };
  start_cluster(6);
  const RingVersion version = get_state().get_version();
  for (int stall_index = 0; stall_index < 10; ++stall_index) {
    get_card(2).set_paused(true);
    network_.run_for(100ms);
    get_card(2).set_paused(false);
    network_.run_for(6ms);  // Fake cards notice a peer's progress every 5 ms.
  }
  EXPECT_EQ(get_state().get_version(), version);

  get_card(2).set_paused(true);
  EXPECT_LE(measure_failover({2}), 350ms);
  EXPECT_THAT(list_suspected_cards(), ElementsAre(2));
}

TEST_F(FailoverTest, card_that_stops_being_runnable_gets_time_for_its_reply) {
  // The card resumes, replies and sleeps between the controller's last read and its check.
  int check_count = 0;
  config_.read_process_state = [&](const Member&) {
    if (++check_count < 20) return ProcessState::kRunnable;
    get_card(2).set_paused(false);
    return ProcessState::kSleeping;
  };
  start_cluster(6);
  const RingVersion version = get_state().get_version();
  get_card(2).set_paused(true);
  network_.run_for(300ms);
  EXPECT_GE(check_count, 20);
  EXPECT_EQ(get_state().get_version(), version);
}

TEST_F(FailoverTest, card_that_answers_the_probe_after_a_stall_is_not_suspected) {
  start_cluster(6);
  const RingVersion version = get_state().get_version();
  for (int stall_index = 0; stall_index < 20; ++stall_index) {
    get_card(2).set_paused(true);
    network_.run_for(26ms);
    get_card(2).set_paused(false);
    network_.run_for(21ms);
  }
  EXPECT_EQ(get_state().get_version(), version);
}

TEST_F(FailoverTest, probe_deadline_includes_the_queueing_delay) {
  start_cluster(6);
  get_controller().queueing_delay = 15ms;
  get_card(2).set_paused(true);
  network_.run_for(40ms);
  get_card(2).set_paused(false);
  network_.run_for(100ms);
  EXPECT_THAT(list_suspected_cards(), IsEmpty());
  get_card(2).set_paused(true);
  EXPECT_LE(measure_failover({2}), 55ms);
}

// A service card compiles its first policy on the polling thread, before its next heartbeat.
TEST_F(FailoverTest, card_that_stalls_on_its_first_snapshot_is_not_suspected) {
  start_cluster(4);
  FakeCard& card = start_card(5);
  ASSERT_TRUE(network_.run_until([&] { return get_state().find_card(5) != nullptr; }, 1s));
  card.set_paused(true);
  network_.run_for(600ms);
  card.set_paused(false);
  wait_until_balanced({5});
  EXPECT_THAT(get_leader().get_event_text(), Not(HasSubstr("suspected")));
}

TEST_F(FailoverTest, recurring_stalls_stop_causing_suspicions_until_the_cluster_has_settled) {
  start_cluster(6);
  const auto stall_card = [&](CardId card_id) {
    get_card(card_id).set_paused(true);
    network_.run_for(60ms);
    get_card(card_id).set_paused(false);
  };
  stall_card(1);
  network_.run_for(220ms);
  for (const CardId card_id : {2, 3, 4}) {
    stall_card(card_id);
  }
  EXPECT_THAT(list_suspected_cards(), ElementsAre(1));

  wait_until_balanced({1});
  network_.run_for(100ms);
  get_card(2).set_paused(true);
  EXPECT_LE(measure_failover({2}), 40ms);
}

TEST_F(FailoverTest, idle_cluster_detects_silence_by_heartbeats) {
  has_traffic_ = false;
  start_cluster(4);
  get_card(3).crash_process(false);
  const Duration duration = measure_failover({3});
  EXPECT_GE(duration, 850ms);
  EXPECT_LE(duration, 1100ms);
  EXPECT_FALSE(get_state().is_confirmed_dead(get_card(3).get_node_id()));
}

TEST_F(FailoverTest, card_that_cannot_receive_is_the_only_suspect) {
  start_cluster(6);
  network_.set_cut(
      [node = get_card(4).get_node_id()](NodeId, NodeId receiver) { return receiver == node; });
  EXPECT_LE(measure_failover({4}), 40ms);
  network_.run_for(5s);
  EXPECT_THAT(list_suspected_cards(), ElementsAre(4));
  EXPECT_THAT(get_leader().get_event_text(), Not(HasSubstr("rejoined")));
}

TEST_F(FailoverTest, report_of_a_suspected_card_confirms_nothing) {
  start_cluster(6);
  const NodeId cut_node = get_card(4).get_node_id();
  network_.set_cut([=](NodeId, NodeId receiver) { return receiver == cut_node; });
  network_.run_for(2s);
  // Card 4 keeps reporting its former replicas, and each in turn misses the leader's probes.
  for (const CardId card_id : {1, 2, 3, 5, 6}) {
    network_.set_cut([=, leader = get_state().get_leader(), node = get_card(card_id).get_node_id()](
                         NodeId sender, NodeId receiver) {
      return receiver == cut_node || (sender == leader && receiver == node);
    });
    network_.run_for(150ms);
    EXPECT_THAT(list_suspected_cards(), ElementsAre(4));
  }
}

TEST_F(FailoverTest, idle_card_that_cannot_receive_is_suspected) {
  has_traffic_ = false;
  start_cluster(4);
  network_.set_cut([node = get_card(kInterfaceCardId).get_node_id()](NodeId, NodeId receiver) {
    return receiver == node;
  });
  network_.run_for(1500ms);
  EXPECT_THAT(list_suspected_cards(), ElementsAre(kInterfaceCardId));
  network_.set_cut({});
  network_.run_for(1s);
  EXPECT_THAT(list_suspected_cards(), IsEmpty());
}

TEST_F(FailoverTest, idle_controller_that_cannot_send_suspects_nobody) {
  has_traffic_ = false;
  start_cluster(4);
  const RingVersion version = get_state().get_version();
  network_.set_cut(
      [node = get_controller().get_node_id()](NodeId sender, NodeId) { return sender == node; });
  network_.run_for(5s);
  network_.set_cut({});
  network_.run_for(2s);
  EXPECT_EQ(get_state().get_version(), version);
}

TEST_F(FailoverTest, card_that_cannot_send_is_the_only_suspect) {
  start_cluster(6);
  network_.set_cut(
      [node = get_card(4).get_node_id()](NodeId sender, NodeId) { return sender == node; });
  EXPECT_LE(measure_failover({4}), 40ms);
  network_.run_for(2s);
  network_.set_cut({});  // Delivers its old reports about healthy cards.
  network_.run_for(200ms);
  EXPECT_THAT(list_suspected_cards(), testing::IsSubsetOf({4}));
  wait_until_balanced({4});
}

TEST_F(FailoverTest, single_cut_link_suspects_one_end) {
  start_cluster(4);
  network_.set_cut(
      [first = get_card(1).get_node_id(), second = get_card(2).get_node_id()](
          NodeId sender, NodeId receiver) { return sender == first && receiver == second; });
  EXPECT_LE(measure_failover({2}), 50ms);
  EXPECT_THAT(list_suspected_cards(), ElementsAre(2));
}

TEST_F(FailoverTest, link_suspicions_back_off_during_a_repair) {
  config_.partition_count = 4096;  // Enough for every two cards to share a partition.
  start_cluster(12);
  for (const auto& [card_id, card] : cards_) {
    card->stop_partition_reports();
  }
  for (const CardId card_id : {2, 4, 6, 8}) {
    network_.set_cut(
        [first = get_card(card_id - 1).get_node_id(), second = get_card(card_id).get_node_id()](
            NodeId sender, NodeId receiver) { return sender == first && receiver == second; });
    const Duration duration = measure_failover({card_id});
    EXPECT_EQ(duration > 100ms, card_id > 4) << card_id << ": " << duration / 1ms << " ms";
    network_.run_for(get_state().get_settings().heartbeat_interval);
  }
}

TEST_F(FailoverTest, faulty_interface_card_gets_no_service_card_repaired) {
  start_cluster(6, 1);
  network_.set_cut([node = get_card(kInterfaceCardId).get_node_id(),
                    controller = get_controller().get_node_id()](NodeId sender, NodeId receiver) {
    return sender == node && receiver != controller;
  });
  network_.run_for(3s);
  EXPECT_THAT(list_suspected_cards(), ElementsAre(kInterfaceCardId));
  for (const AssignmentRun& run : get_state().get_assignments().get_runs()) {
    EXPECT_EQ(run.assignment.repair_version, 0);
  }
}

TEST_F(FailoverTest, host_failure_is_one_entry_and_loses_nothing) {
  host_count_ = 4;
  start_cluster(12);
  const RingVersion version = get_state().get_version();
  for (const CardId card_id : {4, 8, 12}) {
    get_card(card_id).crash_process(false);
  }
  EXPECT_LE(measure_failover({4, 8, 12}), 40ms);
  EXPECT_EQ(get_state().get_version(), version + 1);
  wait_until_balanced();
  EXPECT_EQ(get_status().degraded_partition_count, 0);
  EXPECT_EQ(get_status().same_host_partition_count, 0);
}

TEST_F(FailoverTest, interface_card_is_suspected_only_with_its_whole_host) {
  host_count_ = 4;
  start_cluster(12);
  const CardId interface_card_id = kInterfaceCardId + 1;
  for (const std::vector<CardId>& card_ids :
       {std::vector<CardId>{2, 6, 10}, {2, 6, 10, interface_card_id}}) {
    const RingVersion version = get_state().get_version();
    for (const CardId card_id : card_ids) {
      get_card(card_id).set_paused(true);
    }
    EXPECT_LE(measure_failover({2, 6, 10}), 40ms);
    EXPECT_EQ(get_state().get_version(), version + 1);
    EXPECT_THAT(list_suspected_cards(), testing::UnorderedElementsAreArray(card_ids));
    for (const CardId card_id : card_ids) {
      get_card(card_id).set_paused(false);
    }
    wait_until_balanced(card_ids);
  }
}

TEST_F(FailoverTest, card_that_reports_many_hosts_gets_no_briefly_stalled_card_suspected) {
  host_count_ = 4;
  start_cluster(12);
  network_.set_cut([node = get_card(kInterfaceCardId).get_node_id(),
                    controller = get_controller().get_node_id()](NodeId sender, NodeId receiver) {
    return receiver == node && sender != controller;
  });
  network_.run_for(22ms);
  get_card(2).set_paused(true);  // Misses the short deadline of its probe.
  network_.run_for(18ms);
  get_card(2).set_paused(false);
  network_.run_for(400ms);
  EXPECT_THAT(list_suspected_cards(), ElementsAre(kInterfaceCardId));
}

TEST_F(FailoverTest, stalled_controller_suspects_nobody) {
  start_cluster(6);
  const RingVersion version = get_state().get_version();
  // Most cards are heard as soon as the controller resumes; card 1 is heard only later.
  network_.set_cut(
      [node = get_card(1).get_node_id(), controller = get_controller().get_node_id()](
          NodeId sender, NodeId receiver) { return sender == node && receiver == controller; });
  get_controller().set_paused(true);
  network_.run_for(5s);
  get_controller().set_paused(false);
  network_.run_for(300ms);
  network_.set_cut({});
  network_.run_for(2s);
  EXPECT_EQ(get_state().get_version(), version);
}

TEST_F(FailoverTest, controller_that_hears_few_cards_repairs_nothing) {
  start_cluster(8);
  const RingVersion version = get_state().get_version();
  const std::set<NodeId> minority{get_controller().get_node_id(), get_card(1).get_node_id(),
                                  get_card(kInterfaceCardId).get_node_id()};
  network_.set_cut([&](NodeId sender, NodeId receiver) {
    return minority.contains(sender) != minority.contains(receiver);
  });
  network_.run_for(3s);
  network_.set_cut({});
  network_.run_for(2s);
  EXPECT_EQ(get_state().get_version(), version) << get_leader().get_event_text();
}

TEST_F(FailoverTest, repeated_failures_double_the_rejoin_delay) {
  start_cluster(4);
  for (const Duration expected_delay : {500ms, 1000ms, 2000ms}) {
    get_card(1).set_paused(true);
    measure_failover({1});
    get_card(1).set_paused(false);
    const TimePoint start_time = network_.get_time();
    ASSERT_TRUE(network_.run_until([&] { return list_suspected_cards().empty(); }, 10s));
    EXPECT_NEAR(to_seconds(network_.get_time() - start_time), to_seconds(expected_delay), 0.1);
    wait_until_balanced({1});
  }
}

TEST_F(FailoverTest, backoff_is_waived_when_no_other_card_can_be_the_replica) {
  config_.initial_settings.rejoin_delay = 30s;
  start_cluster(3);
  get_card(1).set_paused(true);
  measure_failover({1});
  get_card(1).set_paused(false);
  network_.run_for(1s);
  ASSERT_THAT(list_suspected_cards(), ElementsAre(1));
  get_card(2).crash_process(true);
  measure_failover({2});
  for (const AssignmentRun& run : get_state().get_assignments().get_runs()) {
    EXPECT_EQ(run.assignment.replicas.size(), 1);
  }
}

TEST_F(FailoverTest, double_crash_declares_exactly_the_shared_partitions_lost) {
  start_cluster(5);
  const std::set<NodeId> nodes{get_card(1).get_node_id(), get_card(2).get_node_id()};
  std::uint64_t shared_count = 0;
  for (const auto& [range, assignment] : get_state().get_assignments().get_runs()) {
    if (nodes == std::set{assignment.owner.holder, assignment.replicas.front().holder}) {
      shared_count += range.end - range.begin;
    }
  }
  get_card(1).crash_process(true);
  get_card(2).crash_process(true);
  wait_until_balanced();
  EXPECT_GT(shared_count, 0);
  EXPECT_EQ(get_status().lost_partition_count, shared_count);
  EXPECT_EQ(get_status().degraded_partition_count, 0);
}

TEST_F(FailoverTest, silent_source_prevents_a_declared_loss) {
  start_cluster(5);
  get_card(1).set_paused(true);
  get_card(2).crash_process(true);
  network_.run_for(5s);
  EXPECT_GT(get_status().degraded_partition_count, 0);
  get_card(1).set_paused(false);
  wait_until_balanced({1});
  EXPECT_EQ(get_status().lost_partition_count, 0);
  EXPECT_EQ(get_status().degraded_partition_count, 0);
}

TEST_F(FailoverTest, last_reachable_card_owns_everything_until_another_joins) {
  start_cluster(3);
  for (const CardId card_id : {1, 2}) {
    get_card(card_id).crash_process(true);
    wait_until_balanced();
  }
  for (const AssignmentRun& run : get_state().get_assignments().get_runs()) {
    EXPECT_EQ(run.assignment.owner.holder, get_card(3).get_node_id());
    EXPECT_THAT(run.assignment.replicas, IsEmpty());
  }
  start_card(1);
  wait_until_balanced({1});
  EXPECT_EQ(get_status().degraded_partition_count, 0);
  EXPECT_EQ(get_status().lost_partition_count, 0);
}

TEST_F(FailoverTest, cluster_serves_again_after_every_service_card_crashed) {
  start_cluster(3);
  for (const CardId card_id : {1, 2, 3}) {
    get_card(card_id).crash_process(true);
  }
  network_.run_for(1s);
  for (const CardId card_id : {1, 2, 3}) {
    start_card(card_id);
  }
  wait_until_balanced({1, 2, 3});
  EXPECT_EQ(get_status().lost_partition_count, 256);
  EXPECT_EQ(get_status().degraded_partition_count, 0);
  EXPECT_EQ(get_state().get_members().size(), 6);
}

TEST_F(FailoverTest, slow_planner_does_not_delay_a_failover) {
  start_cluster(4);
  get_controller().set_plan_duration(10s);
  start_card(5);
  network_.run_for(1s);
  get_card(1).crash_process(true);
  EXPECT_LE(measure_failover({1}), 7ms);
  network_.run_for(200ms);
  EXPECT_EQ(get_status().degraded_partition_count, 0);
  EXPECT_TRUE(get_status().is_rebalancing);
}

TEST_F(FailoverTest, paused_relays_do_not_delay_an_entry_in_a_large_cluster) {
  constexpr std::uint32_t kCardCount = 200;
  config_.partition_count = 2048;
  host_count_ = 10;
  has_traffic_ = false;
  start_cluster(kCardCount);
  for (CardId card_id = 1; card_id <= host_count_; ++card_id) {
    get_card(card_id).set_paused(true);  // The first relay of each host.
  }
  const RingVersion version = get_state().get_version() + 1;
  get_card(kCardCount).crash_process(true);
  network_.run_for(FakeController::kCommitDuration);
  const std::uint64_t message_count = get_controller().get_sent_message_count();
  network_.run_for(3 * FakeNetwork::kLatency);
  for (const auto& [card_id, card] : cards_) {
    EXPECT_EQ(card->get_state().get_version(), card->is_running() ? version : version - 1)
        << card_id;
  }
  EXPECT_LE(get_controller().get_sent_message_count() - message_count, 2 * host_count_);
}

}  // namespace
}  // namespace flowring::test
