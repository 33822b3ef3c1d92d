#pragma once

#include "simulation/simulation.h"

namespace flowring::simulation {

/// The ports that a random policy may deny.
inline constexpr std::array<std::uint16_t, 2> kDeniablePorts = {8001, 8002};

/// The timeout of established TCP connections that open_idle_connections() requires.
inline constexpr std::chrono::milliseconds kIdleConnectionTimeout = 10s;

/// Opens connections that send nothing more, and advances time until no failover may prolong them.
/// Looks them up around their expiry, until the returned time.
TimePoint open_idle_connections(Simulation& simulation);

/// Sends random packets of a few flows from all clients, so that packets of one key race with each
/// other and with every handoff. Flows also pause for about an idle timeout.
class Workload {
 public:
  /// Starts the traffic. With `has_reader`, the first client only looks records up, through the
  /// first interface card. An isolated owner blocks on a write, but can answer a read wrongly.
  Workload(Simulation& simulation, bool has_reader);

  void stop_traffic() { is_stopped_ = true; }
  /// Returns the partition of a random flow.
  PartitionId draw_partition() { return random_.draw_element(sources_).flow->partition; }

 private:
  struct Source {
    Flow* flow;
    Duration mean_interval;
    /// How likely a packet is to advance or disturb the connection, as opposed to carrying data.
    double change_probability;
    std::size_t life_cycle_index = 0;
    /// An index into kAckNumbers.
    std::size_t ack_index = 0;
  };

  void send_burst(Source& source);
  Duration draw_interval(const Source& source);
  Packet draw_packet(Source& source);
  std::uint32_t draw_sequence(Source& source, PacketKind kind);
  Packet draw_tcp_packet(Source& source, bool is_change);

  Simulation& simulation_;
  Random& random_ = simulation_.environment.random;
  std::deque<Source> sources_;
  bool has_reader_;
  /// Each client uses one ingress, sends longer bursts, and advances its numbers more often. So
  /// more re-sent packets have a later write of their ingress.
  bool is_dense_ = random_.draw_boolean(0.4);
  bool is_stopped_ = false;
};

}  // namespace flowring::simulation
