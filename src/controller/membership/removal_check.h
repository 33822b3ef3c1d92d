#pragma once

#include <set>

#include "controller/admin/admin.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Throws std::invalid_argument, with the reason, if the cluster cannot spare `nodes`: too few
/// service cards, no interface card, or too little capacity for its current records would remain.
void check_removal(const std::set<NodeId>& nodes, RemoveCardsCommand::Mode mode,
                   const ClusterState& state, const PeerRecordTable& peers);

/// Throws std::invalid_argument if a card's share of the current records would exceed its limit
/// once `node` has `weight`.
void check_weight_change(NodeId node, double weight, const ClusterState& state,
                         const PeerRecordTable& peers);

/// Counts the partitions that have a live or retired copy on `stopping_nodes`, but no complete live
/// copy on `surviving_nodes`.
std::uint32_t count_last_copies(const AssignmentTable& assignments,
                                const std::set<NodeId>& stopping_nodes,
                                const std::set<NodeId>& surviving_nodes);

}  // namespace flowring
