#pragma once

#include "admin/admin_client.h"
#include "cli/launcher/host_state.h"
#include "cli/launcher/sizing.h"

namespace flowring {

/// Gives `state` the record limit of the cluster's last `capacity set`, if there was one.
/// `capacity` is the reply of /v1/capacity.
void copy_record_limit(const nlohmann::json& capacity, HostState& state);

/// Throws unless this host has the memory for the further cards `counts`, and they do not lower the
/// cluster's capacity by taking the reserve for a failure.
void check_new_cards(AdminClient& client, const HostState& state, CardCounts counts, double weight);

}  // namespace flowring
