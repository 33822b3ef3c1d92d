#pragma once

#include "admin/admin_client.h"
#include "cli/launcher/cluster_directory.h"
#include "cli/launcher/host_state.h"
#include "cli/launcher/sizing.h"

namespace flowring {

/// Gives `state` the record limit of the cluster's last `capacity set`, if there was one.
/// `capacity` is the reply of /v1/capacity.
void copy_record_limit(const nlohmann::json& capacity, HostState& state);

/// Throws unless this host has the memory for the further `cards`.
/// Tables grow on demand, so the existing cards count with the memory that they may still take.
void check_host_memory(const ClusterDirectory& directory, const HostState& state,
                       std::vector<DaemonConfig> cards,
                       const std::vector<DaemonConfig>& existing_daemons,
                       std::uint64_t feature_bytes_per_card = 0);

/// Throws unless this host has the memory for the further cards `counts`, with the cluster's
/// FeatureMemory, and they do not lower the cluster's capacity by taking the reserve for a failure.
void check_new_cards(const ClusterDirectory& directory, AdminClient& client, const HostState& state,
                     CardCounts counts, double weight);

}  // namespace flowring
