#pragma once

#include <httplib.h>

#include "admin/admin_backend.h"

namespace flowring {

/// Each level includes those before it.
enum class AccessLevel : std::uint8_t { kPublic, kMonitoring, kAdmin };

/// Only the dashboard's static files, which hold no cluster data, are public.
AccessLevel get_required_access_level(const httplib::Request& request);

/// Adds /metrics and the dashboard. `backend` must outlive `server`.
void add_monitoring_routes(httplib::Server& server, AdminBackend& backend);

}  // namespace flowring
