// Rule 18 accepts re-sent payloads after a gap unless is_order_dependent_write() held meanwhile.

#include <gtest/gtest.h>

#include <random>

#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

class OrderDependentWriteTest : public TrackerFixture<Ipv6Address> {
 protected:
  Ipv6Request make_payload(bool is_from_client, std::uint32_t sequence) const {
    return tracker_.hasher.make_request(make_packet(is_from_client, PacketKind::kData, sequence));
  }

  Decision decide_request(const Ipv6Request& request, const RecordValue& value) const {
    return decide_packet(request, value.is_live() ? &value : nullptr, tracker_.get_rules(),
                         tracker_.now_ms);
  }

  /// Also applies the payload.
  bool is_order_dependent(bool is_from_client) {
    const std::uint32_t sequence = is_from_client ? kServerSequence : kClientSequence;
    const Ipv6Request request = make_payload(is_from_client, sequence);
    const RecordValue value = tracker_.records.empty() ? RecordValue{} : get_record();
    const bool result = is_order_dependent_write(request, value, decide_request(request, value));
    send_packet(make_packet(is_from_client, PacketKind::kData, sequence));
    return result;
  }
};

TEST_F(OrderDependentWriteTest, ordinary_connection_has_none) {
  send_from_client(PacketKind::kTcpSyn);
  send_from_server(PacketKind::kTcpSynAck);
  send_from_client(PacketKind::kTcpSyn);  // A retransmission.
  EXPECT_FALSE(is_order_dependent(true));
  EXPECT_FALSE(is_order_dependent(false));
  send_from_client(PacketKind::kTcpFin);
  EXPECT_FALSE(is_order_dependent(false));
  send_from_server(PacketKind::kTcpFin);
  EXPECT_FALSE(is_order_dependent(true));
  EXPECT_EQ(get_record().state, RecordState::kTimeWait);
}

TEST_F(OrderDependentWriteTest, pickup_has_one_in_each_direction) {
  tracker_.is_pickup_enabled = true;
  EXPECT_TRUE(is_order_dependent(true));
  EXPECT_TRUE(is_order_dependent(false));
  EXPECT_FALSE(is_order_dependent(true));
}

TEST_F(OrderDependentWriteTest, datagrams_have_none) {
  flow_.protocol = ip_protocol::kUdp;
  EXPECT_FALSE(is_order_dependent(true));
  EXPECT_FALSE(is_order_dependent(false));
}

// This bounds what a gap can reorder: acknowledgement numbers and the idle timer, but no state.
TEST_F(OrderDependentWriteTest, payload_before_any_other_write_is_established_and_adds_no_change) {
  std::mt19937 random(1);
  const auto draw_number = [&] { return static_cast<std::uint32_t>(random()); };
  int write_count = 0;
  for (int index = 0; index < 500'000 && !HasFailure(); ++index) {
    RecordValue value =
        RecordValue::from_words(random(), tracker_.now_ms - random() % 2 * kMinLateIntervalMs,
                                draw_number() & 0xFFFFFF, tracker_.get_rules().policy_generation);
    value.state = static_cast<RecordState>(random() % 13);
    value.local_flags &= ~RecordValue::kRestartedTimerFlag;
    if (value.state == RecordState::kSynReceived) {
      value.shared_flags &= ~tcp_flags::kFinSeenPair;  // A FIN ends that state.
    }
    const Ipv6Request write = make_payload(random() % 2 == 0, draw_number());
    const Decision expected = decide_request(write, value);
    if (!changes_state(value, expected) || is_order_dependent_write(write, value, expected)) {
      continue;
    }
    ++write_count;
    const Decision first = decide_request(make_payload(random() % 2 == 0, draw_number()), value);
    const Decision second = decide_request(write, first.value);
    SCOPED_TRACE(value.get_state_word());
    for (const Decision& decision : {expected, first, second}) {
      EXPECT_EQ(decision.verdict, make_verdict(Action::kAccept, Reason::kEstablished));
    }
    EXPECT_FALSE(has_state_change(expected.value, second.value));
    EXPECT_EQ(second.value.state, expected.value.state);
  }
  EXPECT_GT(write_count, 30'000);
}

}  // namespace
}  // namespace flowring
