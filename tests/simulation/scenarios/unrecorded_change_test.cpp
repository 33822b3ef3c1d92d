// Changes that a second fault could make a partition forget, or apply late.

#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flowring::simulation {
namespace {

class UnrecordedChangeTest : public Scenario {
 protected:
  UnrecordedChangeTest() : Scenario(make_long_timeout_config()) { open_connection(); }
};

TEST_F(UnrecordedChangeTest, reset_that_the_last_card_accepts_closes_the_connection) {
  commit_repair(b_, nullptr);
  ASSERT_EQ(decide_packet(kReset), kAcceptEstablished);
  EXPECT_EQ(get_action(decide_packet(kSyn)), Action::kRefused);
  resume_controller();
  simulation_.wait_until_recovered();
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
}

// One failure of a host can leave a single card.
TEST_F(UnrecordedChangeTest, last_card_accepts_the_fin_of_a_saved_connection) {
  commit_repair(b_, nullptr);
  for (const Packet& packet : {kFin, Packet{PacketKind::kTcpFin, true}, kData}) {
    EXPECT_EQ(decide_packet(packet), kAcceptEstablished);
  }
  EXPECT_EQ(get_action(decide_packet(kSyn)), Action::kRefused);
  environment_.run_for(cluster_.config.settings.timeouts.tcp_closed_ms * 1ms + 50ms);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

// B's retired copy still has the open connection.
TEST_F(UnrecordedChangeTest, close_on_the_last_card_survives_its_suspicion_during_the_repair) {
  commit_repair(b_, nullptr);
  ASSERT_EQ(decide_packet(kReset), kAcceptEstablished);
  const auto cut = cut_data(a_, c_);
  commit_entry([&](EntryBuilder& builder) {
    builder.add_step({StepKind::kRepair, get_range(), kNoNode, c_.node_id});
  });
  commit_repair(a_, d_);
  network_.remove_cut(cut);
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
}

TEST_F(UnrecordedChangeTest, close_on_the_last_card_survives_its_death) {
  b_.pause_process();
  commit_repair(b_, nullptr);
  ASSERT_EQ(decide_packet(kReset), kAcceptEstablished);
  a_.crash_process(false);
  cluster_.start_member(a_.get_config().card_id);
  resume_controller();
  b_.resume_process();
  environment_.run_for(2s);
  ASSERT_GT(cluster_.get_state().get_lost_partition_count(), 0);
  const Verdict verdict = decide_packet(kData);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(verdict, kDropUnknown));
}

TEST_F(UnrecordedChangeTest, deletion_that_timed_out_does_not_act_after_a_later_packet) {
  decide_packet(kData);
  cut_data(a_, b_);
  cut_data(c_, b_);
  ASSERT_EQ(decide_packet(kDelete), kTimeout);
  commit_repair(a_, c_);
  environment_.run_for(3 * cluster_.config.settings.max_hold);
  ASSERT_EQ(decide_packet(kData), kAcceptEstablished);
  crash_and_repair(b_, d_);
  const Verdict verdict = decide_packet(kData);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(verdict, kAcceptEstablished));
}

class UnrecordedFragmentTest : public Scenario {
 protected:
  UnrecordedFragmentTest() : Scenario(make_config(), {FlowType::kFragment}) {}
};

TEST_F(UnrecordedFragmentTest, last_card_passes_on_the_verdict_of_a_fragment) {
  commit_repair(b_, nullptr);
  const auto later_fragment = submit_packet({PacketKind::kLaterFragment}, kSecondIngress);
  EXPECT_EQ(decide_packet({PacketKind::kFragmentVerdict, false,
                           static_cast<std::uint32_t>(kAcceptEstablished)}),
            kAcceptEstablished);
  EXPECT_EQ(wait_for_verdict(later_fragment), kAcceptEstablished);
  EXPECT_EQ(count_records(a_), 1);
  environment_.run_for(cluster_.config.settings.timeouts.fragment_record_ms * 1ms + 1s);
  EXPECT_EQ(count_records(a_), 0);
}

}  // namespace
}  // namespace flowring::simulation
