#pragma once

#include <cstddef>
#include <functional>
#include <string>

#include "transport/cluster_key.h"
#include "wire/node.h"

namespace flowring {

inline constexpr std::size_t kMinMtu = 1280;
inline constexpr std::size_t kMaxMtu = 65535;

struct TransportConfig {
  NodeId node_id = kNoNode;
  /// The address to bind and to give to peers. Port 0 selects any free port.
  NodeAddress address{};
  ClusterKey cluster_key{};
  /// If false, every link of this node uses UDP.
  bool uses_shared_memory = true;
  /// The size of the largest IP packet to send.
  std::size_t mtu = 1500;
  /// Receives rate-limited warnings, such as a peer's wrong version. The default is stderr.
  std::function<void(const std::string&)> log_warning{};
};

}  // namespace flowring
