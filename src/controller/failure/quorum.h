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
  HostTally(const ClusterState& state, const PeerRecordTable& peers, std::string_view own_host)
      : state_(state), peers_(peers), own_host_(own_host) {}

  /// Add the controllers too: a host without cards decides between two that have them.
  void add_member(const Member& member, bool is_heard);
  /// Takes `member` only as evidence that `own_host` is connected, as suits a drained card.
  void add_witness(const Member& member, bool is_heard);

  /// Returns whether exactly one host is silent, each other one was heard well after it, and the
  /// heard cards have a complete copy of every partition. Of two hosts, `own_host` may be the one
  /// that is cut off. The other one then keeps its copies as backups.
  bool has_single_host_failure() const;
  /// Returns whether a controller on another host would find has_single_host_failure() for this
  /// one.
  bool is_host_isolated() const;
  /// Returns whether other hosts have added members, and no witness outside `own_host` is heard.
  bool may_be_cut_off() const;
  /// Returns whether that holds for two or more other hosts, which no single crash explains.
  bool is_cut_off() const { return may_be_cut_off() && other_hosts_.size() >= 2; }

 private:
  struct Host {
    bool is_heard = false;
    bool has_controller = false;
    TimePoint last_message_time = TimePoint::min();
  };

  bool has_all_partitions_without(const std::vector<NodeId>& nodes) const;

  const ClusterState& state_;
  const PeerRecordTable& peers_;
  std::string_view own_host_;
  /// Of the witnesses and the added members.
  std::set<std::string_view> other_hosts_;
  /// The latest message of a heard member of those.
  TimePoint witness_time_ = TimePoint::min();
  std::map<std::string_view, Host> hosts_;
  std::vector<NodeId> heard_nodes_;
  std::vector<NodeId> silent_nodes_;
};

}  // namespace flowring
