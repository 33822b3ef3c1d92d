// The bounds of RST validation: a descriptor has one number, and a replica has an old copy of it.

#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;

class ResetLimitTest : public TrackerFixture<Ipv4Address> {
 protected:
  /// Only the first of the three advances is a write.
  void acknowledge_3000_bytes() {
    complete_handshake();
    for (const std::uint32_t byte_count : {1000, 2000, 3000}) {
      send_from_server(kData, kClientSequence + byte_count);
    }
  }
};

TEST_F(ResetLimitTest,
       forged_acknowledgement_verifies_only_a_reset_of_the_other_side_with_its_number) {
  constexpr std::uint32_t kForgedNumber = kClientSequence + 1'000'000;
  complete_handshake();
  send_from_server(kData, kClientSequence + (1U << 30U));
  send_from_client(kTcpRst, kClientSequence + (1U << 30U));
  send_from_server(kData, kForgedNumber);
  send_from_server(kTcpRst, kForgedNumber);
  send_from_client(kTcpRst, kForgedNumber - 1);
  send_from_client(kTcpRst, kForgedNumber + 1);
  advance_time(7439);
  EXPECT_EQ(send_from_client(), "accept established");
  EXPECT_EQ(get_record().state, RecordState::kEstablished);
  send_from_client(kTcpRst, kForgedNumber);
  EXPECT_EQ(get_record().state, RecordState::kClosed);
}

TEST_F(ResetLimitTest,
       right_reset_after_a_failover_passes_and_leaves_the_record_until_its_timeout) {
  acknowledge_3000_bytes();
  tracker_.fail_over();
  EXPECT_EQ(send_from_client(kTcpRst, kClientSequence + 3000), "accept established");
  advance_time(7439);
  EXPECT_EQ(send_from_client(kRelatedLookup), "accept established");
  advance_time(3);
  EXPECT_EQ(send_from_client(), "drop unknown");
}

TEST_F(ResetLimitTest, tuple_is_reusable_after_a_right_reset_that_closed_nothing) {
  acknowledge_3000_bytes();
  tracker_.fail_over();
  send_from_client(kTcpRst, kClientSequence + 3000);
  EXPECT_EQ(send_from_client(kTcpSyn), "accept established");
  EXPECT_EQ(send_from_server(kTcpSynAck, 7), "accept established");
  EXPECT_EQ(send_from_client(), "accept established");
  EXPECT_EQ(send_from_client(kTcpRst, 7), "accept established");
  EXPECT_EQ(get_record().state, RecordState::kClosed);
}

TEST_F(ResetLimitTest, late_duplicate_after_a_failover_verifies_no_stale_reset) {
  for (const PacketKind kind : {kTcpRst, kTcpRstAck, kTcpRstAtSegmentEnd}) {
    tracker_.records.clear();
    acknowledge_3000_bytes();
    tracker_.fail_over();
    send_from_server(kData, kClientSequence + 2000);
    send_from_client(kind, kClientSequence + 2000);
    EXPECT_EQ(get_record().state, RecordState::kEstablished);
  }
}

}  // namespace
}  // namespace flowring
