#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

class PreroutingTest : public TrackerFixture<Ipv4Address> {
 protected:
  /// Returns the record's state after a reset that a chain of `priority` drops.
  RecordState send_dropped_reset(const std::string& priority) {
    complete_handshake();
    tracker_.load_policy(make_chain_text("accept") +
                         "\ntable inet early { chain c { type filter hook prerouting priority " +
                         priority + "; tcp sport 443 drop; }; }\n");
    EXPECT_EQ(send_from_server(PacketKind::kTcpRst, kServerSequence), "drop policy");
    return get_record().state;
  }
};

TEST_F(PreroutingTest, packet_dropped_before_tracking_leaves_its_record) {
  EXPECT_EQ(send_dropped_reset("raw"), RecordState::kEstablished);
}

TEST_F(PreroutingTest, packet_dropped_after_tracking_changes_its_record) {
  EXPECT_NE(send_dropped_reset("mangle"), RecordState::kEstablished);
}

}  // namespace
}  // namespace flowring
