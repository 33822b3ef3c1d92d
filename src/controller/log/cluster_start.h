#pragma once

#include "cluster/entry_builder.h"
#include "controller/controller.h"
#include "controller/log/start_guard.h"
#include "controller/membership/peer_record_table.h"
#include "controller/placement/ring_manager.h"

namespace flowring {

/// Returns the value of ClusterState::get_first_controller_id() for this controller's start.
inline CardId get_first_controller_id(const ControllerConfig& config) {
  return config.rejoins_running_cluster ? config.member.card_id : 0;
}

/// Returns the stored sets of the policy with which the cluster will start.
const StoredSets& get_start_sets(const ControllerConfig& config, const ClusterState& state);

/// A new cluster has the newest version. A later start keeps the log's while the release supports
/// it, so only a finalization prevents a return to the previous release.
ProtocolVersion select_start_protocol_version(const ControllerConfig& config,
                                              const ClusterState& state);

/// Returns the first of `count` consecutive ids that no card has had or asks for. Throws
/// std::invalid_argument if too few are left.
CardId find_unused_card_ids(const ControllerConfig& config, const ClusterState& state,
                            const PeerRecordTable& peers, std::uint32_t count, TimePoint now);

/// Builds the entry that starts the cluster: its members, tokens, assignments, settings and policy.
/// Leaves `builder` empty until enough service cards ask to join and their ring is planned.
/// Throws std::invalid_argument if `config.setting_overrides` is invalid.
void add_cluster_start(const ControllerConfig& config, const StartGuard& guard,
                       const ClusterState& state, const PeerRecordTable& peers,
                       RingManager& ring_manager, EntryBuilder& builder, TimePoint now);

}  // namespace flowring
