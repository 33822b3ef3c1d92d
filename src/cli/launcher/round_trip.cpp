#include "cli/launcher/round_trip.h"

#include <fmt/core.h>

#include <algorithm>

#include "transport/transport.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMeasurementDuration = 250ms;
/// A query without an answer after this time counts as lost, not as slow.
constexpr Duration kQueryTimeout = 500ms;
constexpr Duration kTotalTimeout = 10s;

std::optional<Duration> measure_round_trip(Transport& transport, const NodeAddress& peer) {
  const TimePoint start_time = Clock::now();
  transport.discover_peer(peer);
  for (TimePoint now = start_time; now < start_time + kQueryTimeout; now = Clock::now()) {
    if (!transport.receive_input(now).events.empty()) return now - start_time;
    transport.transmit_output(now);
    transport.wait_until(start_time + kQueryTimeout);
  }
  return std::nullopt;
}

}  // namespace

RoundTripTimes measure_round_trips(const ClusterKey& key, const std::string& ip_address,
                                   const NodeAddress& peer) {
  Transport transport({.node_id = generate_node_id(),
                       .address = {.host = {}, .ip_address = ip_address},
                       .cluster_key = key,
                       .uses_shared_memory = false});
  std::vector<Duration> samples;
  const TimePoint start_time = Clock::now();
  while (Clock::now() - start_time < (samples.empty() ? kTotalTimeout : kMeasurementDuration)) {
    if (const auto sample = measure_round_trip(transport, peer)) samples.push_back(*sample);
  }
  if (samples.empty()) {
    throw std::runtime_error(fmt::format("{} does not answer on UDP port {}: check the firewall",
                                         peer.ip_address, peer.port));
  }
  std::sort(samples.begin(), samples.end());
  return {samples[(samples.size() - 1) / 2], samples.back()};
}

}  // namespace flowring
