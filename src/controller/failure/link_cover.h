#pragma once

#include <vector>

#include "cluster/assignment_table.h"
#include "cluster/member_table.h"

namespace flowring {

/// One unsuspected card reports that another is overdue.
struct FailedLink {
  NodeId reporter = kNoNode;
  NodeId peer = kNoNode;
  /// The reports continued after both cards answered the controller's probes.
  bool is_confirmed = false;
  /// It has outlasted the repairs that do not depend on it.
  bool is_lasting = false;
  /// `peer` answers probes late or not at all, so until the link is confirmed, it is no evidence
  /// against `reporter`.
  bool has_stalled_peer = false;
};

struct LinkSuspect {
  NodeId node = kNoNode;
  std::vector<NodeId> unreachable_peers;
};

/// Returns a small set of cards that explains every confirmed link: a greedy vertex cover, in which
/// unconfirmed links count toward a card's degree. Of two equal candidates it takes an interface
/// card, which costs no copying, unless that is the last one. It leaves two service cards.
/// The link of an embedded card never counts against a service card.
///
/// A cut between two hosts must take cards from one side only, and leave two that reach each other.
/// So of a link's ends, one that holds a last complete copy stays, unless both do and the link's
/// failure is lasting. Otherwise one goes whose whole host the cluster can do without, and then one
/// whose host has already lost cards to a cut. Two rules precede these. The only interface card
/// stays if the cluster can do without the other host. Without a third service host, so does the
/// only side that has all live copies of some partition.
std::vector<LinkSuspect> select_link_suspects(std::vector<FailedLink> links,
                                              const MemberTable& members,
                                              const AssignmentTable& assignments);

}  // namespace flowring
