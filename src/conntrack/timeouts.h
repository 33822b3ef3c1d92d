#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "conntrack/sctp_state.h"

namespace flowring {

/// Replaces the timeout of established TCP or SCTP connections, or of all UDP connections, whose
/// original destination port is `port`.
struct PortTimeout {
  std::uint8_t protocol = 0;
  std::uint16_t port = 0;
  std::uint32_t timeout_ms = 0;

  bool operator==(const PortTimeout&) const = default;
};

/// Idle timeouts. Each must exceed `max_hold_ms` and be less than 2^31.
struct Timeouts {
  std::uint32_t tcp_half_open_ms = 10'000;
  std::uint32_t tcp_established_ms = 7'440'000;
  std::uint32_t tcp_half_closed_ms = 240'000;
  std::uint32_t tcp_closed_ms = 10'000;
  std::uint32_t tcp_picked_up_ms = 300'000;  ///< Until the first reply.
  std::uint32_t udp_unreplied_ms = 30'000;
  std::uint32_t udp_replied_ms = 120'000;
  std::uint32_t dns_ms = 10'000;  ///< See get_dns_timeout_ms().
  std::uint32_t icmp_ms = 30'000;
  /// Indexed by SctpState.
  std::array<std::uint32_t, kSctpStateCount> sctp_ms = {10'000, 3'000, 3'000, 210'000,
                                                        3'000,  3'000, 3'000, 30'000};
  std::uint32_t other_ms = 600'000;
  /// Searched linearly.
  std::vector<PortTimeout> port_overrides;
  /// How long a record outlasts its timeout, so that a packet that was submitted in
  /// time still finds it. It is no setting: a service card sets it to `max_hold_ms`.
  std::uint32_t grace_ms = 0;

  bool operator==(const Timeouts&) const = default;
};

}  // namespace flowring
