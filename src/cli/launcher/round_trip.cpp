#include "cli/launcher/round_trip.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "transport/transport.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMeasurementDuration = 250ms;
/// A query without an answer after this time counts as lost, not as slow.
constexpr Duration kQueryTimeout = 500ms;
constexpr Duration kFirstAnswerTimeout = 10s;

std::optional<Duration> measure_round_trip(Transport& transport, const NodeAddress& peer) {
  const TimePoint start_time = Clock::now();
  transport.discover_peer(peer);
  for (TimePoint now = start_time; now < start_time + kQueryTimeout; now = Clock::now()) {
    if (!transport.receive_input(now).events.empty()) return Clock::now() - start_time;
    transport.transmit_output(now);
    transport.wait_until(start_time + kQueryTimeout);
  }
  return std::nullopt;
}

}  // namespace

Duration measure_min_round_trip(const std::filesystem::path& key_path,
                                const std::string& ip_address, const NodeAddress& peer) {
  Transport transport({.node_id = generate_node_id(),
                       .address = {.host = {}, .ip_address = ip_address},
                       .cluster_key = load_identity_key(key_path),
                       .key_file = key_path,
                       .uses_shared_memory = false});
  std::optional<Duration> minimum;
  for (TimePoint deadline = Clock::now() + kFirstAnswerTimeout; Clock::now() < deadline;) {
    if (const std::optional<Duration> sample = measure_round_trip(transport, peer)) {
      if (!minimum) deadline = Clock::now() + kMeasurementDuration;
      minimum = std::min(*sample, minimum.value_or(*sample));
    }
  }
  if (!minimum) {
    throw std::runtime_error(fmt::format("{} does not answer on UDP port {}: check the firewall",
                                         peer.ip_address, peer.port));
  }
  return *minimum;
}

}  // namespace flowring
