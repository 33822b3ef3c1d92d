#pragma once

#include <algorithm>
#include <cstdint>

#include "conntrack/record.h"
#include "conntrack/timeouts.h"
#include "packet/ip_protocol.h"

/// UDP to port 53 is mostly one query and its answer, whose record must expire soon. A flow that
/// continues, such as a tunnel, gets the timeouts of Linux. See
/// journal/decisions/linux-differences.md.
namespace flowring {

/// Bits of `shared_flags`, so each change is a write.
namespace dns_flags {

/// A packet has followed the first reply.
inline constexpr std::uint8_t kContinued = 0x04;
/// One has done so over kMaxExchangeMs after the first packet. The flow is now like any other.
inline constexpr std::uint8_t kLasting = 0x10;

}  // namespace dns_flags

/// Returns true for UDP to port 53 until it has dns_flags::kLasting.
template <typename Address>
bool is_dns_exchange(const FlowKey<Address>& key, const RecordValue& value) {
  return key.protocol == ip_protocol::kUdp &&
         (value.is_origin_reversed() ? key.low_port : key.high_port) == kDnsPort &&
         (value.shared_flags & dns_flags::kLasting) == 0;
}

/// Requires UDP to port 53.
inline std::uint32_t get_dns_timeout_ms(const RecordValue& value, const Timeouts& timeouts) {
  if ((value.shared_flags & dns_flags::kLasting) != 0) {
    return std::max(timeouts.dns_ms, timeouts.udp_replied_ms);
  }
  return value.is_reply_seen() && (value.shared_flags & dns_flags::kContinued) == 0
             ? timeouts.dns_ms
             : std::max(timeouts.dns_ms, timeouts.udp_unreplied_ms);
}

/// Applies a packet to a record with is_dns_exchange() that has been idle for `idle_ms`, before the
/// caller sets kReplySeenFlag. `max_ack[1]` holds the time from the first packet to the last, which
/// unlike a start time is valid on every card.
inline void apply_dns_packet(RecordValue& value, std::int64_t idle_ms) {
  constexpr std::uint32_t kMaxExchangeMs = 2000;
  std::uint32_t& duration_ms = value.max_ack[1];
  // After a failover the idle time is only a lower bound.
  const bool is_lasting = duration_ms + idle_ms > kMaxExchangeMs ||
                          (value.local_flags & RecordValue::kRestartedTimerFlag) != 0;
  duration_ms = is_lasting
                    ? kMaxExchangeMs + 1
                    : duration_ms + static_cast<std::uint32_t>(std::max<std::int64_t>(idle_ms, 0));
  if (value.is_reply_seen()) {
    value.shared_flags |= is_lasting ? dns_flags::kLasting : dns_flags::kContinued;
  }
}

}  // namespace flowring
