#include "cli/launcher/relays.h"

#include <fmt/core.h>

#include <algorithm>

#include "transport/shared_memory/handshake.h"
#include "transport/transport_config.h"

namespace flowring {
namespace {

constexpr const char* kOnlyRelayName = "relay";

std::string format_relay_name(std::uint32_t index) { return fmt::format("relay-{}", index); }

}  // namespace

std::uint32_t choose_relay_count(const Machine& machine) {
  constexpr std::uint32_t kCoresPerRelay = 8;
  return std::clamp(machine.core_count / kCoresPerRelay, 2U, kMaxRelayCount);
}

std::uint32_t count_local_relays(const HostState& state) {
  return state.relay_port != 0 && state.runs_relays ? state.relay_count : 0;
}

std::string get_relay_process_name(const HostState& state, std::uint32_t relay_index) {
  return state.relay_count == 1 ? kOnlyRelayName : format_relay_name(relay_index);
}

std::optional<std::uint32_t> find_relay_index(const std::string& process_name) {
  for (std::uint32_t index = 0; index < kMaxRelayCount; ++index) {
    if (process_name == kOnlyRelayName || process_name == format_relay_name(index)) return index;
  }
  return std::nullopt;
}

NodeAddress get_relay_address(const HostState& state, std::uint32_t relay_index) {
  return {state.address.host, state.address.ip_address,
          static_cast<std::uint16_t>(state.relay_port + relay_index)};
}

void reserve_relay_ports(const HostState& state, PortAllocator& ports) {
  for (std::uint32_t index = 0; index < count_local_relays(state); ++index) {
    ports.reserve_port(get_relay_address(state, index).port);
  }
}

bool is_relay_listening(const ClusterKey& key, const HostState& state, std::uint32_t relay_index) {
  const NodeId node_id = compute_address_node_id(key, get_relay_address(state, relay_index));
  return connect_to_local_peer(key, node_id).is_open();
}

bool is_relay_port(const HostState& state, std::uint32_t port) {
  return port >= state.relay_port && port < state.relay_port + count_local_relays(state);
}

}  // namespace flowring
