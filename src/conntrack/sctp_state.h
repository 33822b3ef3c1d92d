#pragma once

#include <cstdint>

namespace flowring {

enum class SctpState : std::uint8_t {
  kClosed = 0,  ///< As in Linux, also the state between INIT and INIT ACK.
  kCookieWait = 1,
  kCookieEchoed = 2,
  kEstablished = 3,
  kShutdownSent = 4,
  kShutdownReceived = 5,
  kShutdownAckSent = 6,
  kHeartbeatSent = 7,
};
inline constexpr unsigned kSctpStateCount = 8;

/// SCTP's bits of `shared_flags`. A pair has one bit for each value of Request::is_reversed().
namespace sctp_flags {

/// An INIT in this direction has announced a new tag, and no COOKIE ACK has followed.
inline constexpr std::uint8_t kInitPendingPair = 0x0C;
/// The last heartbeat was a HEARTBEAT in this direction with a different tag.
inline constexpr std::uint8_t kHeartbeatMismatchPair = 0x30;
/// The record was loaded without tags. The first payload in each direction supplies its tag.
inline constexpr std::uint8_t kLoaded = 0x40;

/// A bit of `local_flags`, which is replicated like the others: an INIT in the original direction
/// has started a handshake that is neither complete nor aborted.
inline constexpr std::uint8_t kOriginIsOpening = 0x10;
/// A bit of `local_flags`: the reply side opened the latest association. As in Linux, the states
/// keep the record's first direction, but the policy must see this one.
inline constexpr std::uint8_t kOpenedByReplySide = 0x08;

}  // namespace sctp_flags
}  // namespace flowring
