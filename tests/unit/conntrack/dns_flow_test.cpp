// UDP to port 53 has the short timeout only while it is one answered query.

#include "conntrack/loaded_record.h"
#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

class DnsFlowTest : public TrackerFixture<Ipv4Address> {
 protected:
  DnsFlowTest() {
    load_stateful_policy("udp dport 53 accept");
    flow_.protocol = ip_protocol::kUdp;
    flow_.destination_port = 53;
  }

  /// Each exchange starts `interval_ms` after the previous one, and takes 20 ms.
  void run_exchanges(int exchange_count, std::uint32_t interval_ms = 0) {
    for (int index = 0; index < exchange_count; ++index) {
      tracker_.now_ms += index == 0 ? 0 : interval_ms - 20;
      ASSERT_EQ(send_from_client(), index == 0 ? "accept new" : "accept established");
      tracker_.now_ms += 20;
      ASSERT_EQ(send_from_server(), "accept established");
    }
  }

  Entry<Ipv4Address> get_entry() { return {tracker_.hasher.make_request(flow_).key, get_record()}; }
  std::uint32_t get_timeout_s() { return get_timeout_ms(get_entry(), tracker_.timeouts) / 1000; }
  bool is_steady() { return (get_record().local_flags & RecordValue::kSteadyFlag) != 0; }
};

TEST_F(DnsFlowTest, one_exchange_takes_two_writes_and_has_the_short_timeout) {
  run_exchanges(1);
  EXPECT_EQ(tracker_.replicated_change_count, 2);
  EXPECT_TRUE(get_record().has_exact_age());
  EXPECT_EQ(get_timeout_s(), 10);
}

TEST_F(DnsFlowTest, slow_answer_passes_and_gives_the_short_timeout) {
  send_from_client();
  advance_time(29);
  EXPECT_EQ(send_from_server(), "accept established");
  EXPECT_EQ(get_timeout_s(), 10);
  send_from_client();
  EXPECT_EQ(get_timeout_s(), 120);
}

TEST_F(DnsFlowTest, flow_has_the_timeouts_of_linux_from_its_third_packet) {
  run_exchanges(20, 104);
  EXPECT_EQ(get_timeout_s(), 30);
  EXPECT_FALSE(is_steady());
  tracker_.now_ms += 4;
  send_from_client();
  EXPECT_EQ(get_timeout_s(), 30);
  tracker_.now_ms += 1;
  send_from_client();
  EXPECT_EQ(get_timeout_s(), 120);
  EXPECT_TRUE(is_steady());
}

TEST_F(DnsFlowTest, tunnel_survives_until_its_first_keepalive_and_through_a_failover) {
  run_exchanges(1);
  send_from_client();
  tracker_.fail_over();
  advance_time(25);
  EXPECT_EQ(send_from_client(), "accept established");
  tracker_.fail_over();
  advance_time(119);
  EXPECT_EQ(send_from_server(), "accept established");
  EXPECT_TRUE(is_steady());
}

TEST_F(DnsFlowTest, failover_does_not_make_a_flow_younger) {
  run_exchanges(4, 500);
  tracker_.fail_over();
  advance_time(1);
  send_from_client();
  EXPECT_EQ(get_timeout_s(), 120);
}

TEST_F(DnsFlowTest, longer_dns_timeout_applies_to_every_stage) {
  tracker_.timeouts.dns_ms = 300'000;
  for (const bool is_from_client : {true, false, true, false}) {
    send_packet(make_packet(is_from_client, PacketKind::kData));
    EXPECT_EQ(get_timeout_s(), 300);
    advance_time(1);
  }
}

TEST_F(DnsFlowTest, listing_and_load_keep_the_stage) {
  for (const std::uint32_t interval_ms : {0, 100, 3000}) {
    tracker_.records.clear();
    run_exchanges(interval_ms == 0 ? 1 : 2, interval_ms);
    RecordSummary summary = summarize_record(get_entry(), tracker_.timeouts);
    summary.timeout_s = get_timeout_s();
    EXPECT_EQ((summary.status & RecordSummary::kAssuredFlag) != 0, interval_ms == 3000);
    tracker_.records.clear();
    ASSERT_EQ(send_from_client(PacketKind::kLoadRecord, encode_loaded_record(summary)),
              "accept new");
    EXPECT_EQ(get_timeout_s(), summary.timeout_s);
  }
}

}  // namespace
}  // namespace flowring
