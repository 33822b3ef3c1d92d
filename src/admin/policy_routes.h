#pragma once

#include <optional>

#include "admin/admin_routes.h"

// The handlers of /v1/policy and the paths below it.

namespace flowring {

/// Returns `policy` with the bytes of its sets, or nothing if the controller does not have them.
std::optional<PolicySource> find_policy_source(AdminBackend& backend,
                                               const VersionedPolicy& policy);

nlohmann::json get_policy(AdminBackend& backend, const HttpRequest& request);
nlohmann::json load_policy(AdminBackend& backend, const HttpRequest& request);
nlohmann::json add_set_elements(AdminBackend& backend, const HttpRequest& request);
nlohmann::json delete_set_elements(AdminBackend& backend, const HttpRequest& request);

}  // namespace flowring
