#include "admin/key_routes.h"

#include <nlohmann/json.hpp>

#include "admin/admin_routes.h"

namespace flowring {

nlohmann::json exchange_key_ring(ServerKeys& keys, const HttpRequest& request) {
  const std::optional<KeyRing> ring =
      parse_key_ring(parse_body(request).at("ring").get<std::string>());
  KeyRing stored_ring = keys.get_ring();
  if (!ring || ring->identity != stored_ring.identity) {
    throw std::invalid_argument("ring must be the content of a key file of this cluster");
  }
  std::string problem;
  try {
    stored_ring = keys.store_ring(*ring);
  } catch (const std::runtime_error& error) {
    problem = error.what();
  }
  return {{"ring", format_key_ring(stored_ring)},
          {"ip_address", keys.get_ip_address()},
          {"is_etcd_current", problem.empty() && keys.is_etcd_current()},
          {"problem", problem}};
}

}  // namespace flowring
