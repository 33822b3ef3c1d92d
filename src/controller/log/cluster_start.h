#pragma once

#include <optional>

#include "cluster/entry_builder.h"
#include "controller/controller.h"
#include "controller/membership/peer_record_table.h"
#include "controller/placement/ring_manager.h"

namespace flowring {

/// Keeps a controller whose store has lost the start of the cluster from starting it again, which
/// would begin a second history beside that of the running cards.
class StartGuard {
 public:
  /// The references must outlive the guard.
  StartGuard(const ControllerConfig& config, Controller::Listener& listener)
      : config_(config), listener_(listener), has_cluster_started_(config.has_cluster_started) {}

  /// Call when the state includes the start, before sending any message that reveals it.
  void handle_cluster_start();
  /// Call when neither the store nor a peer has the start. Reports a permanent refusal once.
  bool allows_start(TimePoint now);

 private:
  const ControllerConfig& config_;
  Controller::Listener& listener_;
  bool has_cluster_started_;
  std::optional<TimePoint> first_attempt_time_;
};

/// Returns the stored sets of the policy with which the cluster will start.
const StoredSets& get_start_sets(const ControllerConfig& config, const ClusterState& state);

/// Builds the entry that starts the cluster: its members, tokens, assignments, settings and policy.
/// Leaves `builder` empty until enough service cards ask to join and their ring is planned.
/// Throws std::invalid_argument if `config.setting_overrides` is invalid.
void add_cluster_start(const ControllerConfig& config, const ClusterState& state,
                       const PeerRecordTable& peers, RingManager& ring_manager,
                       EntryBuilder& builder, TimePoint now);

}  // namespace flowring
