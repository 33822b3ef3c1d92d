#pragma once

#include <httplib.h>

#include <nlohmann/json_fwd.hpp>

#include "admin/admin_backend.h"

namespace flowring {

/// Adds the routes of docs/http-api.md. A handler reports an error by throwing.
void add_admin_routes(httplib::Server& server, AdminBackend& backend);

/// Runs `command` within the request's `timeout_s`. Throws HttpError unless it succeeds.
AdminResult run_admin_command(AdminBackend& backend, const httplib::Request& request,
                              AdminCommand command);

void set_json_content(httplib::Response& response, const nlohmann::json& content);

}  // namespace flowring
