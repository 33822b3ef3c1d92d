#pragma once

#include <cstdint>

namespace flowring {

enum class SctpState : std::uint8_t {
  kClosed,  ///< As in Linux, also the state between INIT and INIT ACK.
  kCookieWait,
  kCookieEchoed,
  kEstablished,
  kShutdownSent,
  kShutdownReceived,
  kShutdownAckSent,
  kHeartbeatSent,
};
inline constexpr unsigned kSctpStateCount = 8;

}  // namespace flowring
