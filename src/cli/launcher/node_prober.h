#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "cli/launcher/host_state.h"
#include "cluster/control_channel.h"
#include "transport/transport.h"

namespace flowring {

/// Queries cards and controllers directly, so it needs no leader. Not thread-safe.
class NodeProber {
 public:
  NodeProber(const std::filesystem::path& key_path, const HostState& state);

  /// Returns the ring version of each node at `addresses` that answers within a second.
  /// Announces to them that `stopping_nodes` are about to stop.
  std::map<NodeId, RingVersion> probe_nodes(const std::vector<NodeAddress>& addresses,
                                            const std::set<NodeId>& stopping_nodes = {});
  /// Returns whether a probed node has had that announcement for `node`.
  bool is_stop_announced(NodeId node) const { return announced_nodes_.contains(node); }
  /// Returns the state of `node`, which probe_nodes() has reported with a ring version above 0.
  /// Its version is 0 if the node does not send it within a second.
  ClusterState fetch_state(NodeId node);

 private:
  using MessageHandler = std::function<void(NodeId, const proto::ControlMessage&)>;

  /// Runs one duty cycle, which sleeps until `deadline` at most. Probes the discovered nodes.
  void run_cycle(TimePoint deadline, const MessageHandler& handle_message);

  Transport transport_;
  /// Gives every request the ring version 0.
  const ClusterState empty_state_{};
  ControlChannel channel_{transport_, empty_state_};
  proto::ControlMessage probe_;
  std::set<NodeId> announced_nodes_;
};

}  // namespace flowring
