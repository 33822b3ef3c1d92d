#pragma once

#include "client/client_transport.h"
#include "inspect/cluster_reader.h"
#include "packet/flow_hasher.h"
#include "transport/transport.h"

namespace flowring {

/// A reader's transport, and the addresses from which it learns the cluster.
struct ReaderEndpoint {
  explicit ReaderEndpoint(ClientSource client_source)
      : source(std::move(client_source)),
        config(source.load_config()),
        transport_config(make_client_transport_config(source.key_file, config)),
        transport(transport_config) {}
  explicit ReaderEndpoint(const std::filesystem::path& directory)
      : ReaderEndpoint(make_client_source(directory)) {}

  /// Lets `reader` find the interface cards that the source names later.
  void attach_reader(ClusterReader& reader) const {
    reader.set_address_loader([this]() -> std::vector<NodeAddress> {
      try {
        return source.load_config().interface_cards;
      } catch (const std::runtime_error&) {
        return {};  // This host has stopped, but the reader may know cards of others.
      }
    });
  }

  ClientSource source;
  ClientConfig config;
  TransportConfig transport_config;
  Transport transport;
  FlowHasher hasher{derive_hash_key(transport_config.cluster_key)};
};

}  // namespace flowring
