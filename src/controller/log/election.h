#pragma once

#include <optional>
#include <set>

#include "cluster/member_config.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Decides when a controller that does not lead may append an entry, and so take over.
///
/// Cards turn to the other controllers when the leader is silent, so the heartbeats of half of the
/// cards show both that the leader has failed and that this controller can replace it. So do those
/// of all hosts but one. They also carry the cards' ring versions, which reveal a store that has
/// lost committed entries.
class Election {
 public:
  /// The references must outlive the election.
  Election(const MemberConfig& config, const ClusterState& state, const PeerRecordTable& peers)
      : config_(config), state_(state), peers_(peers) {}

  void handle_state_change(TimePoint now);

  /// `stopped_cards` are those that an operator is removing by force; they do not count.
  bool should_take_over(const std::set<NodeId>& stopped_cards, TimePoint now);

  /// Returns whether a quorum is heard, whichever controller it follows.
  bool hears_quorum(TimePoint now) const;

 private:
  /// The number of controllers that have precedence over this one.
  int count_preferred_controllers() const;

  const MemberConfig& config_;
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  NodeId leader_ = kNoNode;
  /// A card below this version seeks a successor to an earlier leader.
  RingVersion leader_version_ = 0;
  std::optional<TimePoint> first_state_time_;
  std::optional<TimePoint> quorum_time_;
};

}  // namespace flowring
