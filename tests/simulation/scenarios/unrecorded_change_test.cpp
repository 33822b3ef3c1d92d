// A change that timed out can act later. See journal/decisions/limits-after-two-failures.md.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

/// The parameter is the change: a deletion or an RST.
class UnrecordedChangeTest : public Scenario, public testing::WithParamInterface<PacketKind> {
 protected:
  /// Only A has the change. B takes over, and its repair does not reach C until `repair_cut_`
  /// ends.
  UnrecordedChangeTest() : Scenario(make_long_timeout_config()) {
    open_connection();
    decide_packet(kData);
    cut_data(a_, b_);
    repair_cut_ = cut_data(c_, b_);
    EXPECT_EQ(decide_packet({GetParam()}), kTimeout);
    commit_repair(a_, c_);
    environment_.run_for(3 * cluster_.config.settings.max_hold);
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  }

  /// A closed record also accepts data, but only until its timeout.
  void expect_open_connection() {
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
    environment_.run_for(get_lifetime(&Timeouts::tcp_closed_ms) + 100ms);
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  }

  Network::CutId repair_cut_;
};

TEST_P(UnrecordedChangeTest, change_that_timed_out_can_act_if_the_successor_dies_in_its_repair) {
  crash_and_repair(b_, d_);
  if (GetParam() == PacketKind::kTcpRst) {
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);  // A closed record remains briefly.
    environment_.run_for(get_lifetime(&Timeouts::tcp_closed_ms) + 100ms);
  }
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
  open_connection();
}

TEST_P(UnrecordedChangeTest, change_that_timed_out_does_not_act_after_the_repair) {
  network_.remove_cut(repair_cut_);
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(c_); }, 50ms));
  crash_and_repair(b_, d_);
  expect_open_connection();
}

TEST_P(UnrecordedChangeTest, change_that_timed_out_does_not_act_after_a_later_change) {
  const auto fin = submit_packet(kFin);
  ASSERT_EQ(count_records(c_), 1);
  ASSERT_FALSE(has_complete_copy(c_));
  crash_and_repair(b_, d_);
  EXPECT_EQ(wait_for_verdict(fin), kAcceptEstablished);
  expect_open_connection();
}

TEST_P(UnrecordedChangeTest, change_that_timed_out_does_not_hit_a_later_connection) {
  std::vector<std::uint32_t> operations;
  for (const Packet& packet : {kDelete, kSyn, kSynAck, kData}) {
    operations.push_back(submit_packet(packet));
  }
  ASSERT_EQ(count_records(c_), 1);
  ASSERT_FALSE(has_complete_copy(c_));
  crash_and_repair(b_, d_);
  for (const std::uint32_t operation : operations) {
    wait_for_verdict(operation);
  }
  expect_open_connection();
}

INSTANTIATE_TEST_SUITE_P(Changes, UnrecordedChangeTest,
                         testing::Values(PacketKind::kDeleteRecord, PacketKind::kTcpRst));

}  // namespace
}  // namespace flowring::simulation
