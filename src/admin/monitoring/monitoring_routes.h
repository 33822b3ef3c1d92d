#pragma once

#include "admin/admin_backend.h"
#include "admin/http_message.h"

namespace flowring {

/// Each level includes those before it.
enum class AccessLevel : std::uint8_t { kPublic, kMonitoring, kAdmin, kKeyHolder };

/// Only the dashboard's static files, which hold no cluster data, are public.
AccessLevel get_required_access_level(const HttpRequest& request);

/// Adds /metrics and the dashboard. `backend` must outlive `routes`.
void add_monitoring_routes(HttpRoutes& routes, AdminBackend& backend);

}  // namespace flowring
