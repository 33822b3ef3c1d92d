// Known issues: a descriptor has one number, and a replica has an old copy of it.

#include "support/known_issue.h"
#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;
using ResetLimitTest = TrackerFixture<Ipv4Address>;

TEST_F(ResetLimitTest, acknowledgement_of_unsent_data_verifies_no_reset) {
  complete_handshake();
  send_from_server(kData, kClientSequence + 1'000'000);
  send_from_client(kTcpRst, kClientSequence + 1'000'000);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(get_record().state, RecordState::kEstablished));
}

TEST_F(ResetLimitTest, right_reset_closes_after_a_failover) {
  complete_handshake();
  send_from_server(kData, kClientSequence + 1000);
  send_from_server(kData, kClientSequence + 2000);
  tracker_.fail_over();
  send_from_client(kTcpRst, kClientSequence + 2000);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(get_record().state, RecordState::kClosed));
}

TEST_F(ResetLimitTest, late_duplicate_after_a_failover_verifies_no_stale_reset) {
  const auto get_state_after_stale_reset = [&](bool has_failover) {
    tracker_.records.clear();
    complete_handshake();
    send_from_server(kData, kClientSequence + 1000);
    send_from_server(kData, kClientSequence + 2000);
    send_from_server(kData, kClientSequence + 3000);
    if (has_failover) {
      tracker_.fail_over();
    }
    send_from_server(kData, kClientSequence + 2000);
    send_from_client(kTcpRst, kClientSequence + 2000);
    return get_record().state;
  };
  ASSERT_EQ(get_state_after_stale_reset(/*has_failover=*/false), RecordState::kEstablished);
  const RecordState state = get_state_after_stale_reset(/*has_failover=*/true);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(state, RecordState::kEstablished));
}

}  // namespace
}  // namespace flowring
