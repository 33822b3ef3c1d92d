#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace flowring::bridge {

/// What became of a received frame.
enum class Outcome : std::uint8_t {
  kForwarded,
  kDropped,  ///< By the policy, or as malformed.
  kRefused,
  kTimeout,
  kNotIp,
  kBufferFull,
  kSocketOverflow,  ///< The kernel discarded it because the bridge did not read in time.
  kUnsupported,  ///< It is too long, or has a kind of offload that a packet socket cannot express.
  kTransmitError,  ///< It was accepted, but the device is down or congested, or its MTU is smaller.
};

inline constexpr std::array<std::string_view, 9> kOutcomeNames = {
    "forwarded",   "dropped",         "refused",     "timeout",       "not_ip",
    "buffer_full", "socket_overflow", "unsupported", "transmit_error"};

struct FrameCounts {
  void add_count(Outcome outcome, std::uint64_t count = 1) {
    counts[static_cast<std::size_t>(outcome)] += count;
  }

  /// Indexed by Outcome.
  std::array<std::uint64_t, kOutcomeNames.size()> counts{};
};

}  // namespace flowring::bridge
