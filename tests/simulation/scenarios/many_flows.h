#pragma once

#include <map>

#include "simulation/simulation.h"

namespace flowring::simulation {

/// Sends `packet` on every flow, and counts the verdicts.
inline std::map<Verdict, std::size_t> send_to_all_flows(Simulation& simulation,
                                                        const Packet& packet) {
  const std::uint32_t ingress_count =
      simulation.cluster.config.client_count * Clients::kIngressesPerClient;
  for (Flow& flow : simulation.clients.get_flows()) {
    simulation.clients.submit_packet(flow, packet, flow.index % ingress_count);
  }
  simulation.wait_for_results();
  std::map<Verdict, std::size_t> counts;
  for (const Flow& flow : simulation.clients.get_flows()) {
    ++counts[*flow.operations.back().verdict];
  }
  return counts;
}

inline void add_flows(Simulation& simulation, std::size_t flow_count) {
  for (std::size_t index = 0; index < flow_count; ++index) {
    simulation.clients.add_flow({.is_ipv6 = index % 3 == 0});
  }
}

}  // namespace flowring::simulation
