#pragma once

#include "cli/launcher/launch.h"

// How `up` and `join` take the place of the processes that a host ran before.

namespace flowring {

/// Returns the first of `count` consecutive unused ids. Throws HttpError.
CardId allocate_card_ids(AdminClient& client, std::uint32_t count);

/// Restarts this host's controllers if their ids differ from the log's, as when the cluster was
/// created with another number of cards on the first host. Returns whether it did. `members` is
/// /v1/members, which decides if `first_controller_id` is 0. The caller holds the lock.
bool restore_controller_ids(const ClusterDirectory& directory, const HostState& state,
                            CardId first_controller_id, const nlohmann::json& members,
                            Launch& launch);

/// Starts up to `counts` cards with the ids and ports of this host's stopped `members`. If the
/// cluster `is_running`, they also keep their weights and record limits. The caller holds the lock.
void replace_stopped_cards(const ClusterDirectory& directory, const HostState& state,
                           CardCounts counts, double weight, bool is_running,
                           const nlohmann::json& members, Launch& launch);

/// Requests the removal of this host's stopped members that no daemon of the directory replaces.
/// They would keep their share of the ring. Returns true if there are none. Throws HttpError.
bool request_stale_member_removal(const ClusterDirectory& directory, const HostState& state,
                                  AdminClient& client);

}  // namespace flowring
