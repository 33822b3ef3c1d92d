// One schedule for each way in which the protocol would fail without one of its numbered rules.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

using ProtocolRuleTest = Scenario;

TEST_F(ProtocolRuleTest, rule_1_grant_is_used_only_under_the_grantors_ring_version) {
  open_connection();
  withhold_log(a_);
  withhold_log(interface_);
  commit_repair(a_, c_);
  EXPECT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(ProtocolRuleTest, rule_2_isolated_owner_stops_answering) {
  open_connection();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  isolate_with_ingress({&a_});
  commit_repair(a_, c_);
  EXPECT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kTimeout);
}

TEST_F(ProtocolRuleTest, rule_3_second_repair_does_not_shorten_the_wait_for_a_lease) {
  open_connection();
  isolate_with_ingress({&a_});
  commit_repair(a_, c_);
  commit_repair(b_, d_);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kTimeout);
}

TEST_F(ProtocolRuleTest, rule_4_write_of_an_older_term_is_discarded) {
  open_connection();
  const auto cut = cut_data(a_, b_);
  const auto fin = submit_packet(kFin);
  commit_repair(a_, c_);
  EXPECT_EQ(wait_for_verdict(fin), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  network_.remove_cut(cut);
  environment_.run_for(5ms);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(ProtocolRuleTest, rule_4_write_of_the_previous_term_is_applied_during_a_transfer) {
  open_connection();
  const auto cut = cut_data(a_, b_);
  const auto deletion = submit_packet(kDelete);  // The release would repeat a live record.
  commit_step(StepKind::kTransfer, b_);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(deletion), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(ProtocolRuleTest, rule_4_incomplete_copy_keeps_a_tombstone) {
  open_connection();
  cut_data(c_, b_);
  commit_repair(a_, c_);
  const auto deletion = submit_packet(kDelete);
  EXPECT_TRUE(stays_pending(deletion));
  b_.crash_process(false);
  commit_repair(b_, d_);
  // Its first attempt deleted the record.
  EXPECT_EQ(wait_for_verdict(deletion), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(ProtocolRuleTest, rule_4_resent_reset_finds_the_closed_record) {
  open_connection();
  cut_data(a_, interface_);
  const auto reset = submit_packet(kReset);
  a_.crash_process(false);
  commit_repair(a_, c_);
  EXPECT_EQ(wait_for_verdict(reset), kAcceptEstablished);
}

TEST_F(ProtocolRuleTest, rule_5_repair_of_the_replica_releases_no_verdict) {
  cut_data(a_, b_);
  cut_data(a_, c_);
  const auto syn = submit_packet(kSyn);
  withhold_log(interface_);
  commit_repair(b_, c_);
  EXPECT_TRUE(stays_pending(syn));
  a_.crash_process(false);
  commit_repair(a_, d_);
  cluster_.injector.send_log(interface_);
  EXPECT_EQ(wait_for_verdict(syn), kTimeout);  // Rule 18: C is completed by a merge.
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(ProtocolRuleTest, rule_6_incomplete_owner_reports_nothing_as_unknown) {
  open_connection();
  cut_data(a_, c_);
  const auto cut = cut_data(b_, c_);
  commit_repair(b_, c_);
  a_.crash_process(false);
  commit_repair(a_, d_);
  const auto data = submit_packet(kData);
  EXPECT_TRUE(stays_pending(data));
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
}

TEST_F(ProtocolRuleTest, rule_6_resent_miss_overrides_its_first_attempt) {
  cut_data(a_, b_);
  cut_data(c_, b_);
  EXPECT_EQ(decide_packet(kSyn), kTimeout);
  const auto syn_ack = submit_packet(kSynAck);
  commit_repair(a_, c_);
  EXPECT_TRUE(stays_pending(syn_ack));
  b_.crash_process(false);
  commit_repair(b_, d_);
  EXPECT_EQ(wait_for_verdict(syn_ack), kTimeout);  // Rule 18: C is completed by a merge.
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(ProtocolRuleTest, rule_7_incomplete_owner_sends_no_end_marker) {
  open_connection();
  cut_data(a_, c_);
  const auto cut = cut_data(b_, c_);
  commit_repair(a_, c_);
  commit_repair(b_, d_);
  EXPECT_FALSE(environment_.run_until([&] { return has_complete_copy(d_); }, 100ms));
  network_.remove_cut(cut);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(ProtocolRuleTest, rule_8_transfer_releases_no_unacknowledged_verdict) {
  cut_data(a_, b_);
  const auto syn = submit_packet(kSyn);
  commit_step(StepKind::kTransfer, b_);
  EXPECT_TRUE(stays_pending(syn));
  a_.crash_process(false);
  commit_repair(a_, c_);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
  EXPECT_EQ(decide_packet(kSynAck), kAcceptEstablished);
}

TEST_F(ProtocolRuleTest, rule_8_repair_ends_the_wait_for_a_release) {
  open_connection();
  a_.crash_process(false);
  commit_step(StepKind::kTransfer, b_);
  const auto data = submit_packet(kData);
  EXPECT_TRUE(stays_pending(data));
  commit_repair(a_, c_);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
}

TEST_F(ProtocolRuleTest, rule_9_used_record_overrides_an_unreplicated_write) {
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  cut_data(a_, b_);
  cut_data(c_, b_);
  EXPECT_EQ(decide_packet(kDelete), kTimeout);
  commit_repair(a_, c_);
  const auto lookup = submit_packet(kLookup);
  EXPECT_TRUE(stays_pending(lookup));
  b_.crash_process(false);
  commit_repair(b_, d_);
  EXPECT_EQ(wait_for_verdict(lookup), kAcceptEstablished);
}

TEST_F(ProtocolRuleTest, rule_10_merged_entry_is_dirty) {
  open_connection();
  cut_data(a_, b_);
  EXPECT_EQ(decide_packet(kDelete), kTimeout);
  cut_data(b_, c_);
  cut_data(c_, d_);
  cut_data(a_, d_);
  commit_repair(a_, c_);
  commit_repair(b_, d_);
  const auto data = submit_packet(kData);
  EXPECT_TRUE(stays_pending(data));
  EXPECT_TRUE(has_complete_copy(c_));
  c_.crash_process(false);
  commit_repair(c_, e_);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
}

TEST_F(ProtocolRuleTest, rule_10_late_merge_data_is_discarded) {
  open_connection();
  const auto late_cut = cut_data(a_, c_);
  const auto cut = cut_data(b_, c_);
  commit_repair(a_, c_);
  commit_repair(b_, d_);
  network_.remove_cut(cut);
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(d_); }, 200ms));
  EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  network_.remove_cut(late_cut);
  environment_.run_for(5ms);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(ProtocolRuleTest, rule_10_silent_source_does_not_block_recovery) {
  open_connection();
  a_.crash_process(false);
  const auto cut = cut_data(b_, c_);
  commit_repair(a_, c_);
  commit_repair(b_, d_);
  network_.remove_cut(cut);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(ProtocolRuleTest, rule_11_redirect_of_an_earlier_attempt_is_ignored) {
  cut_data(a_, b_);
  const auto syn = submit_packet(kSyn);
  const auto cut = cut_data(a_, interface_);
  commit_repair(b_, c_);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
  EXPECT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
  EXPECT_EQ(environment_.probe_counts["resend_to_service_card"], 1);
}

TEST_F(ProtocolRuleTest, rule_12_held_request_does_not_act_when_ownership_returns) {
  const auto cut = cut_link(b_, a_);
  const auto syn = submit_packet(kSyn);
  a_.pause_process();
  withhold_log(a_);
  commit_repair(a_, c_);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
  EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  commit_repair(c_, a_);
  commit_repair(b_, d_);
  cluster_.injector.send_log(a_, true);
  a_.resume_process();
  network_.remove_cut(cut);
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(d_); }, 200ms));
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(ProtocolRuleTest, rule_13_suspicion_of_the_old_owner_ends_the_wait_for_its_replies) {
  open_connection();
  add_complete_replica(c_);
  cut_data(a_, interface_);
  const auto data = submit_packet(kData);
  commit_step(StepKind::kTransfer, c_);
  commit_step(StepKind::kFinishTransfer, c_);
  a_.crash_process(false);
  commit_step(StepKind::kRemoveReplica, a_);
  EXPECT_TRUE(stays_pending(data));
  resume_controller();
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
}

TEST_F(ProtocolRuleTest, rule_14_max_hold_covers_a_failover) {
  resume_controller();
  EXPECT_THROW(cluster_.run_command(SetSettingsCommand{{{"max_hold_ms", "40"}}}), Violation);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);  // A now has a lease.
  a_.crash_process(false);
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
}

TEST_F(ProtocolRuleTest, rule_14_overtaken_packet_of_a_late_batch_is_refused) {
  // The packets share an interface card.
  constexpr std::uint32_t kOtherClientIngress = Clients::kIngressesPerClient;
  EXPECT_EQ(decide_packet(kLookup, kOtherClientIngress), kDropUnknown);
  const auto reply_cut = cut_data(a_, interface_);
  // A silent card gets no further batch, so the second packet stays queued.
  submit_packet(kLookup, kOtherClientIngress);
  environment_.run_for(cluster_.config.settings.max_hold / 4);
  submit_packet(kLookup, kOtherClientIngress);
  environment_.run_for(cluster_.config.settings.max_hold - 4ms);
  const auto request_cut = cut_data(interface_, a_);
  const auto syn = submit_packet(kSyn);
  network_.remove_cut(reply_cut);
  environment_.run_for(2ms);
  const auto lookup = submit_packet(kLookup, kOtherClientIngress);
  network_.remove_cut(request_cut);
  EXPECT_EQ(wait_for_verdict(lookup), kDropUnknown);
  EXPECT_EQ(wait_for_verdict(syn), make_verdict(Action::kRefused, Reason::kUnavailable));
}

}  // namespace
}  // namespace flowring::simulation
