#pragma once

#include <cstdint>

namespace flowring {

/// Whether the parser verifies checksums: that of the IPv4 header, and the transport checksum of a
/// packet that can create or close a record. A packet with a bad one is `invalid`. The default is
/// kIgnore, because verification reads payloads, and devices usually do it. Choose another mode if
/// yours does not. See journal/decisions/bridge-speed.md.
enum class ChecksumMode : std::uint8_t {
  kIgnore,  ///< For a frame that its device has verified.
  kVerify,
  /// For captures. Also accepts the value that a sender stores before its device computes the
  /// checksum: 0, or the sum of the pseudo-header.
  kVerifyUnlessOffloaded,
  /// As kVerify, and also the data packets of TCP and SCTP, which means reading every payload.
  kVerifyAll,
  /// For a frame whose transport checksum a device has verified, or has yet to compute.
  kVerifyIpHeader,
};

}  // namespace flowring
