#pragma once

#include <map>

#include <gmock/gmock.h>

#include "client/client_core.h"
#include "packet/flow_key.h"
#include "support/recording_sink.h"

namespace flowring {

using namespace std::chrono_literals;
using Status = ClusterView::CardStatus;

inline constexpr NodeId kCardA = 1;
inline constexpr NodeId kCardB = 2;
inline constexpr Verdict kAccept = make_verdict(Action::kAccept, Reason::kNew);
inline constexpr Verdict kDrop = make_verdict(Action::kDrop, Reason::kPolicy);

/// Matches the descriptor of the packet with `packet_id`.
MATCHER_P2(IsAttempt, packet_id, is_resent, "") {
  const bool has_flag = (static_cast<unsigned>(arg.kind) & FlowKey<Ipv4Address>::kResentFlag) != 0;
  return arg.sequence == static_cast<std::uint32_t>(packet_id) && has_flag == is_resent;
}

/// A ClientCore that is connected to two interface cards, which the test plays.
class ClientCoreTest : public testing::Test {
 protected:
  explicit ClientCoreTest(const std::string& preferred_host = "",
                          std::size_t max_pending_count = kMaxPendingCount)
      : core({{{"seed", "127.0.0.1", 9}}, max_pending_count, preferred_host}, sink) {
    core.handle_peer_event({PeerEvent::Kind::kDiscovered, kCardA, {}}, now);
    receive_packets(kCardA);
    receive_packets(kCardB);
  }

  static Ipv4Descriptor make_descriptor(std::uint32_t packet_id, PacketKind kind) {
    Ipv4Descriptor descriptor{};
    descriptor.kind = kind;
    descriptor.sequence = packet_id;
    return descriptor;
  }

  void submit_packet(std::size_t ingress_index, std::uint32_t packet_id,
                     PacketKind kind = PacketKind::kData) {
    const Ipv4Descriptor descriptor = make_descriptor(packet_id, kind);
    ASSERT_EQ(core.submit(ingress_index, std::span(&descriptor, 1), packet_id, now), 1);
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now + duration; core.process_timeouts(now), now < end;) {
      now += 500us;
    }
    for (PacketResult result{}; core.take_results({&result, 1}) == 1;) {
      EXPECT_TRUE(results.emplace(result.packet_id, result.verdict).second);
    }
  }

  void deliver_message(NodeId card, MessageHeader type, std::size_t count, ByteSpan payload) {
    SessionHeader header = sessions[card];
    header.header = type;
    header.count = static_cast<std::uint32_t>(count);
    const MessageBytes bytes = join_parts({to_bytes(header), payload});
    core.handle_messages({{{card, Channel::kData, bytes}}}, now);
    run_for(0s);
  }

  void send_view(NodeId card) {
    deliver_message(card, {MessageType::kClusterView, 0, 0, ++ring_version}, 0,
                    encode_cluster_view(view));
  }

  /// Reads the input of `card`, and answers kClientHello. Sets each packet's `reserved` field to
  /// 64 times its batch id, plus its offset.
  std::vector<Ipv4Descriptor> receive_packets(NodeId card) {
    run_for(0s);
    std::vector<Ipv4Descriptor> packets;
    for (const MessageBytes& message : sink.take_messages(card)) {
      if (ByteReader(message).read_value<MessageHeader>()->type == MessageType::kSessionFences) {
        fenced_cards[card] = read_fences(message).back().interface_card;
        continue;
      }
      if (ByteReader(message).read_value<MessageHeader>()->type ==
          MessageType::kDevicePathRequest) {
        path_requests[card] = *ByteReader(message).read_value<DevicePathMessage>();
        continue;
      }
      const ClientHeader& header = *ByteReader(message).read_value<ClientHeader>();
      if (header.header.type == MessageType::kClientHello) {
        sessions[card] = {{}, header.session_id};
        send_view(card);
        continue;
      }
      for (ByteReader reader(message); const auto* batch = reader.read_value<ClientHeader>();) {
        EXPECT_EQ(batch->batch_sequence, sessions[card].next_batch_sequence++);
        std::uint32_t position = batch->batch_id * 64;
        for (const Ipv4Descriptor& descriptor : reader.read_array<Ipv4Descriptor>(batch->count)) {
          if (testing::Matches(IsAttempt(descriptor.sequence, true))(descriptor)) {
            EXPECT_TRUE(fenced_cards.contains(card));
          }
          packet_numbers[position] =
              PacketNumbers{batch->number_mask, batch->first_number}.get_number(position % 64);
          packets.emplace_back(descriptor).reserved = position++;
          received_path_ids.push_back(batch->device_path_id);
        }
      }
    }
    return packets;
  }

  void answer_packets(NodeId card, const std::vector<Ipv4Descriptor>& packets, Verdict verdict) {
    std::vector<VerdictGroup> values;
    values.reserve(packets.size());
    for (const Ipv4Descriptor& packet : packets) {
      values.push_back(
          {std::uint64_t{1} << packet.reserved % 64, packet.reserved / 64, verdict, {}});
    }
    deliver_message(card, {MessageType::kClientVerdicts}, values.size(),
                    std::as_bytes(std::span(values)));
  }

  void answer_path_request(NodeId card, DevicePathId id) {
    DevicePathMessage reply = path_requests.at(card);
    reply.header.type = MessageType::kDevicePathReply;
    reply.id = id;
    core.handle_messages({{{card, Channel::kData, join_parts({to_bytes(reply)})}}}, now);
  }

  void send_keep_alives(NodeId card, Duration duration) {
    for (const TimePoint end = now + duration; now < end; run_for(5ms)) {
      answer_packets(card, {}, kAccept);
    }
  }

  void exit_card(NodeId card) { core.handle_peer_event({PeerEvent::Kind::kExited, card, {}}, now); }

  static constexpr std::size_t kMaxPendingCount = 10'000;
  TimePoint now{1h};
  RingVersion ring_version = 0;
  ClusterView view{24ms, 1s, {{kCardA, {"a", "::1", 1}}, {kCardB, {"b", "127.0.0.1", 2}}}};
  std::map<NodeId, SessionHeader> sessions;
  std::map<NodeId, DevicePathMessage> path_requests;
  std::vector<DevicePathId> received_path_ids;
  /// By the `reserved` field of a received packet.
  std::map<std::uint32_t, std::uint64_t> packet_numbers;
  std::map<std::uint64_t, Verdict> results;
  RecordingSink sink;
  /// By receiver: the card that its last fence named.
  std::map<NodeId, NodeId> fenced_cards;
  ClientCore core;
};

}  // namespace flowring
