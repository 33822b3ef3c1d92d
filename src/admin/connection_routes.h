#pragma once

#include "admin/admin_backend.h"
#include "admin/http_message.h"

namespace flowring {

/// Adds the routes that list and delete the connections of addresses.
void add_connection_routes(HttpRoutes& routes, AdminBackend& backend);

}  // namespace flowring
