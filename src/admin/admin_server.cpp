#include "admin/admin_server.h"

#include <openssl/crypto.h>

#include <future>
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "admin/admin_routes.h"
#include "admin/connection_routes.h"
#include "admin/key_routes.h"
#include "admin/monitoring/monitoring_routes.h"
#include "admin/token_routes.h"
#include "policy/policy_source.h"

namespace flowring {
namespace {

constexpr std::string_view kBearerPrefix = "Bearer ";

bool has_token(const HttpRequest& request, const std::string& token) {
  const std::string expected = std::string(kBearerPrefix) + token;
  return request.authorization.size() == expected.size() &&
         CRYPTO_memcmp(request.authorization.data(), expected.data(), expected.size()) == 0;
}

struct Caller {
  AccessLevel access_level = AccessLevel::kPublic;
  std::string api_token_name = {};
};

Caller identify_caller(const std::shared_ptr<ServerKeys>& keys, const AdminBackend& backend,
                       const HttpRequest& request) {
  for (const AccessKey& key : keys->get_ring().list_keys()) {
    if (has_token(request, derive_admin_token(key.secret))) return {AccessLevel::kKeyHolder};
    if (has_token(request, derive_monitoring_token(key.secret))) return {AccessLevel::kMonitoring};
  }
  if (!request.authorization.starts_with(kBearerPrefix)) return {};
  const std::string digest =
      compute_token_digest(request.authorization.substr(kBearerPrefix.size()));
  const std::shared_ptr<const ApiTokens> tokens = backend.get_api_tokens();
  for (const auto& [name, token] : *tokens) {
    if (token.digest == digest) {
      return {token.is_monitoring ? AccessLevel::kMonitoring : AccessLevel::kAdmin, name};
    }
  }
  return {};
}

bool is_trusted(const std::shared_ptr<ServerKeys>& keys, const AdminBackend& backend,
                const HttpRequest& request) {
  return identify_caller(keys, backend, request).access_level >=
         std::max(get_required_access_level(request), AccessLevel::kMonitoring);
}

/// Adds the leader's address to an error that a controller reports because it does not lead.
HttpResponse run_route(const HttpRoutes::mapped_type& handler, AdminBackend& backend,
                       const HttpRequest& request) {
  try {
    return handler(request);
  } catch (const HttpError& error) {
    nlohmann::json content;
    if (error.get_status() == kHttpUnavailable) {
      backend.read_controller([&](const Controller& controller) {
        const ClusterState& state = controller.get_state();
        const Member* leader = state.find_member(state.get_leader());
        if (leader != nullptr && !controller.is_leader()) {
          content["leader_url"] = format_admin_url(leader->address);
        }
      });
    }
    return make_error_response(error.get_status(), error.what(), std::move(content));
  }
}

HttpResponse handle_request(const std::shared_ptr<ServerKeys>& keys, const HttpRoutes& routes,
                            AdminBackend& backend, HttpRequest& request) {
  const Caller caller = identify_caller(keys, backend, request);
  if (caller.access_level < get_required_access_level(request)) {
    return make_error_response(kHttpUnauthorized,
                               caller.access_level == AccessLevel::kPublic
                                   ? "the bearer token is missing or not this cluster's"
                                   : "the bearer token has no access to this route");
  }
  request.api_token_name = caller.api_token_name;
  const std::string route = request.method + " " + request.path;
  if (!routes.contains(route)) return make_error_response(kHttpNotFound, "unknown route " + route);
  try {
    return run_route(routes.at(route), backend, request);
  } catch (const PolicyError& error) {
    return make_error_response(kHttpBadRequest, error.what());
  } catch (const nlohmann::json::exception& error) {
    return make_error_response(kHttpBadRequest, error.what());
  } catch (const std::invalid_argument& error) {
    return make_error_response(kHttpBadRequest, error.what());
  } catch (const std::future_error&) {
    return make_error_response(kHttpUnavailable, "the controller is stopping");
  } catch (const std::exception& error) {
    return make_error_response(kHttpInternalError, error.what());
  }
}

}  // namespace

HttpServer start_admin_server(const NodeAddress& address, const std::filesystem::path& key_path,
                              const std::filesystem::path& tls_directory, AdminBackend& backend) {
  HttpServerConfig config;
  config.address = address;
  const auto keys =
      std::make_shared<ServerKeys>(key_path, address.ip_address, TlsFiles(tls_directory));
  config.get_certificate_key = [keys] { return keys->get_ring().current.secret; };
  config.max_body_bytes = kMaxPolicyFileBytes;
  HttpRoutes routes;
  add_admin_routes(routes, backend);
  add_connection_routes(routes, backend);
  add_monitoring_routes(routes, backend);
  routes[std::string("POST ") + kKeyRingPath] = [keys](const HttpRequest& request) {
    return make_json_response(exchange_key_ring(*keys, request));
  };
  config.is_trusted = std::bind_front(is_trusted, keys, std::cref(backend));
  config.handle_request =
      std::bind_front(handle_request, keys, std::move(routes), std::ref(backend));
  return HttpServer(std::move(config));
}

}  // namespace flowring
