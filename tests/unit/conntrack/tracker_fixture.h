#pragma once

#include <gtest/gtest.h>

#include <string>

#include "support/map_tracker.h"
#include "support/packet_builder.h"

namespace flowring {

inline constexpr std::string_view kStatefulRules =
    "ct state established,related accept\nct state invalid drop\n";

/// A client, which the policy lets open connections to port 443, and its server.
template <typename Address>
class TrackerFixture : public testing::Test {
 protected:
  void load_stateful_policy(const std::string& rules) {
    tracker_.load_policy(make_chain_text(std::string(kStatefulRules) + rules));
  }

  TrackerFixture() { load_stateful_policy("th dport 443 accept"); }

  Descriptor<Address> make_packet(bool is_from_client, PacketKind kind,
                                  std::uint32_t sequence = 0) const {
    Descriptor<Address> packet = flow_;
    if (!is_from_client) {
      std::swap(packet.source_address, packet.destination_address);
      std::swap(packet.source_port, packet.destination_port);
    }
    packet.kind = kind;
    packet.sequence = sequence;
    return packet;
  }

  /// Return the verdict as text, such as `accept new`. A re-sent packet repeats the last one that
  /// was equal, if there is one.
  std::string send_packet(const Descriptor<Address>& packet) {
    const Request<Address> request = tracker_.hasher.make_request(packet);
    const auto [position, is_new] = packet_numbers_.try_emplace(
        {request.id.words[0], request.get_kind(), request.is_reversed(), request.sequence});
    if (is_new || !request.is_resent()) {
      position->second = ++packet_count_;
    }
    const Verdict verdict = tracker_.apply_descriptor(packet, position->second).verdict;
    return std::string(to_string(get_action(verdict)))
        .append(" ")
        .append(to_string(get_reason(verdict)));
  }
  std::string send_from_client(PacketKind kind = PacketKind::kData,
                               std::uint32_t sequence = kServerSequence) {
    return send_packet(make_packet(true, kind, sequence));
  }
  std::string send_from_server(PacketKind kind = PacketKind::kData,
                               std::uint32_t sequence = kClientSequence) {
    return send_packet(make_packet(false, kind, sequence));
  }

  void complete_handshake() {
    EXPECT_EQ(send_from_client(PacketKind::kTcpSyn), "accept new");
    EXPECT_EQ(send_from_server(PacketKind::kTcpSynAck), "accept established");
    EXPECT_EQ(send_from_client(), "accept established");
  }

  void advance_time(std::uint32_t seconds) { tracker_.now_ms += seconds * 1000; }
  RecordValue& get_record() {
    FLOWRING_CHECK(tracker_.records.size() == 1);
    return tracker_.records.begin()->second;
  }

  /// The next sequence number of each side after the handshake.
  static constexpr std::uint32_t kClientSequence = 1001;
  static constexpr std::uint32_t kServerSequence = 0xFFFFFFF0;

  std::map<std::tuple<std::uint64_t, PacketKind, bool, std::uint32_t>, std::uint32_t>
      packet_numbers_;
  std::uint32_t packet_count_ = 0;
  MapTracker tracker_{make_chain_text("")};
  Descriptor<Address> flow_ = {test_packets::make_address<Address>(9),
                               test_packets::make_address<Address>(2),
                               40000,
                               443,
                               0,
                               ip_protocol::kTcp,
                               PacketKind::kData,
                               0,
                               0};
};

inline PacketKind mark_resent(PacketKind kind) {
  return static_cast<PacketKind>(static_cast<unsigned>(kind) | FlowKey<Ipv4Address>::kResentFlag);
}

}  // namespace flowring
