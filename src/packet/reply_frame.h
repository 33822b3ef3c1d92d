#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"

// Ethernet frames that answer the sender of a frame, in the name of its destination and with its
// VLAN tags. Any input is safe.

namespace flowring {

struct ReplyFrame {
  ByteSpan get_bytes() const { return {bytes.data(), size}; }

  /// Holds the longest ICMPv6 error with 16 VLAN tags.
  std::array<std::byte, 14 + 16 * 4 + 1280> bytes;
  std::size_t size;
};

struct TcpReply {
  static constexpr std::uint8_t kSynFlag = 0x02;
  static constexpr std::uint8_t kResetFlag = 0x04;
  static constexpr std::uint8_t kAckFlag = 0x10;

  std::uint8_t flags = 0;
  std::uint32_t sequence = 0;
  std::uint32_t acknowledgement = 0;
  std::uint16_t window = 0;
};

// These return false if `frame` must get no reply: it is truncated or a fragment, has a wrong
// checksum, or is not between two single hosts. With `is_checksum_verified`, they do not read its
// transport checksum, which a device may have yet to compute.

/// Also returns false unless `frame` is a TCP segment other than a reset.
bool build_tcp_reply(ByteSpan frame, bool is_checksum_verified, const TcpReply& fields,
                     ReplyFrame& reply);
/// The same, with the numbers by which a closed port resets the sender (RFC 9293, 3.10.7.1).
bool build_tcp_reset(ByteSpan frame, bool is_checksum_verified, ReplyFrame& reply);
/// Builds an ICMP or ICMPv6 "destination unreachable". Also returns false for an ICMP error.
bool build_unreachable_error(ByteSpan frame, bool is_checksum_verified, std::uint8_t code,
                             ReplyFrame& reply);

}  // namespace flowring
