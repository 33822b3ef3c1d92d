#include "cli/launcher/control_plane_layout.h"

#include <fmt/core.h>

#include <algorithm>

#include "cli/launcher/etcd.h"
#include "daemon/start_record.h"

namespace flowring {
namespace {

constexpr std::size_t kEtcdMemberCount = 3;

void place_controllers(const StoreOptions& options, const HostState& previous_state,
                       PortAllocator& ports, HostState& state) {
  state.controllers = {state.address};
  if (state.address.port != 0) {
    ports.reserve_port(state.address.port);
  } else if (!previous_state.controllers.empty() &&
             ports.try_reserve_port(previous_state.controllers[0].port)) {
    state.controllers[0].port = previous_state.controllers[0].port;  // Running cards know it.
    ports.continue_after(state.controllers[0].port);
  } else {
    state.controllers[0].port = ports.allocate_port();
  }
  for (const std::string& peer : options.controller_peers) {
    const NodeAddress address = resolve_endpoint(peer, state.controllers[0].port);
    for (const NodeAddress& other : state.controllers) {
      if (other.ip_address == address.ip_address) {
        throw std::invalid_argument(fmt::format(
            "--controller-peers: address={} already has a controller", address.ip_address));
      }
    }
    state.controllers.push_back(address);
  }
  while (state.uses_etcd && state.controllers.size() < kEtcdMemberCount) {
    state.controllers.emplace_back(state.address).port = ports.allocate_port();
  }
}

void reserve_etcd_ports(const HostState& state, PortAllocator& ports) {
  for (const std::size_t index : list_local_etcd_members(state)) {
    ports.reserve_port(state.etcd_members[index].client_port);
    ports.reserve_port(state.etcd_members[index].peer_port);
  }
}

bool is_spread(const HostState& state) {
  return !state.controllers.empty() &&
         state.controllers.front().ip_address != state.controllers.back().ip_address;
}

}  // namespace

HostState load_previous_state(const ClusterDirectory& directory) {
  HostState state = directory.has_host_state() ? directory.load_host_state() : HostState{};
  if (!has_start_record(directory.get_path(), state.start_generation)) {
    state.uses_etcd = state.previously_used_etcd;
  }
  return state;
}

std::uint32_t count_first_host_etcd_members(const StoreOptions& options) {
  return options.controller_peers.empty() ? kEtcdMemberCount : 1;
}

bool has_controller_peers(const HostState& state) {
  return state.uses_etcd && is_spread(state) &&
         state.controllers.front().ip_address == state.address.ip_address;
}

void inherit_options(const HostState& previous_state, HostOptions& host, StoreOptions& store) {
  const bool keeps_peers = has_controller_peers(previous_state) && store.metadata_store != "sqlite";
  if (keeps_peers && store.controller_peers.empty()) {
    for (const NodeAddress& peer : std::span(previous_state.controllers).subspan(1)) {
      store.controller_peers.push_back(format_endpoint(peer.ip_address, peer.port));
    }
  }
  if ((keeps_peers || previous_state.is_initialized) && host.address.empty()) {
    host.address = previous_state.address.ip_address;
    if (host.host.empty()) host.host = previous_state.address.host;
  }
  if (previous_state.is_initialized && !host.port &&
      resolve_ip_address(host.address) == previous_state.address.ip_address) {
    host.port = previous_state.address.port;
  }
}

bool should_use_etcd(const StoreOptions& options, const HostState& previous_state) {
  const bool has_peers = !options.controller_peers.empty();
  if (has_peers && options.metadata_store == "sqlite") {
    throw std::invalid_argument("--controller-peers requires --metadata-store etcd");
  }
  return options.metadata_store.empty() ? has_peers || previous_state.uses_etcd
                                        : options.metadata_store == "etcd";
}

std::string place_control_plane(const ClusterDirectory& directory, const StoreOptions& options,
                                const HostState& previous_state, PortAllocator& ports,
                                HostState& state) {
  // The data directories of etcd record the members.
  std::vector<EtcdMember> stored_members;
  if (std::filesystem::exists(directory.get_path() / get_etcd_process_name(0))) {
    stored_members = previous_state.etcd_members;
  }
  const bool has_peers = !options.controller_peers.empty();
  const auto is_local = [&](const EtcdMember& member) {
    return member.ip_address == state.address.ip_address;
  };
  state.etcd_members.clear();
  if (!state.uses_etcd || (!has_peers && std::ranges::all_of(stored_members, is_local))) {
    state.etcd_members = stored_members;
    reserve_etcd_ports(state, ports);
  }
  place_controllers(options, previous_state, ports, state);
  if (has_peers) {
    // A peer derives the same list, and abandons data of another one.
    std::ranges::transform(state.controllers, std::back_inserter(state.etcd_members),
                           make_adjacent_etcd_member);
    reserve_etcd_ports(state, ports);
  }
  while (state.uses_etcd && state.etcd_members.size() < kEtcdMemberCount) {
    state.etcd_members.push_back(
        {state.address.ip_address, ports.allocate_port(), ports.allocate_port()});
  }
  for (std::size_t index = 0; index < stored_members.size(); ++index) {
    const EtcdMember& member = stored_members[index];
    if (member.ip_address != state.etcd_members[index].ip_address) {
      return fmt::format(
          "the directory's {} has address={}: repeat the earlier --address and --controller-peers",
          get_etcd_process_name(index), member.ip_address);
    }
    if (member.client_port != state.etcd_members[index].client_port) {
      return fmt::format(
          "the directory's {} belongs to a controller with port={}: repeat the earlier --port and "
          "--controller-peers",
          get_etcd_process_name(index), member.client_port - 1);
    }
  }
  return {};
}

void abandon_stores(const ClusterDirectory& directory, bool keeps_sqlite) {
  std::vector<std::string> names;
  for (std::size_t index = 0; index < kEtcdMemberCount; ++index) {
    names.push_back(get_etcd_process_name(index));
  }
  if (!keeps_sqlite)
    names.insert(names.end(), {"metadata.db-shm", "metadata.db-wal", "metadata.db"});
  std::erase_if(names, [&](const std::string& name) {
    return !std::filesystem::exists(directory.get_path() / name);
  });
  if (names.empty()) return;
  const std::filesystem::path backup_path = directory.create_abandoned_store_directory();
  fmt::print(stderr, "the earlier metadata store moves to {}\n", backup_path.string());
  for (const std::string& name : names) {
    std::filesystem::rename(directory.get_path() / name, backup_path / name);
  }
  sync_directory(directory.get_path());
}

KeyRing choose_key(const ClusterDirectory& directory, const HostOptions& options) {
  if (!options.key_file.empty()) return load_key_ring(options.key_file);
  return std::filesystem::exists(directory.get_key_path()) ? load_key_ring(directory.get_key_path())
                                                           : KeyRing{generate_cluster_key()};
}

}  // namespace flowring
