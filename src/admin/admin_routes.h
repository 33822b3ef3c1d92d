#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/admin_backend.h"
#include "admin/http_message.h"

namespace flowring {

/// Adds the routes of docs/http-api.md.
void add_admin_routes(HttpRoutes& routes, AdminBackend& backend);

/// Runs `command` within the request's `timeout_s`. Throws HttpError unless it succeeds.
AdminResult run_admin_command(AdminBackend& backend, const HttpRequest& request,
                              AdminCommand command);

HttpResponse make_json_response(const nlohmann::json& content);

}  // namespace flowring
