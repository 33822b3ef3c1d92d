// Idle timers, the last reachable card, interface card failure and link resets.

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class EdgeCaseTest : public Scenario {
 protected:
  const Duration lifetime_ = get_lifetime(&Timeouts::tcp_established_ms);
};

TEST_F(EdgeCaseTest, planned_move_carries_the_idle_age) {
  open_connection();
  environment_.run_for(lifetime_ - 100ms);
  add_complete_replica(c_);
  commit_step(StepKind::kTransfer, c_);
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
  environment_.run_for(120ms);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(EdgeCaseTest, packet_after_the_backfill_counts_as_activity) {
  open_connection();
  add_complete_replica(c_);
  environment_.run_for(500ms);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  commit_step(StepKind::kTransfer, c_);
  environment_.run_for(lifetime_ - 20ms);
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
}

TEST_F(EdgeCaseTest, packet_under_a_retired_owners_lease_counts_as_activity) {
  open_connection();
  environment_.run_for(30ms);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  isolate_with_ingress({&a_});
  commit_repair(a_, c_);
  environment_.run_for(15ms);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  environment_.run_for(lifetime_ - 10ms);
  EXPECT_EQ(decide_packet(kLookup, kSecondIngress), kAcceptEstablished);
}

TEST_F(EdgeCaseTest, confirmed_death_ends_the_wait_for_a_lease) {
  open_connection();
  a_.crash_process(false);
  commit_repair(a_, c_);
  const auto data = submit_packet(kData);
  EXPECT_FALSE(flow_.operations[data].verdict);
  commit_entry([&](EntryBuilder& builder) {
    Member member = *builder.get_members().find_member(a_.node_id);
    member.state = MemberState::kDead;
    builder.update_member(member);
  });
  EXPECT_EQ(flow_.operations[data].verdict, kAcceptEstablished);
}

// An interface card with a slower clock would send it again, behind later packets.
TEST_F(EdgeCaseTest, request_that_was_held_for_max_hold_is_not_redirected) {
  const auto count_redirects = [&] {
    return a_.get_card().get_statistics().counters.at("redirected_packet_count");
  };
  cut_link(a_, b_);
  const auto syn = submit_packet(kSyn);
  ASSERT_EQ(a_.get_card().get_statistics().gauges.at("held_request_count"), 1);
  const auto redirect_count = count_redirects();
  EXPECT_EQ(wait_for_verdict(syn), kTimeout);
  environment_.run_for(50ms);
  EXPECT_EQ(count_redirects(), redirect_count);
}

TEST_F(EdgeCaseTest, last_reachable_card_keeps_an_open_connection) {
  open_connection();
  commit_repair(b_, nullptr);
  EXPECT_EQ(get_action(decide_packet(kDelete)), Action::kRefused);
  EXPECT_EQ(decide_packet({PacketKind::kTcpRst, false, kAckNumbers[1]}), kAcceptEstablished);
  for (int count = 0; count < 6; ++count) {
    environment_.run_for(lifetime_ / 2);
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  }
}

TEST_F(EdgeCaseTest, last_reachable_card_refuses_new_connections) {
  commit_repair(b_, nullptr);
  EXPECT_EQ(decide_packet(kSyn), make_verdict(Action::kRefused, Reason::kUnavailable));
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(EdgeCaseTest, last_reachable_card_admits_no_connection_whose_write_was_in_flight) {
  cut_data(a_, b_);
  const auto syn = submit_packet(kSyn);
  ASSERT_EQ(count_records(a_), 1);
  commit_repair(b_, nullptr);
  EXPECT_EQ(wait_for_verdict(syn), kTimeout);
  EXPECT_EQ(get_action(decide_packet(kSyn)), Action::kRefused);
  EXPECT_EQ(get_action(decide_packet(kSynAck)), Action::kRefused);
}

TEST_F(EdgeCaseTest, last_reachable_card_admits_no_unsaved_connection_from_a_merge) {
  cut_data(a_, b_);
  cut_data(interface_, b_);
  cut_data(b_, c_);
  const auto syn = submit_packet(kSyn);
  commit_repair(a_, c_);
  commit_repair(b_, nullptr);
  EXPECT_EQ(wait_for_verdict(syn), kTimeout);
  EXPECT_EQ(count_records(c_), 1);
}

// Such an owner needs no lease. That is safe because its successors cannot become complete without
// its copy, which it gives out only after it has applied its retirement.
TEST_F(EdgeCaseTest, successor_of_the_last_reachable_card_waits_for_it) {
  open_connection();
  commit_repair(b_, nullptr);
  const auto cut = isolate_with_ingress({&a_});
  commit_entry([&](EntryBuilder& builder) {
    set_suspected(builder, b_.node_id, false);
    builder.add_step({StepKind::kRepair, get_range(), kNoNode, b_.node_id});
  });
  commit_repair(a_, c_);
  const auto deletion = submit_packet(kDelete, kSecondIngress);
  EXPECT_TRUE(stays_pending(deletion));
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(deletion), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(EdgeCaseTest, suspected_copy_survives_the_death_of_the_last_reachable_card) {
  open_connection();
  b_.pause_process();
  commit_repair(b_, nullptr);
  a_.crash_process(false);
  cluster_.start_member(a_.get_config().card_id);
  resume_controller();
  environment_.run_for(500ms);
  b_.resume_process();
  simulation_.wait_until_recovered();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(EdgeCaseTest, retired_copy_survives_the_death_of_the_last_card_during_its_backfill) {
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  commit_repair(b_, nullptr);
  cut_data(a_, b_);
  commit_entry([&](EntryBuilder& builder) {
    set_suspected(builder, b_.node_id, false);
    builder.add_step({StepKind::kRepair, get_range(), kNoNode, b_.node_id});
  });
  a_.crash_process(false);
  cluster_.start_member(a_.get_config().card_id);
  resume_controller();
  // Rule 18: a SYN-ACK that is re-sent across a merge may time out.
  EXPECT_THAT(decide_packet(kSynAck), testing::AnyOf(kAcceptEstablished, kTimeout));
  simulation_.wait_until_recovered();
  EXPECT_EQ(decide_packet(kSynAck), kAcceptEstablished);
  EXPECT_EQ(cluster_.get_state().get_lost_partition_count(), 1);
}

TEST_F(EdgeCaseTest, copy_that_a_snapshot_skipped_is_an_empty_source) {
  open_connection();
  a_.crash_process(false);
  c_.pause_process();
  withhold_log(c_);
  commit_repair(b_, c_);
  commit_repair(c_, d_);
  commit_repair(a_, e_);
  cluster_.injector.send_log(c_, true);
  c_.resume_process();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(EdgeCaseTest, interface_card_discards_old_packets_after_a_pause) {
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
  interface_.pause_process();
  const auto syn = submit_packet(kSyn);
  cut_link(simulation_.clients.get_process(0), interface_);  // The session seems to continue.
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
  EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  interface_.resume_process();
  environment_.run_for(10ms);
  EXPECT_EQ(decide_packet(kLookup, kSecondIngress), kDropUnknown);
}

TEST_F(EdgeCaseTest, link_reset_loses_no_write) {
  const auto cut = cut_data(a_, b_);
  const auto syn = submit_packet(kSyn);
  network_.reset_link(a_, b_);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
  EXPECT_EQ(count_records(b_), 1);
}

TEST_F(EdgeCaseTest, link_reset_loses_no_lease_request) {
  const auto cut = cut_link(a_, b_);
  const auto syn = submit_packet(kSyn);
  network_.reset_link(a_, b_);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
}

TEST_F(EdgeCaseTest, suspected_card_is_not_removed_below_the_minimum_count) {
  resume_controller();
  cluster_.run_command(RemoveCardsCommand{{kFirstInterfaceCardId + 1}, ""});
  interface_.pause_process();
  EXPECT_TRUE(environment_.run_until(
      [&] { return !cluster_.get_state().is_reachable(interface_.node_id); }, 1s));
  EXPECT_THROW(cluster_.run_command(RemoveCardsCommand{{kFirstInterfaceCardId}, ""}), Violation);
  interface_.resume_process();
}

TEST_F(EdgeCaseTest, card_that_is_removed_before_its_first_snapshot_does_not_join_again) {
  resume_controller();
  MemberProcess& card = cluster_.add_member(MemberRole::kServiceCard);
  cluster_.store.add_observer([&](const StateChange&) {
    if (card.is_running() && cluster_.get_state().find_member(card.node_id) != nullptr) {
      card.pause_process();
      cut_link(controller_, card);
    }
  });
  ASSERT_TRUE(environment_.run_until([&] { return !card.is_running(); }, 1s));
  cluster_.run_command(RemoveCardsCommand{{card.get_config().card_id}, ""});
  network_.remove_all_cuts();
  card.resume_process();
  environment_.run_for(500ms);
  EXPECT_EQ(card.get_state().get_version(), 0);
  EXPECT_FALSE(card.is_alive());
}

TEST_F(EdgeCaseTest, cards_without_a_snapshot_elect_a_successor_of_the_leader_that_admitted_them) {
  constexpr int kNewCardCount = 8;  // More than half of all cards.
  controller_.crash_process(false);
  cluster_.injector.commit_entry([&](EntryBuilder& builder) {
    for (int index = 0; index < kNewCardCount; ++index) {
      builder.update_member(
          make_member(cluster_.add_member(MemberRole::kServiceCard).get_config()));
    }
  });
  const MemberProcess& successor = cluster_.start_member(kFirstControllerId);
  EXPECT_TRUE(environment_.run_until(
      [&] { return cluster_.get_state().get_leader() == successor.node_id; }, 2s));
}

TEST_F(EdgeCaseTest, no_packet_overtakes_a_batch_that_was_sent_without_a_clock_reading) {
  const auto reply_cut = cut_data(a_, interface_);
  const auto syn = submit_packet(kSyn);
  const auto request_cut = cut_data(interface_, a_);
  commit_repair(b_, c_);  // Cancels the first attempt, and sends a second one.
  network_.remove_cut(reply_cut);
  environment_.run_for(1ms);
  const auto syn_ack = submit_packet(kSynAck);
  network_.remove_cut(request_cut);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
  EXPECT_EQ(wait_for_verdict(syn_ack), kAcceptEstablished);
}

TEST_F(EdgeCaseTest, two_interface_cards_do_not_restart_together) {
  resume_controller();
  const auto make_restart = [](CardId card_id) {
    return RemoveCardsCommand{{card_id}, "", RemoveCardsCommand::Mode::kRestart};
  };
  cluster_.run_command(make_restart(kFirstInterfaceCardId));
  EXPECT_THROW(cluster_.run_command(make_restart(kFirstInterfaceCardId + 1)), Violation);
  interface_.crash_process(true);
  cluster_.start_member(kFirstInterfaceCardId);
  simulation_.expectations.max_delay = 5ms;
  open_connection();
}

}  // namespace
}  // namespace flowring::simulation
