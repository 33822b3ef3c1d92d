#pragma once

#include <span>

#include "simulation/runtime/subscriber_client.h"

/// Compares the packets of one subscriber with a single firewall's. It shares no code with the
/// cards. Each function throws Violation if a packet was dropped although the subscriber had been
/// below its limit for 300 ms.
namespace flowring::simulation {

struct CountSummary {
  /// The most connections that were certainly open at once.
  std::int64_t max_open_count = 0;
  std::int64_t dropped_count = 0;
};

/// An accepted SYN or datagram opens its flow, and an accepted RST closes it.
CountSummary check_count_history(std::span<const SubscriberPacket> packets, std::int64_t limit);

struct RateSummary {
  std::int64_t accepted_count = 0;
  /// What a single token bucket accepts.
  std::int64_t expected_count = 0;
  /// The most accepted packets in any 10 s.
  std::int64_t max_window_count = 0;
};

RateSummary check_rate_history(std::span<const SubscriberPacket> packets, double rate,
                               double burst);

}  // namespace flowring::simulation
