#pragma once

#include <algorithm>
#include <limits>
#include <map>

#include "simulation/runtime/environment.h"
#include "wire/message.h"

namespace flowring::simulation {

/// One direction of a host's connection to the network: a queue with a rate and a latency.
class HostPort {
 public:
  Duration get_queueing_delay(TimePoint now) const { return std::max(idle_time_, now) - now; }

  /// Returns the time until the message has passed the port.
  Duration enqueue_message(std::size_t size, Channel channel, TimePoint now) {
    const auto transmission_time = std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(static_cast<double>(size) / bytes_per_second));
    const Duration wait = get_queueing_delay(now);
    idle_time_ = now + wait + transmission_time;
    return added_latency + transmission_time +
           (channel == Channel::kControl ? std::min(wait, kMaxNetworkQueueingDelay)
                                         : wait + added_data_latency);
  }

  double bytes_per_second = std::numeric_limits<double>::infinity();
  Duration added_latency{};
  /// As on crowded cores or in a busy relay, where control messages overtake the data.
  Duration added_data_latency{};

 private:
  /// The transport's DelayWindow keeps the rest at the senders, where control messages overtake it.
  static constexpr Duration kMaxNetworkQueueingDelay = 30ms;

  TimePoint idle_time_;
};

/// Messages within a host pass neither port.
struct Host {
  HostPort outbound;
  HostPort inbound;
  /// A further queue for the messages to some hosts.
  std::map<const Host*, HostPort> paths = {};
};

}  // namespace flowring::simulation
