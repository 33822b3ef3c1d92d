#include "client/client_config.h"

#include <sched.h>

#include <algorithm>
#include <sstream>
#include <stdexcept>

#include <fmt/core.h>
#include <toml++/toml.h>

#include "base/text_file.h"
#include "base/toml_text.h"
#include "transport/transport_config.h"

namespace flowring {
namespace {

void check_keys(const toml::table& table, std::initializer_list<std::string_view> known_keys) {
  for (const auto& [key, value] : table) {
    if (std::find(known_keys.begin(), known_keys.end(), key.str()) == known_keys.end()) {
      throw std::runtime_error(fmt::format("unknown key '{}'", key.str()));
    }
  }
}

std::string read_string(const toml::table& table, std::string_view key) {
  const auto value = table[key].value_exact<std::string>();
  if (!value.has_value()) {
    throw std::runtime_error(fmt::format("'{}' must be set to a string", key));
  }
  return *value;
}

int read_integer(const toml::node* node, std::string_view key, int minimum, int maximum) {
  const auto value = node == nullptr ? std::nullopt : node->value_exact<std::int64_t>();
  if (!value.has_value() || *value < minimum || *value > maximum) {
    throw std::runtime_error(
        fmt::format("'{}' takes integers from {} to {}", key, minimum, maximum));
  }
  return static_cast<int>(*value);
}

std::vector<NodeAddress> read_interface_cards(const toml::table& root) {
  if (!root["interface_cards"].is_array_of_tables()) {
    throw std::runtime_error("at least one [[interface_cards]] table is required");
  }
  std::vector<NodeAddress> addresses;
  for (const toml::node& node : *root["interface_cards"].as_array()) {
    const toml::table& card = *node.as_table();
    check_keys(card, {"host", "ip_address", "port"});
    const auto port = static_cast<std::uint16_t>(read_integer(card.get("port"), "port", 1, 65535));
    addresses.push_back({read_string(card, "host"), read_string(card, "ip_address"), port});
  }
  return addresses;
}

ClientConfig read_config(const toml::table& root) {
  check_keys(root, {"host", "ip_address", "transport", "mtu", "relay_port", "relay_count",
                    "client_cpus", "interface_cards"});
  ClientConfig config;
  config.host = read_string(root, "host");
  if (root.contains("ip_address")) {
    config.ip_address = read_string(root, "ip_address");
  }
  if (root.contains("transport")) {
    const std::string transport = read_string(root, "transport");
    if (transport != "auto" && transport != "udp") {
      throw std::runtime_error(fmt::format("transport='{}' must be 'auto' or 'udp'", transport));
    }
    config.uses_shared_memory = transport == "auto";
  }
  if (root.contains("mtu")) {
    config.mtu = read_integer(root.get("mtu"), "mtu", kMinMtu, kMaxMtu);
  }
  if (root.contains("relay_port")) {
    config.relay_port = read_integer(root.get("relay_port"), "relay_port", 0, 65535);
  }
  if (root.contains("relay_count")) {
    config.relay_count = read_integer(root.get("relay_count"), "relay_count", 1, kMaxRelayCount);
  }
  if (const toml::array* cpus = root["client_cpus"].as_array()) {
    for (const toml::node& cpu : *cpus) {
      config.client_cpus.push_back(read_integer(&cpu, "client_cpus", 0, CPU_SETSIZE - 1));
    }
  } else if (root.contains("client_cpus")) {
    throw std::runtime_error("'client_cpus' must be an array");
  }
  config.interface_cards = read_interface_cards(root);
  return config;
}

toml::table make_table(const ClientConfig& config) {
  toml::array cpus;
  cpus.insert(cpus.cend(), config.client_cpus.begin(), config.client_cpus.end());
  toml::array cards;
  for (const NodeAddress& address : config.interface_cards) {
    cards.push_back(toml::table{
        {"host", address.host}, {"ip_address", address.ip_address}, {"port", address.port}});
  }
  return toml::table{{"host", config.host},
                     {"ip_address", config.ip_address},
                     {"transport", config.uses_shared_memory ? "auto" : "udp"},
                     {"mtu", config.mtu},
                     {"relay_port", config.relay_port},
                     {"relay_count", config.relay_count},
                     {"client_cpus", cpus},
                     {"interface_cards", cards}};
}

}  // namespace

ClientConfig load_client_config(const std::filesystem::path& cluster_directory) {
  const std::string path = cluster_directory / kClientConfigFileName;
  if (!std::filesystem::exists(path)) {
    throw std::runtime_error(fmt::format(
        "{} does not exist: start a cluster in that directory with `flowring up`", path));
  }
  try {
    return read_config(parse_toml_text(read_text_file(path)));
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
  }
}

void save_client_config(const std::filesystem::path& cluster_directory,
                        const ClientConfig& config) {
  std::ostringstream text;
  text << make_table(config) << '\n';
  write_text_file(cluster_directory / kClientConfigFileName, text.str());
}

}  // namespace flowring
