#pragma once

#include <cstddef>
#include <functional>
#include <string>

#include "transport/key_file.h"
#include "wire/node.h"

namespace flowring {

inline constexpr std::size_t kMinMtu = 1280;
inline constexpr std::size_t kMaxMtu = 65535;
inline constexpr std::uint32_t kDefaultRelayDatagramRate = 10'000;
inline constexpr std::uint32_t kMaxRelayCount = 6;

struct TransportConfig {
  NodeId node_id = kNoNode;
  /// The address to bind and to give to peers. Port 0 selects any free port.
  NodeAddress address{};
  /// The KeyRing's identity.
  ClusterKey cluster_key{};
  /// Has the keys of the links, and is reread when it changes. If empty, they use `cluster_key`.
  std::filesystem::path key_file{};
  /// If false, every link of this node uses UDP.
  bool uses_shared_memory = true;
  /// The size of the largest IP packet to send.
  std::size_t mtu = 1500;
  /// If not 0, messages for other hosts pass through each host's `relay_count` relays, at
  /// consecutive ports from this one. With 16 cards a host, that carried 6.2 to 7.4 M packets/s
  /// against 2.4 M. Off because each host must run them; `up` does, off loopback. See
  /// journal/decisions/host-path.md.
  std::uint16_t relay_port = 0;
  std::uint32_t relay_count = 1;
  /// If true, the relay sends this node's messages at once, without combining them with later ones.
  /// Off because packets need full datagrams (journal/decisions/host-path.md); a controller sets
  /// it, since a failover waits for its messages.
  bool sends_urgent_messages = false;
  /// If true, the node answers probe_local_peer() for the id of its address, with any transport, so
  /// the supervisor can restart it if it hangs. Only a controller sets it: a hung card is failed
  /// over, and keeps its copies. See journal/decisions/supervisor.md.
  bool answers_probes = false;
  /// If true, a backlogged cycle reads twice as much from shared memory, even from one link. An
  /// interface card then sends larger messages and gains 10%. Other nodes need short cycles for
  /// their timers. See journal/decisions/interface-and-client-speed.md.
  bool has_long_cycles = false;
  /// If true, UDP round trips omit the time that a datagram waits in this node's socket, so a
  /// client that polls rarely keeps its windows. For a daemon, that time is a sign of load, to
  /// which its peers' timers must adapt. See journal/decisions/udp-link.md.
  bool uses_receive_timestamps = false;
  /// If true, a thread holds a LivenessLock, so local peers see a crash before the kernel has freed
  /// the process's memory. If false, the node starts no thread, and it can continue after fork().
  bool holds_liveness_lock = true;
  /// If false, a new link is direct while the node is attached to no relay. A client of another
  /// user can never attach, whereas a daemon may only have started before its relays.
  bool waits_for_relays = true;
  /// Receives rate-limited warnings, such as a peer's wrong version. The default is stderr.
  std::function<void(const std::string&)> log_warning{};
};

}  // namespace flowring
