#pragma once

#include <algorithm>
#include <cstdint>

#include "conntrack/dns_flow.h"
#include "conntrack/record.h"
#include "conntrack/tcp_sequence.h"
#include "conntrack/timeouts.h"
#include "packet/ip_protocol.h"

namespace flowring {

/// Returns the idle timeout that a packet would give a live record.
template <typename Address>
inline std::uint32_t get_state_timeout_ms(const FlowKey<Address>& key, const RecordValue& value,
                                          const Timeouts& timeouts) {
  const std::uint16_t port = value.is_origin_reversed() ? key.low_port : key.high_port;
  const auto apply_override = [&](std::uint32_t default_ms) {
    for (const PortTimeout& port_timeout : timeouts.port_overrides) {
      if (port_timeout.port == port && port_timeout.protocol == key.protocol) {
        return port_timeout.timeout_ms;
      }
    }
    return default_ms;
  };

  if (value.state == RecordState::kEstablished || is_open_after_reset(value)) {
    return apply_override(timeouts.tcp_established_ms);
  }
  if (is_sctp_state(value.state)) {
    const SctpState state = get_sctp_state(value.state);
    const std::uint32_t sctp_ms = timeouts.sctp_ms[static_cast<std::size_t>(state)];
    return state == SctpState::kEstablished ? apply_override(sctp_ms) : sctp_ms;
  }
  if (value.state > RecordState::kEstablished) {
    if (has_late_segment(value)) [[unlikely]] {
      return std::max(timeouts.tcp_closed_ms, timeouts.tcp_half_closed_ms);
    }
    return is_fully_closed(value) ? timeouts.tcp_closed_ms : timeouts.tcp_half_closed_ms;
  }
  if (value.state >= RecordState::kSynSent) {
    return timeouts.tcp_half_open_ms;
  }
  if (key.protocol == ip_protocol::kTcp) {
    return is_aborted_pickup(value) ? timeouts.tcp_closed_ms : timeouts.tcp_picked_up_ms;
  }
  if (key.protocol == ip_protocol::kUdp) {
    const std::uint32_t udp_ms =
        value.state == RecordState::kReplied ? timeouts.udp_replied_ms : timeouts.udp_unreplied_ms;
    return apply_override(port == kDnsPort ? get_dns_timeout_ms(value, timeouts) : udp_ms);
  }
  return key.protocol == ip_protocol::kIcmpOf<Address> ? timeouts.icmp_ms : timeouts.other_ms;
}

/// Returns the idle time at which the grace period of a live record begins.
template <typename Address>
inline std::uint32_t get_timeout_ms(const FlowKey<Address>& key, const RecordValue& value,
                                    const Timeouts& timeouts) {
  return value.has_deadline() ? RecordValue::kDeadlineIdleMs
                              : get_state_timeout_ms(key, value, timeouts);
}

template <typename Address>
inline std::uint32_t get_timeout_ms(const Entry<Address>& entry, const Timeouts& timeouts) {
  return get_timeout_ms(entry.key, entry.value, timeouts);
}

/// The result is negative if `last_seen_ms` is up to 12 days ahead of `time_ms`.
inline std::int64_t compute_idle_ms(const RecordValue& value, std::uint32_t time_ms) {
  constexpr std::uint32_t kMaxLeadMs = 1U << 30U;
  return std::int64_t{time_ms - value.last_seen_ms + kMaxLeadMs} - kMaxLeadMs;
}

/// Rule 4: the one test of expiry, for packets, listings and the sweep. `now_ms` is of the owner.
template <typename Address>
inline bool is_expired(const FlowKey<Address>& key, const RecordValue& value,
                       const Timeouts& timeouts, std::uint32_t now_ms) {
  return compute_idle_ms(value, now_ms) - timeouts.grace_ms >= get_timeout_ms(key, value, timeouts);
}

/// Returns a lower bound on the timeout of every record of `protocol` that has kSteadyFlag.
/// All protocols other than TCP have the same bound.
inline std::uint32_t get_min_steady_timeout_ms(const Timeouts& timeouts, std::uint8_t protocol) {
  const bool is_tcp = protocol == ip_protocol::kTcp;
  std::uint32_t minimum_ms =
      is_tcp ? timeouts.tcp_established_ms : std::min(timeouts.udp_replied_ms, timeouts.other_ms);
  for (const PortTimeout& port_timeout : timeouts.port_overrides) {
    if ((port_timeout.protocol == ip_protocol::kTcp) == is_tcp) {
      minimum_ms = std::min(minimum_ms, port_timeout.timeout_ms);
    }
  }
  return minimum_ms;
}

/// Returns a lower bound on the timeout of every kReplied and kEstablished record.
inline std::uint32_t get_min_open_timeout_ms(const Timeouts& timeouts) {
  return std::min({timeouts.dns_ms, timeouts.icmp_ms,
                   get_min_steady_timeout_ms(timeouts, ip_protocol::kTcp),
                   get_min_steady_timeout_ms(timeouts, ip_protocol::kUdp)});
}

}  // namespace flowring
