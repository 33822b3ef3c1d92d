#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "admin/admin_backend.h"
#include "admin/http_message.h"

namespace flowring {

/// Every route below it needs the token that is derived from the cluster key.
inline constexpr std::string_view kKeyRoutePrefix = "/v1/key/";

/// Returns ApiToken::digest.
std::string compute_token_digest(std::string_view token);

nlohmann::json list_api_tokens(AdminBackend& backend, const HttpRequest& request);
nlohmann::json create_api_token(AdminBackend& backend, const HttpRequest& request);
nlohmann::json revoke_api_token(AdminBackend& backend, const HttpRequest& request);

}  // namespace flowring
