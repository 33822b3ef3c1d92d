#pragma once

#include "admin/admin_routes.h"

// The handlers of /v1/exporters and the paths below it.

namespace flowring {

nlohmann::json list_exporters(AdminBackend& backend, const HttpRequest& request);
nlohmann::json register_exporter(AdminBackend& backend, const HttpRequest& request);
nlohmann::json forget_exporter(AdminBackend& backend, const HttpRequest& request);

}  // namespace flowring
