#pragma once

#include <array>
#include <cstdint>

namespace flowring {

/// Addresses are in network byte order. Every other field is in host byte order.
using Ipv4Address = std::array<std::uint8_t, 4>;
using Ipv6Address = std::array<std::uint8_t, 16>;

/// What a packet means to connection tracking.
enum class PacketKind : std::uint8_t {
  kData = 0,  ///< A TCP segment with ACK and no SYN, FIN or RST; or any non-TCP, non-ICMP packet.
  kTcpSyn = 1,
  kTcpSynAck = 2,
  kTcpFin = 3,
  kTcpRst = 4,
  kTcpRstAck = 5,
  kIcmpRequest = 6,
  kIcmpReply = 7,
  kRelatedLookup = 8,  ///< Step 1 of an ICMP error: does the quoted tuple have a record?
  kRelated = 9,        ///< Step 2: the outer header, decided by the policy as `ct state related`.
  kUnrelated = 10,  ///< Step 2 without a record: decided as `ct state invalid`, reason `unknown`.
  kInvalid = 11,    ///< Decided by the policy as `ct state invalid`.
  kUntracked = 12,  ///< Decided by the policy as `ct state untracked`.
  /// Not a packet: deletes the tuple's record. The verdict is (accept, established), or `drop` if
  /// there was none.
  kDeleteRecord = 13,
  kTruncated = 14,      ///< Like kInvalid, but the packet ends before its ports or its ICMP type.
  kSctpInit = 15,       ///< May create a record. `sequence` is the initiate tag.
  kSctpInitAck = 16,    ///< As kSctpTaggedInitAck, without a check of the verification tag.
  kSctpHeartbeat = 17,  ///< HEARTBEAT or HEARTBEAT ACK, whichever the record expects.
  kSctpData = 18,       ///< COOKIE ECHO or COOKIE ACK if the record expects one, else kSctpPayload.
  kSctpReflected = 19,  ///< ABORT with the tag of the opposite direction.
  kSctpPayload = 20,    ///< Only chunks that change no state, such as DATA and SACK.
  kSctpCookieEcho = 21,
  kSctpCookieAck = 22,
  kSctpError = 23,
  kSctpShutdownAck = 24,
  kSctpShutdownComplete = 25,
  kSctpReflectedShutdownComplete = 26,
  kSctpTagLookup = 27,  ///< Not a packet: is `sequence` the verification tag of the tuple's record?
  /// Not a packet: creates the record that `sequence` encodes, if the policy admits its tuple. The
  /// verdict is (accept, new), or (accept, established) if the record existed.
  kLoadRecord = 28,
  /// An RST whose sequence number is the highest segment end that its sender has sent.
  kTcpRstAtSegmentEnd = 29,
  /// An INIT ACK. `sequence` is the initiate tag, and `reserved` the verification tag.
  kSctpTaggedInitAck = 30,
  kSctpBundledHeartbeat = 31,  ///< The chunks of kSctpPayload, and a HEARTBEAT.

  // A kind is interpreted together with its protocol, so these share the values of similar ones.
  kSctpShutdown = kTcpFin,
  kSctpAbort = kTcpRst,
  kSctpHeartbeatRequest = kIcmpRequest,
  kSctpHeartbeatAck = kIcmpReply,

  // The library makes these two from frames. Programs must not submit them.
  kLaterFragment = 32,    ///< A fragment without the transport header.
  kFragmentRequest = 33,  ///< Not a packet: tells a datagram's owner of a fragment.
};

/// A bit that may be added to the `kind` of an IPv6 packet: an authentication header (AH) precedes
/// `protocol`. The packet is tracked by `protocol`, but rules see protocol 51 and no ports.
inline constexpr std::uint8_t kAuthenticationHeaderFlag = 0x80;

/// The fields of one packet that decide its verdict.
///
/// ICMP uses the ports as follows. kIcmpRequest: `source_port` is the identifier and
/// `destination_port` is make_icmp_port(type, code). kIcmpReply: the ports of its request, swapped.
/// Other kinds: `destination_port` is make_icmp_port(type, code).
template <typename Address>
struct Descriptor {
  Address source_address;
  Address destination_address;
  std::uint16_t source_port;
  std::uint16_t destination_port;
  std::uint16_t zone;
  std::uint8_t protocol;
  PacketKind kind;
  /// TCP: the sequence number of an RST, otherwise the acknowledgement number.
  /// SCTP: the verification tag.
  /// kRelatedLookup of ICMP: 1 if the quoted packet is a reply, otherwise 0.
  std::uint32_t sequence;
  /// Ignored, unless the comment of `kind` names it.
  std::uint32_t reserved;
};

constexpr std::uint16_t make_icmp_port(std::uint8_t type, std::uint8_t code) {
  return static_cast<std::uint16_t>(type << 8U | code);
}

using Ipv4Descriptor = Descriptor<Ipv4Address>;
using Ipv6Descriptor = Descriptor<Ipv6Address>;
static_assert(sizeof(Ipv4Descriptor) == 24 && sizeof(Ipv6Descriptor) == 48);

}  // namespace flowring
