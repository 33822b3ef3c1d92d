#pragma once

#include "admin/admin_routes.h"

// The handlers of /v1/capacity and the paths below it.

namespace flowring {

nlohmann::json get_capacity(AdminBackend& backend, const HttpRequest& request);
nlohmann::json set_capacity(AdminBackend& backend, const HttpRequest& request);
/// Refuses new cards whose host has so little memory that the capacity would fall.
nlohmann::json check_card_addition(AdminBackend& backend, const HttpRequest& request);

}  // namespace flowring
