#pragma once

#include "client/client_transport.h"
#include "inspect/cluster_reader.h"
#include "packet/flow_hasher.h"
#include "transport/transport.h"

namespace flowring {

/// A reader's transport, and the addresses from which it learns the cluster.
struct ReaderEndpoint {
  explicit ReaderEndpoint(const std::filesystem::path& directory)
      : cluster_directory(directory),
        config(load_client_config(directory)),
        transport_config(make_client_transport_config(directory, config)),
        transport(transport_config),
        hasher(derive_hash_key(transport_config.cluster_key)) {}

  /// Lets `reader` find the interface cards that client.toml names later.
  void attach_reader(ClusterReader& reader) const {
    reader.set_address_loader([this]() -> std::vector<NodeAddress> {
      try {
        return load_client_config(cluster_directory).interface_cards;
      } catch (const std::runtime_error&) {
        return {};  // This host has stopped, but the reader may know cards of others.
      }
    });
  }

  std::filesystem::path cluster_directory;
  ClientConfig config;
  TransportConfig transport_config;
  Transport transport;
  FlowHasher hasher;
};

}  // namespace flowring
