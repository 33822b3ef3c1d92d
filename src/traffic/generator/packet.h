#pragma once

#include <array>
#include <cstdint>

#include "flowring/verdict.h"

namespace flowring::generator {

/// Each class numbers its connections from 0 and has its own tuples.
enum class ConnectionClass : std::uint8_t {
  kSession,  ///< TCP or QUIC. The only class that stays open and carries data packets.
  kDns,
  kShortTcp,
  kUnanswered,
  kDenied,   ///< A SYN to a blocked port.
  kUnknown,  ///< A TCP segment of a connection that was never opened.
  kFlood,
  kFloodClient,  ///< See FloodClients.
};
inline constexpr std::size_t kConnectionClassCount = 8;

/// The role of a packet in its connection.
enum class Step : std::uint8_t {
  kFirst,
  kFirstReply,
  kHandshakeAck,
  kData,
  kKeepalive,
  kProbe,
  kFin,
  kFinReply,
  kLastAck,
  kReset,
  /// Only if acknowledgements advance: the server's last one, against which kReset is verified.
  kAckBeforeReset,
};

/// Identifies a packet within its stream. Its descriptor and its expected verdict follow from it.
///
/// Interface cards form two sides, by the parity of their ingress index. The parity of
/// `connection_index` is the side of the original direction; replies enter on the other side.
struct Packet {
  std::uint32_t connection_index;
  ConnectionClass connection_class;
  Step step;
};

/// Returns true for 9 of 14 indices, evenly spread.
/// `Index` is std::uint32_t or Lanes.
template <typename Index>
constexpr auto is_tcp_session(Index connection_index) {
  return connection_index * 0x9E3779B1U < static_cast<std::uint32_t>((9ULL << 32U) / 14);
}

/// Returns true for a step that needs the short-lived state of the previous one.
constexpr bool is_follow_up_step(Step step) {
  return step == Step::kFirstReply || step == Step::kHandshakeAck || step == Step::kFinReply ||
         step == Step::kLastAck;
}

constexpr bool is_reply_step(Step step) {
  return step == Step::kFirstReply || step == Step::kFinReply || step == Step::kProbe ||
         step == Step::kAckBeforeReset;
}

/// Returns the side on which `packet` must enter. kData and kKeepalive may enter on either.
constexpr unsigned get_side(Packet packet) {
  return (packet.connection_index & 1U) ^ static_cast<unsigned>(is_reply_step(packet.step));
}

inline constexpr Verdict kEstablishedVerdict = make_verdict(Action::kAccept, Reason::kEstablished);

constexpr Verdict get_expected_verdict(Packet packet) {
  switch (packet.connection_class) {
    case ConnectionClass::kDenied:
      return make_verdict(Action::kDrop, Reason::kPolicy);
    case ConnectionClass::kUnknown:
      return make_verdict(Action::kDrop, Reason::kUnknown);
    default:
      return packet.step == Step::kFirst ? make_verdict(Action::kAccept, Reason::kNew)
                                         : kEstablishedVerdict;
  }
}

/// Packets of one stream for one interface card: first control packets, then data packets.
/// A control packet is any packet whose step is not kData.
struct PacketBatch {
  static constexpr std::uint32_t kCapacity = 64;

  bool is_full() const { return packet_count == kCapacity; }

  void append_control_packet(Packet packet) {
    connection_indices[packet_count] = packet.connection_index;
    connection_classes[packet_count] = packet.connection_class;
    steps[packet_count] = packet.step;
    control_count = ++packet_count;
  }

  Packet get_packet(std::uint32_t offset) const {
    return offset < control_count
               ? Packet{connection_indices[offset], connection_classes[offset], steps[offset]}
               : Packet{connection_indices[offset], ConnectionClass::kSession, Step::kData};
  }

  std::uint32_t packet_count = 0;
  std::uint32_t control_count = 0;
  std::uint8_t side = 0;
  /// See SessionWindow::acquire_epoch().
  std::uint8_t epoch = 0;
  /// What every TCP endpoint adds to its initial sequence number. 0 only if those never advance.
  std::uint32_t sequence_offset = 0;
  /// The padding lets a group of 8 start at any offset.
  std::array<std::uint32_t, kCapacity + 7> connection_indices{};
  std::array<ConnectionClass, kCapacity> connection_classes{};
  std::array<Step, kCapacity> steps{};
};

}  // namespace flowring::generator
