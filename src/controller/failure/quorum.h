#pragma once

#include <map>
#include <set>
#include <string_view>

#include "controller/membership/peer_record_table.h"

// Tells a failure of other hosts from a controller that is cut off. See docs/control-plane.md.

namespace flowring {

/// Returns the draining cards that hold no live copy. They count in no quorum, since the operator
/// may switch them off.
std::set<NodeId> list_drained_cards(const ClusterState& state);

/// Counts hosts instead of cards. A host is silent if none of its added members is heard.
class HostTally {
 public:
  /// The references, and those of add_member(), must outlive the tally.
  HostTally(const ClusterState& state, const PeerRecordTable& peers)
      : state_(state), peers_(peers) {}

  /// Add the controllers too: a host without cards decides between two that have them.
  void add_member(const Member& member, bool is_heard);

  /// Returns whether exactly one host is silent, each other one was heard well after it, and the
  /// heard cards have a complete copy of every partition.
  bool has_single_host_failure() const;
  /// Returns whether a controller on another host would find has_single_host_failure() for `host`.
  bool is_host_isolated(std::string_view host) const;

 private:
  struct Host {
    bool is_heard = false;
    bool has_controller = false;
    TimePoint last_message_time = TimePoint::min();
  };

  bool has_all_partitions_without(const std::vector<NodeId>& nodes) const;

  const ClusterState& state_;
  const PeerRecordTable& peers_;
  std::map<std::string_view, Host> hosts_;
  std::vector<NodeId> heard_nodes_;
  std::vector<NodeId> silent_nodes_;
};

}  // namespace flowring
