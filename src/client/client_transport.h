#pragma once

#include "client/client_config.h"
#include "transport/transport_config.h"

namespace flowring {

/// Returns the configuration of a new incarnation on any free port. Throws as load_identity_key().
inline TransportConfig make_client_transport_config(const std::filesystem::path& key_file,
                                                    const ClientConfig& config) {
  return {.node_id = generate_node_id(),
          .address = {.host = config.host, .ip_address = config.ip_address},
          .cluster_key = load_identity_key(key_file),
          .key_file = key_file,
          .uses_shared_memory = config.uses_shared_memory,
          .mtu = config.mtu,
          .uses_receive_timestamps = true,
          .holds_liveness_lock = false,
          .waits_for_relays = false};
}

}  // namespace flowring
