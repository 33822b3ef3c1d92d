#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/node.h"

namespace flowring {

inline constexpr std::string_view kClientConfigFileName = "client.toml";

/// How a client on this host reaches the cluster.
struct ClientConfig {
  std::string host;
  std::string ip_address = "127.0.0.1";
  /// True for `transport = "auto"`, false for `transport = "udp"`.
  bool uses_shared_memory = true;
  std::uint32_t mtu = 1500;
  /// The CPUs that no card is pinned to.
  std::vector<int> client_cpus;
  /// Seed addresses. One that answers is enough: it names all other interface cards.
  std::vector<NodeAddress> interface_cards;
  /// The port of this host's first relay, or 0. Only an embedded interface card uses the relays.
  std::uint16_t relay_port = 0;
  std::uint32_t relay_count = 1;

  bool operator==(const ClientConfig&) const = default;
};

/// Reads `cluster_directory`/client.toml. Throws std::runtime_error that names the file and key.
ClientConfig load_client_config(const std::filesystem::path& cluster_directory);

/// Where a client gets its configuration and its key.
struct ClientSource {
  /// Returns the current one, with at least one interface card, or throws std::runtime_error.
  std::function<ClientConfig()> load_config;
  std::filesystem::path key_file;
};

inline ClientSource make_client_source(const std::filesystem::path& cluster_directory) {
  return {[directory = std::filesystem::absolute(cluster_directory)] {
            return load_client_config(directory);
          },
          cluster_directory / "cluster.key"};
}

/// Replaces `cluster_directory`/client.toml atomically. Throws std::runtime_error.
void save_client_config(const std::filesystem::path& cluster_directory, const ClientConfig& config);

}  // namespace flowring
