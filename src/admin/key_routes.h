#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/http_message.h"
#include "admin/server_keys.h"

namespace flowring {

inline constexpr const char* kKeyRingPath = "/v1/key/ring";

/// Stores the request's `ring` if it is newer than the controller's. The reply has the resulting
/// `ring`, the controller's `ip_address`, `is_etcd_current`, and a `problem` or "".
nlohmann::json exchange_key_ring(ServerKeys& keys, const HttpRequest& request);

}  // namespace flowring
