#include "simulation/runtime/uneven_cut.h"

namespace flowring::simulation {

void start_uneven_cut(Cluster& cluster, const std::string& host_name, const UnevenCut& cut) {
  Environment& environment = cluster.environment;
  Network& network = cluster.network;
  // The two extremes are as likely as any time between them.
  const auto draw_offset = [&random = environment.random](Duration skew) {
    return random.draw_element(std::array{Duration{}, skew, random.draw_duration({}, skew)});
  };
  std::vector<std::string> peer_names;
  for (std::uint32_t port = 0; port < cluster.config.host_count; ++port) {
    peer_names.push_back(cluster.make_address(port).host);
  }
  if (cluster.config.has_witness_host && !cut.spares_witness) {
    peer_names.push_back(
        cluster.make_address(kFirstControllerId + cluster.config.controller_count - 1).host);
  }
  for (const std::string& peer_name : peer_names) {
    if (peer_name == host_name) {
      continue;
    }
    const Network::Cut is_cut = [cut, host = &network.get_host(host_name),
                                 peer = &network.get_host(peer_name)](
                                    const Process& sender, const Process& receiver, Channel) {
      return (cut.direction != UnevenCut::Direction::kInbound && &sender.host == host &&
              &receiver.host == peer) ||
             (cut.direction != UnevenCut::Direction::kOutbound && &sender.host == peer &&
              &receiver.host == host);
    };
    const Duration lead = draw_offset(cut.start_skew);
    const Duration length = lead + cut.length + draw_offset(cut.end_skew);
    environment.schedule_event(cut.start_skew - lead, [=, &environment, &network] {
      environment.write_trace("{} is cut from {} for {} ms, direction={}", host_name, peer_name,
                              length / 1ms, static_cast<int>(cut.direction));
      environment.schedule_event(
          length, [&network, id = network.add_cut(is_cut)] { network.remove_cut(id); });
    });
  }
}

}  // namespace flowring::simulation
