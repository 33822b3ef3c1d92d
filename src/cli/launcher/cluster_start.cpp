#include "cli/launcher/cluster_start.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/text_file.h"
#include "cli/launcher/etcd.h"
#include "cli/launcher/host_rejoin.h"
#include "daemon/initial_card_ids.h"
#include "daemon/start_record.h"

namespace flowring {
namespace {

constexpr std::size_t kEtcdMemberCount = 3;
/// After a reboot, the other hosts must first resolve this one's link-layer address again.
constexpr std::uint32_t kNetworkStartDelayMs = 3000;

HostState load_previous_state(const ClusterDirectory& directory) {
  HostState state = directory.has_host_state() ? directory.load_host_state() : HostState{};
  if (!has_start_record(directory.get_path(), state.start_generation)) {
    state.uses_etcd = state.previously_used_etcd;
  } else {
    state.stopped_host.clear();
  }
  return state;
}

bool should_use_etcd(const ClusterOptions& options, const HostState& previous_state) {
  const bool is_spread = !options.controller_peers.empty();
  const bool uses_etcd = options.metadata_store.empty() ? is_spread || previous_state.uses_etcd
                                                        : options.metadata_store == "etcd";
  if (is_spread && !uses_etcd) {
    throw std::invalid_argument("--controller-peers requires --metadata-store etcd");
  }
  if (previous_state.start_generation != 0 && uses_etcd != previous_state.uses_etcd) {
    fmt::print(stderr, "warning: the last policy and settings stay in the other metadata store\n");
  }
  return uses_etcd;
}

/// Returns the address of another host that sends to the ports of `previous_state`, or "".
std::string find_remote_sender(const HostState& previous_state, const HostState& state) {
  std::vector<std::uint16_t> ports{previous_state.controllers.front().port};
  for (std::uint32_t index = 0; index < count_local_relays(previous_state); ++index) {
    ports.push_back(get_relay_address(previous_state, index).port);
  }
  return wait_for_remote_sender(state.address.ip_address, ports,
                                std::chrono::milliseconds(kNetworkStartDelayMs));
}

/// Returns the address of another host whose etcd member of `previous_state` runs, or "".
std::string find_running_peer(const ClusterDirectory& directory, const HostState& previous_state,
                              const HostState& state) {
  for (const EtcdMember& member : previous_state.etcd_members) {
    if (previous_state.uses_etcd && member.ip_address != state.address.ip_address &&
        is_etcd_started(directory, member)) {
      return member.ip_address;
    }
  }
  return {};
}

/// A `join` copies the configuration once, so the hosts that wait since an unfinished `up` would
/// enter this start with that one's.
void check_waiting_hosts(const ClusterDirectory& directory, const ClusterOptions& options,
                         const HostState& state) {
  if (!directory.has_host_state()) return;
  const HostState previous = directory.load_host_state();
  if (previous.controllers.empty() ||
      has_start_record(directory.get_path(), previous.start_generation)) {
    return;
  }
  // The default capacity varies with the available memory.
  const std::uint64_t tolerance = options.capacity ? 0 : previous.record_limit / 4;
  std::string option;
  if (state.record_limit > previous.record_limit + tolerance) {
    option = "--capacity per card";
  } else if (state.transport != previous.transport || state.mtu != previous.mtu) {
    option = "--transport or --mtu";
  }
  std::string address;
  if (state.uses_etcd != previous.uses_etcd) {
    option = "metadata store";
    address = find_running_peer(directory, previous, state);
  }
  if (!option.empty() && address.empty() && find_pending_allocation(directory.get_path())) {
    address = find_remote_sender(previous, state);
  }
  if (!address.empty()) {
    throw std::runtime_error(fmt::format(
        "the host with address={} is waiting with the {} of an unfinished `up`: repeat that "
        "command, or first run `down --no-wait` on every host that has joined it",
        address, option));
  }
}

/// The other store lists no host to wait for, and its layout has other ports and controller ids, so
/// a controller could neither hear nor continue a running cluster.
void check_store_change(const ClusterDirectory& directory, const HostState& previous_state,
                        const HostState& state) {
  if (previous_state.controllers.empty() || state.uses_etcd == previous_state.uses_etcd) return;
  std::string sender = find_remote_sender(previous_state, state);
  // A cluster with a leader sends nothing to a stopped host.
  if (sender.empty()) sender = find_running_peer(directory, previous_state, state);
  if (!sender.empty()) {
    throw std::runtime_error(
        fmt::format("processes of the cluster are still running at address={}: rejoin them with "
                    "--metadata-store {}, or run `down --no-wait` on every host before changing "
                    "the store. If this directory is a backup from before the cluster changed its "
                    "store, move it aside and repeat `up` with --key-file",
                    sender, previous_state.uses_etcd ? "etcd" : "sqlite"));
  }
}

void place_controllers(const ClusterOptions& options, const HostState& previous_state,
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

/// Chooses the addresses of the controllers and etcd members. `state.etcd_members` holds those of
/// an existing etcd store, whose data directories record them.
void place_control_plane(const ClusterOptions& options, const HostState& previous_state,
                         PortAllocator& ports, HostState& state) {
  reserve_etcd_ports(state, ports);
  place_controllers(options, previous_state, ports, state);
  if (!state.uses_etcd) return;
  if (state.etcd_members.empty()) {
    const bool is_spread = !options.controller_peers.empty();
    for (const NodeAddress& controller : state.controllers) {
      state.etcd_members.push_back(
          is_spread
              ? make_adjacent_etcd_member(controller)
              : EtcdMember{controller.ip_address, ports.allocate_port(), ports.allocate_port()});
    }
    if (is_spread) reserve_etcd_ports(state, ports);
  }
  for (std::size_t index = 0; index < state.etcd_members.size(); ++index) {
    if (state.etcd_members[index].ip_address != state.controllers[index].ip_address) {
      throw std::runtime_error(
          fmt::format("the directory's {} has address={}: repeat the earlier --address and "
                      "--controller-peers, or use a new directory",
                      get_etcd_process_name(index), state.etcd_members[index].ip_address));
    }
    // A peer derives the member list from the controllers' ports, and abandons data of another
    // list.
    const std::uint16_t client_port = state.etcd_members[index].client_port;
    if (!options.controller_peers.empty() &&
        make_adjacent_etcd_member(state.controllers[index]).client_port != client_port) {
      throw std::runtime_error(
          fmt::format("the directory's {} belongs to a controller with port={}: repeat the earlier "
                      "--port and --controller-peers, or use a new directory",
                      get_etcd_process_name(index), client_port - 1));
    }
  }
}

/// Any host may join later, and idle relays cost nothing. See journal/host-path.md.
bool should_choose_relay_port(const ClusterOptions& options, const HostState& state) {
  return !options.relay_port &&
         (options.relay_count ||
          (!is_loopback_address(state.address.ip_address) && state.transport == "auto"));
}

/// Every host has the same relay ports, so a repeated `up` must not evade one that is in use.
void place_relays(PortAllocator& ports, HostState& state) {
  // The two ports after the controller's are those of its etcd member.
  std::uint16_t last_port = state.controllers.front().port + 2;
  if (state.address.port == 0) {
    ports.continue_after(last_port);
    state.relay_port = ports.allocate_port_range(state.relay_count);
    return;
  }
  for (const std::size_t index : list_local_etcd_members(state)) {
    last_port = std::max(last_port, state.etcd_members[index].peer_port);
  }
  state.relay_port = last_port + 1;
  reserve_relay_ports(state, ports);
  ports.continue_after(last_port + state.relay_count);
}

/// The time keeps the generation increasing if host.json is lost, and the previous value does so
/// if the wall clock steps back.
std::uint64_t choose_start_generation(const HostState& previous_state) {
  const std::uint64_t unix_time_ms =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  return std::max(unix_time_ms, previous_state.start_generation + 1);
}

ControllerOptions make_store_options(const HostState& state) {
  const TlsFiles files("../tls");
  ControllerOptions options;
  options.data_directory = "..";
  options.start_generation = state.start_generation;
  options.rejoin_running_cluster = true;
  options.metadata_store = state.uses_etcd ? "etcd" : "sqlite";
  for (const EtcdMember& member : state.etcd_members) {
    options.etcd_endpoints.push_back(format_etcd_client_url(member));
  }
  options.etcd_ca_file = files.authority;
  options.etcd_certificate_file = files.certificate;
  options.etcd_key_file = files.private_key;
  options.etcd_compact_history = true;
  return options;
}

ClusterKey choose_key(const ClusterDirectory& directory, const HostOptions& options) {
  if (!options.key_file.empty()) return load_cluster_key(options.key_file);
  return std::filesystem::exists(directory.get_key_path())
             ? load_cluster_key(directory.get_key_path())
             : generate_cluster_key();
}

/// No probe reaches the cards of an earlier name or address. On the same machine, claim_directory()
/// checks that they have exited. On another, only `down` shows that.
std::string find_stopped_host(const ClusterDirectory& directory, const HostState& previous_state,
                              const NodeAddress& address) {
  if (!previous_state.stopped_host.empty()) return previous_state.stopped_host;  // A repeated `up`.
  const NodeAddress& previous = previous_state.address;
  const bool has_stopped = previous.host == address.host ? previous.ip_address != address.ip_address
                                                         : directory.list_process_names().empty();
  return has_stopped ? previous.host : "";
}

/// The decisions that need neither the directory nor a port.
struct ClusterPlan {
  CardCounts counts;
  std::uint32_t total_service_card_count = 0;
  std::uint64_t capacity = 0;
  SettingValues timeouts;
  HostState state;
};

ClusterPlan plan_cluster(const ClusterOptions& options, const HostState& previous_state) {
  const Machine machine = inspect_machine();
  ClusterPlan plan;
  plan.counts = get_card_counts(options.host, machine);
  plan.total_service_card_count = std::max(plan.counts.service, options.total_service_card_count);
  if (plan.total_service_card_count < kMinServiceCardCount) {
    throw std::invalid_argument(fmt::format("--service-cards={} must be at least {}",
                                            plan.counts.service, kMinServiceCardCount));
  }
  if (plan.counts.interface == 0 && plan.total_service_card_count == plan.counts.service &&
      options.host.address.empty()) {
    throw std::invalid_argument("--interface-cards=0 must be at least 1 on a single host");
  }
  plan.capacity = options.capacity.value_or(choose_capacity_per_card(machine, plan.counts) *
                                            plan.total_service_card_count);
  HostState& state = plan.state;
  state.address = choose_host_address(options.host, "127.0.0.1");
  state.transport = options.host.transport.value_or(DaemonConfig{}.transport);
  state.mtu = options.host.mtu.value_or(DaemonConfig{}.mtu);
  state.relay_port = options.relay_port.value_or(0);
  state.relay_count =
      options.relay_count.value_or(options.relay_port ? 1 : choose_relay_count(machine));
  state.is_supervised = !options.host.skips_supervision;
  state.relay_datagram_rate = options.host.relay_datagram_rate;
  state.cpu_layout = plan_cpu_layout(machine, plan.counts, options.host.cpus);
  state.record_limit = compute_record_limit(plan.capacity, plan.total_service_card_count);
  check_memory(machine, plan.counts, state.record_limit);
  plan.timeouts =
      choose_timeouts(machine, count_cards_per_core(machine, state.cpu_layout, plan.counts), {});
  state.uses_etcd = should_use_etcd(options, previous_state);
  state.previously_used_etcd = previous_state.uses_etcd;
  if (state.uses_etcd) plan.timeouts = add_election_allowance(plan.timeouts);
  if (const auto hold = options.settings.find("max_hold_ms"); hold != options.settings.end()) {
    // The chosen fragment timeout must stay below the operator's max_hold_ms.
    const std::uint64_t hold_ms = std::strtoull(hold->second.c_str(), nullptr, 10);
    const auto timeout = plan.timeouts.find("fragment_timeout_ms");
    if (timeout != plan.timeouts.end() && hold_ms > 1 && std::stoull(timeout->second) >= hold_ms) {
      timeout->second = std::to_string(hold_ms - 1);
    }
  }
  // After an earlier start, only the controller knows the settings that the options must fit.
  if (previous_state.start_generation == 0) {
    apply_setting_values(apply_setting_values({}, plan.timeouts), options.settings);
  }
  return plan;
}

struct InitialIds {
  CardId first_controller_id = 0;
  /// False if the cards need allocated ids instead.
  bool do_cards_start_at_1 = true;
};

/// Cards get the ids from 1, and the controllers the next ones, unless other hosts may still be
/// waiting with the ids of an earlier `up`. The controllers then keep theirs, as waiting peers do.
InitialIds choose_initial_ids(const ClusterDirectory& directory, const ClusterPlan& plan) {
  const std::optional<CardIdAllocation> pending = find_pending_allocation(directory.get_path());
  if (!pending) return {plan.counts.get_total() + 1};
  const auto controller_count = static_cast<CardId>(plan.state.controllers.size());
  if (pending->lowest_id <= controller_count) return {pending->highest_id + 1, false};
  const CardId first_controller_id = pending->lowest_id - controller_count;
  return {first_controller_id, plan.counts.get_total() < first_controller_id};
}

/// Returns true if the processes join a running cluster, and not a new one.
bool start_processes(const ClusterDirectory& directory, const ClusterOptions& options,
                     const ClusterPlan& plan, bool is_new_key, Launch& launch) {
  const HostState& state = plan.state;
  const auto [first_controller_id, do_cards_start_at_1] = choose_initial_ids(directory, plan);
  ControllerOptions controller = make_store_options(state);
  if (is_new_key) {
    controller.start_delay_ms = 0;  // No running card can have the key.
  } else if (!is_loopback_address(state.address.ip_address)) {
    controller.start_delay_ms = kNetworkStartDelayMs;
  }
  controller.stopped_host = state.stopped_host;
  controller.initial_service_card_count = plan.total_service_card_count;
  controller.first_allocated_id = first_controller_id + state.controllers.size();
  controller.initial_settings = plan.timeouts;
  // The busy time of cards that share a core follows their neighbours, and balancing it moved
  // records without end, so only their packets are balanced (journal/load-aware-ring.md).
  const std::size_t service_core_count = state.cpu_layout.service_cpus.size();
  if (service_core_count != 0 && service_core_count < plan.counts.service) {
    controller.initial_settings["min_slowdown_percent"] = "0";
  }
  controller.settings = options.settings;
  if (options.policy_text) controller.policy_file = install_policy(directory, *options.policy_text);
  const std::size_t local_count = state.controllers.size() - options.controller_peers.size();
  start_etcd_members(directory, state, launch);
  for (std::size_t index = 0; index < local_count; ++index) {
    start_controller(launch, state, index, first_controller_id + index, controller);
  }
  AdminClient client({state.controllers.front()}, load_cluster_key(directory.get_key_path()));
  if (is_new_key || !is_cluster_running(client, launch)) {
    if (!is_new_key) write_text_file(directory.get_provisional_marker_path(), "");
    const CardId first_id = do_cards_start_at_1 || plan.counts.get_total() == 0
                                ? 1
                                : allocate_card_ids(client, plan.counts.get_total(), launch);
    launch.start_cards(plan.counts, first_id, 1);
    return false;
  }
  restore_controller_ids(directory, state, launch.fetch_members(client), launch);
  client = AdminClient(state.controllers, load_cluster_key(directory.get_key_path()));
  start_joining_cards(directory, state, plan.counts, 1, client, launch);
  // The cards of waiting hosts may have sufficed for a new start.
  bool is_rejoin = false;
  launch.wait_until("a controller answers", [&] {
    const std::uint64_t generation =
        client.call_any_controller("/v1/leader").at("start_generation");
    is_rejoin = generation != state.start_generation;
    return true;
  });
  return is_rejoin;
}

/// The store keeps the timeouts of the first `up`, which may have started fewer cards.
void warn_about_short_timeouts(const ClusterDirectory& directory, const SettingValues& timeouts) {
  const nlohmann::json settings = directory.connect().get("/v1/settings");
  for (const auto& [name, value] : timeouts) {
    if (settings.at(name) < std::stoull(value)) {
      fmt::print(stderr, "warning: {}={} is below {}, the default for this layout\n", name,
                 settings.at(name).dump(), value);
    }
  }
}

}  // namespace

void start_cluster(const ClusterDirectory& directory, const ClusterOptions& options) {
  const HostState previous_state = load_previous_state(directory);
  ClusterPlan plan = plan_cluster(options, previous_state);
  HostState& state = plan.state;
  state.stopped_host = find_stopped_host(directory, previous_state, state.address);
  FileDescriptor lock = claim_directory(directory);
  // An unfinished `up` with the same store has passed the check, and its hosts may be waiting.
  if (read_start_record(directory.get_path()) != 0 && directory.has_host_state() &&
      directory.load_host_state().uses_etcd != state.uses_etcd) {
    check_store_change(directory, previous_state, state);
  }
  state.start_generation = choose_start_generation(previous_state);
  if (std::filesystem::exists(directory.get_path() / get_etcd_process_name(0))) {
    state.etcd_members = previous_state.etcd_members;
  }
  check_waiting_hosts(directory, options, state);
  const bool is_new_key =
      options.host.key_file.empty() && !std::filesystem::exists(directory.get_key_path());
  install_key(directory, choose_key(directory, options.host), state.address.ip_address);

  Launch launch(directory, state, options.host.timeout_s);
  reserve_relay_ports(state, launch.get_ports());
  place_control_plane(options, previous_state, launch.get_ports(), state);
  if (should_choose_relay_port(options, state)) place_relays(launch.get_ports(), state);
  directory.save_host_state(state);
  launch.start_relays();
  const bool is_rejoin = start_processes(directory, options, plan, is_new_key, launch);
  const NodeAddress& controller = state.controllers.front();
  if (is_rejoin) {
    fmt::print(stderr, "rejoining the running cluster, which keeps its policy and settings\n");
  } else if (plan.total_service_card_count > plan.counts.service ||
             !options.controller_peers.empty()) {
    fmt::print(
        stderr,
        "waiting for other hosts: copy {} to each, and run `flowring join {} --key-file FILE`\n",
        directory.get_key_path().string(), format_endpoint(controller.ip_address, controller.port));
  }
  finish_host_start(directory, state, launch, std::move(lock), options.host.skips_wait);
  if (!options.host.skips_wait) {
    warn_about_short_timeouts(directory, plan.timeouts);
    if ((options.policy_text || !options.settings.empty()) &&
        directory.connect().get("/v1/leader").at("start_generation") != state.start_generation) {
      fmt::print(stderr,
                 "warning: the cluster was still running, so --policy and --set were not applied: "
                 "use `policy load` and `settings set`\n");
    }
  }
  fmt::print(
      "started {} service cards and {} interface cards for {} connections\ndirectory: "
      "{}\ncontroller: {}\n",
      plan.counts.service, plan.counts.interface, plan.capacity, directory.get_path().string(),
      format_admin_url(controller));
}

}  // namespace flowring
