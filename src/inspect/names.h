#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "conntrack/record_summary.h"

// The names that conntrack(8) reads and prints.

namespace flowring {

struct NamedValue {
  template <typename Value>
  constexpr NamedValue(std::string_view name, Value value)
      : name(name), value(static_cast<std::uint8_t>(value)) {}

  std::string_view name;
  std::uint8_t value;
};

inline constexpr NamedValue kFamilyNames[] = {{"ipv4", 4}, {"ipv6", 6}};

inline constexpr NamedValue kProtocolNames[] = {
    {"tcp", ip_protocol::kTcp},       {"udp", ip_protocol::kUdp},   {"icmp", ip_protocol::kIcmp},
    {"icmpv6", ip_protocol::kIcmpv6}, {"sctp", ip_protocol::kSctp}, {"gre", ip_protocol::kGre},
};

inline constexpr NamedValue kTcpStateNames[] = {
    {"ESTABLISHED", RecordState::kEstablished},
    {"SYN_SENT", RecordState::kSynSent},
    {"SYN_RECV", RecordState::kSynReceived},
    {"FIN_WAIT", RecordState::kFinWait},
    {"CLOSE_WAIT", RecordState::kCloseWait},
    {"LAST_ACK", RecordState::kLastAck},
    {"TIME_WAIT", RecordState::kTimeWait},
    {"CLOSE", RecordState::kClosed},
    {"SYN_SENT2", RecordState::kSynSent2},
    {"LISTEN", RecordState::kSynSent2},
    {"NONE", RecordState::kEmpty},
};

inline constexpr NamedValue kSctpStateNames[] = {
    {"CLOSED", make_record_state(SctpState::kClosed)},
    {"COOKIE_WAIT", make_record_state(SctpState::kCookieWait)},
    {"COOKIE_ECHOED", make_record_state(SctpState::kCookieEchoed)},
    {"ESTABLISHED", make_record_state(SctpState::kEstablished)},
    {"SHUTDOWN_SENT", make_record_state(SctpState::kShutdownSent)},
    {"SHUTDOWN_RECD", make_record_state(SctpState::kShutdownReceived)},
    {"SHUTDOWN_ACK_SENT", make_record_state(SctpState::kShutdownAckSent)},
    {"HEARTBEAT_SENT", make_record_state(SctpState::kHeartbeatSent)},
    {"NONE", RecordState::kEmpty},
};

/// Returns no names for a protocol without states.
constexpr std::span<const NamedValue> get_state_names(std::uint8_t protocol) {
  switch (protocol) {
    case ip_protocol::kTcp:
      return kTcpStateNames;
    case ip_protocol::kSctp:
      return kSctpStateNames;
    default:
      return {};
  }
}

inline constexpr NamedValue kEventNames[] = {
    {"NEW", RecordEvent::kNew},        {"UPDATE", RecordEvent::kUpdate},
    {"UPDATES", RecordEvent::kUpdate}, {"DESTROY", RecordEvent::kDestroy},
    {"ALL", kAllEventsMask},
};

/// Returns the first name of `value`, or "unknown".
template <typename Value>
constexpr std::string_view find_name(std::span<const NamedValue> names, Value value) {
  for (const NamedValue& named : names) {
    if (named.value == static_cast<std::uint8_t>(value)) {
      return named.name;
    }
  }
  return "unknown";
}

constexpr bool has_ports(std::uint8_t protocol) {
  return protocol == ip_protocol::kTcp || protocol == ip_protocol::kUdp ||
         protocol == ip_protocol::kSctp;
}

constexpr bool is_icmp(std::uint8_t protocol) {
  return protocol == ip_protocol::kIcmp || protocol == ip_protocol::kIcmpv6;
}

}  // namespace flowring
