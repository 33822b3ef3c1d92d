#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/admin_backend.h"
#include "admin/http_message.h"

namespace flowring {

/// Adds the routes of docs/http-api.md.
void add_admin_routes(HttpRoutes& routes, AdminBackend& backend);

/// Returns the request's JSON object. Throws if the body is not one.
nlohmann::json parse_body(const HttpRequest& request);

/// Returns the request's `timeout_s`.
Duration get_timeout(const HttpRequest& request);

/// Runs `command` with the request's `timeout_s` and `fencing_token`. Throws HttpError unless it
/// succeeds.
AdminResult run_admin_command(AdminBackend& backend, const HttpRequest& request,
                              AdminCommand command);

/// Returns the parameter `name`. Throws std::invalid_argument unless it is from 1 to `max_seconds`.
std::chrono::seconds parse_seconds(const HttpRequest& request, const std::string& name,
                                   std::uint32_t default_seconds, std::uint32_t max_seconds);

/// Runs a ReadBarrierCommand if the request has `linearizable=true`.
void run_read_barrier(AdminBackend& backend, const HttpRequest& request);

HttpResponse make_json_response(const nlohmann::json& content);
HttpResponse make_error_response(int status, const std::string& message);
/// `content` has further members.
HttpResponse make_error_response(int status, const std::string& message, nlohmann::json content);

}  // namespace flowring
