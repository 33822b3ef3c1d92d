#pragma once

#include "cluster/entry_builder.h"
#include "controller/peer_record_table.h"
#include "controller/ring_manager.h"

namespace flowring {

/// Builds the entry that starts the cluster: its members, tokens, assignments, settings and policy.
/// Leaves `builder` empty until enough service cards ask to join and their ring is planned.
/// Throws std::invalid_argument if `config.setting_overrides` is invalid.
void add_cluster_start(const ControllerConfig& config, const ClusterState& state,
                       const PeerRecordTable& peers, RingManager& ring_manager,
                       EntryBuilder& builder, TimePoint now);

}  // namespace flowring
