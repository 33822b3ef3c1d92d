#pragma once

#include <optional>
#include <string>

#include "cli/launcher/host_state.h"
#include "cli/launcher/machine.h"
#include "cli/launcher/network.h"
#include "transport/cluster_key.h"

// The names, ports and number of a host's relays.

namespace flowring {

std::uint32_t choose_relay_count(const Machine& machine);
/// Returns the number of relays that belong to the directory of `state`.
std::uint32_t count_local_relays(const HostState& state);

std::string get_relay_process_name(const HostState& state, std::uint32_t relay_index);
std::optional<std::uint32_t> find_relay_index(const std::string& process_name);
NodeAddress get_relay_address(const HostState& state, std::uint32_t relay_index);

/// Throws std::runtime_error if a port is in use.
void reserve_relay_ports(const HostState& state, PortAllocator& ports);
bool is_relay_listening(const ClusterKey& key, const HostState& state, std::uint32_t relay_index);

bool is_relay_port(const HostState& state, std::uint32_t port);

}  // namespace flowring
