// Handshakes that begin behind the listed firewall and end on a loaded record.

#include "conntrack/loaded_record.h"
#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;
using enum RecordState;

class LoadedHandshakeTest : public TrackerFixture<Ipv4Address> {
 protected:
  void load_record(RecordState state) {
    send_from_client(kLoadRecord, encode_loaded_record({.state = state,
                                                        .timeout_s = 9,
                                                        .status = RecordSummary::kReplySeenFlag,
                                                        .event = RecordEvent::kNone}));
  }

  void expect_expiry_after(std::uint32_t seconds) {
    advance_time(seconds - 1);
    EXPECT_EQ(send_from_client(kRelatedLookup), "accept established");
    advance_time(1);
    EXPECT_EQ(send_from_client(kRelatedLookup), "drop unknown");
  }
};

TEST_F(LoadedHandshakeTest, loaded_record_keeps_its_devices_after_the_servers_syn_ack_or_fin) {
  tracker_.device_path_id = static_cast<DevicePathId>(tracker_.device_paths.size());
  tracker_.device_paths.push_back({make_device("inside", kNoDeviceGroup), {}});
  for (const auto& [state, kind] :
       {std::pair{kClosed, kTcpSynAck}, std::pair{kSynSent, kTcpSynAck},
        std::pair{kEstablished, kTcpSynAck}, std::pair{kEstablished, kTcpFin}}) {
    ++flow_.source_port;
    load_stateful_policy("accept");
    load_record(state);
    const DevicePathId path_id = std::exchange(tracker_.device_path_id, 0);
    send_from_server(kind);
    tracker_.device_path_id = path_id;
    send_from_client();
    load_stateful_policy("iifname inside accept");
    EXPECT_EQ(send_from_client(), "accept established");
  }
}

TEST_F(LoadedHandshakeTest, ack_between_two_loads_ends_the_listed_handshake) {
  for (const RecordState state : {kFinWait, kCloseWait, kLastAck, kTimeWait, kClosed}) {
    load_record(state);
    send_from_client();
    tracker_.fail_over();
    load_record(kSynReceived);
    expect_expiry_after(7440);
  }
}

TEST_F(LoadedHandshakeTest, client_fin_between_two_loads_half_closes_the_listed_handshake) {
  load_record(kTimeWait);
  send_from_client(kTcpFin);
  load_record(kSynReceived);
  expect_expiry_after(240);
}

TEST_F(LoadedHandshakeTest, server_ack_between_two_loads_leaves_the_handshake_half_open) {
  load_record(kTimeWait);
  send_from_server();
  load_record(kSynReceived);
  expect_expiry_after(9);
}

TEST_F(LoadedHandshakeTest, syn_ack_between_two_loads_restarts_a_listed_half_closed_record) {
  for (const RecordState state : {kFinWait, kCloseWait}) {
    load_record(state);
    send_from_server(kTcpSynAck);
    send_from_client();
    load_record(kSynSent);
    expect_expiry_after(7440);
  }
}

TEST_F(LoadedHandshakeTest, fin_between_two_loads_counts_for_the_successor_of_a_closing_record) {
  load_record(kFinWait);
  send_from_client(kTcpFin);
  send_from_server();
  load_record(kEstablished);
  EXPECT_EQ(get_record().state, kFinWait);
  load_record(kEstablished);
  EXPECT_EQ(send_from_client(kTcpSyn), "accept established");
  expect_expiry_after(240);
}

TEST_F(LoadedHandshakeTest, repeated_line_keeps_the_second_fin_of_a_closing_record) {
  load_record(kFinWait);
  send_from_server(kTcpFin);
  send_from_client();
  load_record(kFinWait);
  EXPECT_EQ(get_record().state, kTimeWait);
  EXPECT_EQ(send_from_client(kTcpSyn), "accept new");
}

}  // namespace
}  // namespace flowring
