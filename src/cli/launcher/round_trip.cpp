#include "cli/launcher/round_trip.h"

#include <fmt/core.h>

#include <algorithm>

namespace flowring {

RoundTripProbe::RoundTripProbe(const ClusterKey& key, const std::string& ip_address,
                               NodeAddress peer)
    : transport_({.node_id = generate_node_id(),
                  .address = {.host = {}, .ip_address = ip_address},
                  .cluster_key = key,
                  .uses_shared_memory = false}),
      peer_(std::move(peer)) {}

std::optional<Duration> RoundTripProbe::measure_round_trip() {
  const TimePoint start_time = Clock::now();
  transport_.discover_peer(peer_);
  for (TimePoint now = start_time; now < start_time + kQueryTimeout; now = Clock::now()) {
    if (!transport_.receive_input(now).events.empty()) return Clock::now() - start_time;
    transport_.transmit_output(now);
    transport_.wait_until(start_time + kQueryTimeout);
  }
  return std::nullopt;
}

Duration RoundTripProbe::measure_min_round_trip() {
  constexpr Duration kMeasurementDuration = std::chrono::milliseconds(250);
  std::optional<Duration> minimum;
  for (TimePoint deadline = Clock::now() + std::chrono::seconds(10); Clock::now() < deadline;) {
    if (const std::optional<Duration> sample = measure_round_trip()) {
      if (!minimum) deadline = Clock::now() + kMeasurementDuration;
      minimum = std::min(*sample, minimum.value_or(*sample));
    }
  }
  if (!minimum) {
    throw std::runtime_error(fmt::format("{} does not answer on UDP port {}: check the firewall",
                                         peer_.ip_address, peer_.port));
  }
  return *minimum;
}

}  // namespace flowring
