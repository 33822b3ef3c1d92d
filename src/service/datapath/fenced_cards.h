#pragma once

#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/cluster_state.h"
#include "wire/session_fences.h"

namespace flowring {

/// The interface cards that may still send packets of an abandoned session (rule 15). A request
/// does not name its session, so all requests of such a card are redirected until it confirms that
/// it has discarded those packets.
class FencedCards {
 public:
  FencedCards(MessageSink& sink, const ClusterState& state) : sink_(sink), state_(state) {}

  /// Returns false if the fence's card was already fenced.
  bool add_fence(const SessionFence& fence);

  /// Returns whether a batch with `fence_number` may run. If not, sends kFenceNotice.
  bool admit_batch(NodeId interface_card, std::uint16_t fence_number) {
    return unconfirmed_fences_.empty() || confirm_fences(interface_card, fence_number);
  }

  /// Requires that all fences have expired, because a card that has yet to join counts as dead.
  void remove_dead_members();

 private:
  bool confirm_fences(NodeId interface_card, std::uint16_t fence_number);

  MessageSink& sink_;
  const ClusterState& state_;
  // Both are by interface card.
  boost::unordered_flat_map<NodeId, std::vector<SessionFence>> unconfirmed_fences_;
  /// Changes with each fence, and is never 0.
  boost::unordered_flat_map<NodeId, std::uint16_t> fence_numbers_;
};

}  // namespace flowring
