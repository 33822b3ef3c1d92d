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

/// Returns whether the reachable cards other than `nodes` have a complete copy of every partition.
bool has_all_partitions_without(const ClusterState& state, const std::vector<NodeId>& nodes);

/// Counts hosts and failure domains instead of cards. A host is silent if none of its added members
/// is heard.
class HostTally {
 public:
  /// The references, and those of add_member(), must outlive the tally.
  HostTally(const ClusterState& state, const PeerRecordTable& peers, const Member& self)
      : state_(state), peers_(peers), self_(self) {}

  /// Add the controllers too: a host without cards decides between two that have them.
  void add_member(const Member& member, bool is_heard);
  /// Takes `member` only as evidence that `self` is connected, as suits a drained card.
  void add_witness(const Member& member, bool is_heard);

  /// Returns whether the silent hosts are one host or in one other domain, each other host was
  /// heard well after them, and the heard cards have a complete copy of every partition. Of two
  /// hosts or domains, that of `self` may be the one that is cut off. The other one then keeps its
  /// copies as backups.
  bool has_single_failure() const;
  /// Returns whether another controller would find has_single_failure() for the host or the domain
  /// of `self`.
  bool is_isolated() const;
  /// Returns whether other hosts or domains have added members, and no witness there is heard.
  bool may_be_cut_off() const;
  /// Returns whether that holds, and no single crash explains it.
  bool is_cut_off() const;

 private:
  struct Host {
    const Member* member = nullptr;
    bool is_heard = false;
    bool has_controller = false;
    TimePoint last_message_time = TimePoint::min();
  };

  /// The witnesses and added members outside the host, or outside the domain, of `self`.
  struct Outside {
    Separation separation;
    /// The values of get_side_name(), each of which can fail as a whole.
    std::set<std::string_view> side_names = {};
    /// The latest message of a heard one.
    TimePoint witness_time = TimePoint::min();
  };

  bool is_outside(const Member& member, const Outside& outside) const {
    return get_separation(member, self_) >= outside.separation;
  }
  bool may_be_cut_off(const Outside& outside) const;
  bool is_isolated(const Outside& outside) const;

  const ClusterState& state_;
  const PeerRecordTable& peers_;
  const Member& self_;
  Outside other_hosts_{Separation::kOtherHost};
  Outside other_domains_{Separation::kOtherDomain};
  std::map<std::string_view, Host> hosts_;
  std::vector<NodeId> heard_nodes_;
  std::vector<NodeId> silent_nodes_;
};

}  // namespace flowring
