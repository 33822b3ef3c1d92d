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

class SideTest : public TrackerFixture<Ipv4Address> {
 protected:
  SideTest() {
    tracker_.device_paths = {
        kUnnamedDevicePath, {make_device("inside", 0), {}}, {make_device("outside", 0), {}}};
    load_rules("iifname inside ip saddr != 32.1.0.9 drop; iifname outside ip saddr 32.1.0.9 drop");
    tracker_.device_path_id = 1;
    send_from_client(PacketKind::kTcpSyn);
    tracker_.device_path_id = 2;
    send_from_server(PacketKind::kTcpSynAck);
    tracker_.device_path_id = 1;
    send_from_client();
  }

  void load_rules(const std::string& rules) {
    tracker_.load_policy(make_chain_text(rules + "; accept"));
  }

  /// Returns the side on which the steady path takes the client's packets, if it takes only one.
  std::optional<unsigned> find_client_side(const RecordValue& value) {
    const auto side =
        TrackerRules::find_forward_side(value, tracker_.get_rules().policy_generation);
    const bool is_reversed = tracker_.hasher.make_request(flow_).is_reversed();
    return side && (value.local_flags & RecordValue::kSteadyFlag) != 0
               ? std::optional(*side ^ unsigned{is_reversed})
               : std::nullopt;
  }

  RecordValue revalidate_record(const std::string& rules_text, bool is_prevalidation = false) {
    const std::uint8_t previous_generation = tracker_.get_rules().policy_generation;
    load_rules(rules_text);
    TrackerRules rules = tracker_.get_rules();
    rules.previous_policy_generation = previous_generation;
    rules.has_previous_sides = true;
    rules.has_sides = !is_prevalidation;
    Entry<Ipv4Address> entry{tracker_.hasher.make_request(flow_).key, get_record()};
    entry.device_path_id = 1;
    EXPECT_TRUE(revalidate_policy(entry, rules));
    return entry.value;
  }
};

TEST_F(SideTest, record_is_steady_on_its_own_sides_and_spoofed_packets_are_dropped) {
  EXPECT_EQ(find_client_side(get_record()), 1U);
  EXPECT_EQ(send_from_server(), "drop policy");
  EXPECT_EQ(find_client_side(get_record()), std::nullopt);
  EXPECT_EQ(send_from_client(), "accept established");
  EXPECT_EQ(find_client_side(get_record()), 1U);
}

TEST_F(SideTest, revalidation_keeps_sides_that_still_pass) {
  EXPECT_EQ(find_client_side(revalidate_record("iifname inside ip saddr != 32.1.0.9 drop")), 1U);
}

TEST_F(SideTest, revalidation_ends_the_steady_state_if_the_sides_are_swapped) {
  EXPECT_EQ(revalidate_record("iifname outside ip saddr 32.1.0.9 drop").local_flags &
                RecordValue::kSteadyFlag,
            0);
}

TEST_F(SideTest, prevalidation_ends_the_steady_state) {
  EXPECT_EQ(revalidate_record("continue", true).local_flags & RecordValue::kSteadyFlag, 0);
}

}  // namespace
}  // namespace flowring
