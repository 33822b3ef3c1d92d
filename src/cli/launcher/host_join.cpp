#include "cli/launcher/host_join.h"

#include <fmt/core.h>

#include <algorithm>

#include "admin/http_error.h"
#include "base/text_file.h"
#include "cli/launcher/card_memory_check.h"
#include "cli/launcher/etcd.h"
#include "cli/launcher/etcd_start.h"
#include "cli/launcher/host_rejoin.h"
#include "cli/launcher/round_trip.h"

namespace flowring {
namespace {

using nlohmann::json;

/// Lets `join` and `up` start at the same time on different hosts.
constexpr std::uint32_t kContactTimeoutSeconds = 15;

/// The configuration that GET /v1/bootstrap last gave. Unlike a process's file, it outlasts `down`.
constexpr const char* kBootstrapFileName = "bootstrap.toml";

/// Returns the index of the controller that `up --controller-peers` placed at this host's address.
std::optional<std::size_t> find_local_controller(const HostState& state) {
  if (state.controllers.front().ip_address == state.controllers.back().ip_address)
    return std::nullopt;
  for (std::size_t index = 0; index < state.controllers.size(); ++index) {
    // Another directory with this address may be running it.
    if (state.controllers[index].ip_address == state.address.ip_address &&
        is_udp_port_free(state.controllers[index])) {
      return index;
    }
  }
  return std::nullopt;
}

std::string format_member_list(const std::vector<EtcdMember>& members) {
  std::string text;
  for (const EtcdMember& member : members) text += format_etcd_client_url(member) + "\n";
  return text;
}

/// etcd derives its cluster id from the first member list. With the data of another list, a member
/// keeps running, but never reaches its peers. The list is kept with the data, because a start
/// without a local controller replaces host.json.
void abandon_foreign_etcd_data(const ClusterDirectory& directory, const HostState& state,
                               std::size_t index) {
  namespace fs = std::filesystem;
  const fs::path path = directory.get_path() / get_etcd_process_name(index);
  const fs::path list_path = path / "member-list";
  const std::string list = format_member_list(state.etcd_members);
  std::string stored_list;
  if (fs::exists(list_path)) {
    stored_list = read_text_file(list_path);
    if (stored_list == list) return;
  } else if (fs::exists(path) && directory.has_host_state()) {
    stored_list = format_member_list(directory.load_host_state().etcd_members);
  }
  if (!stored_list.empty() && stored_list != list) {
    const fs::path backup_path = directory.create_abandoned_store_directory();
    fmt::print(stderr,
               "warning: {} belongs to an etcd cluster with other members, and moves to {}\n",
               path.string(), backup_path.string());
    fs::rename(path, backup_path / path.filename());
  }
  fs::create_directory(path);
  write_text_file(list_path, list);
}

void start_local_controller(const ClusterDirectory& directory, std::size_t index,
                            const DaemonConfig& source, HostState& state, Launch& launch) {
  state.uses_etcd = true;
  state.controllers[index].host = state.address.host;
  for (const NodeAddress& controller : state.controllers) {
    state.etcd_members.push_back(make_adjacent_etcd_member(controller));
  }
  for (const std::uint16_t port :
       {state.controllers[index].port, state.etcd_members[index].client_port,
        state.etcd_members[index].peer_port}) {
    launch.get_ports().reserve_port(port);
  }
  // The controllers have consecutive ids, in the order of the list.
  const std::size_t source_index =
      std::find(source.controllers.begin(), source.controllers.end(), source.address) -
      source.controllers.begin();
  ControllerOptions options = source.controller;
  // The cluster may already run.
  options.start_delay_ms = std::max(options.start_delay_ms, ControllerOptions{}.start_delay_ms);
  abandon_foreign_etcd_data(directory, state, index);
  start_etcd_members(directory, state, launch);
  start_controller(launch, state, index, source.id - source_index + index, options);
}

DaemonConfig parse_controller_config(const json& bootstrap_files) {
  return parse_daemon_config(bootstrap_files.at("config").get<std::string>(),
                             "the controller's configuration", MemberRole::kController);
}

/// Also stores that configuration, and the policy of the controller's start, here.
DaemonConfig install_controller_config(const ClusterDirectory& directory, const json& files) {
  DaemonConfig config = parse_controller_config(files);
  config.controller.policy_file =
      files.contains("policy") ? install_policy(directory, files["policy"]) : "";
  write_text_file(directory.get_path() / kBootstrapFileName, format_daemon_config(config));
  return config;
}

DaemonConfig load_installed_controller_config(const ClusterDirectory& directory) {
  const std::filesystem::path path = directory.get_path() / kBootstrapFileName;
  return parse_daemon_config(read_text_file(path), path.string(), MemberRole::kController);
}

void copy_cluster_options(const DaemonConfig& source, const PendingStart& pending,
                          HostState& state) {
  state.transport = pending.transport.empty() ? source.transport : pending.transport;
  state.mtu = pending.mtu == 0 ? source.mtu : pending.mtu;
  state.relay_port = source.relay_port;
  state.relay_count = source.relay_count;
  state.record_limit = source.record_limit;
  state.start_generation = source.controller.start_generation;
}

/// Starts the relays, and the controller and etcd member of a controller peer.
void start_host_services(const ClusterDirectory& directory, const DaemonConfig& source,
                         HostState& state, Launch& launch) {
  state.controllers = source.controllers;
  state.uses_etcd = false;
  state.etcd_members.clear();
  state.runs_relays = !is_relay_listening(load_identity_key(directory.get_key_path()), state, 0);
  reserve_relay_ports(state, launch.get_ports());
  launch.start_relays();
  if (const std::optional<std::size_t> index = find_local_controller(state)) {
    start_local_controller(directory, *index, source, state, launch);
  }
}

/// Returns the values that the relays, controller and etcd member of a joined host depend on.
auto get_service_options(const HostState& state, const std::vector<NodeAddress>& controllers) {
  std::vector<std::string> endpoints;
  for (const NodeAddress& controller : controllers) {
    endpoints.push_back(format_endpoint(controller.ip_address, controller.port));
  }
  return std::tuple(endpoints, state.transport, state.mtu, state.relay_port, state.relay_count);
}

void warn_about_kept_weights(const ClusterDirectory& directory, double weight) {
  for (const DaemonConfig& card : directory.load_daemon_configs()) {
    if (card.role == MemberRole::kServiceCard && card.weight != weight) {
      fmt::print(stderr,
                 "warning: card {} keeps its weight={}, and not --weight={}: use `card "
                 "set-weight`\n",
                 card.id, card.weight, weight);
    }
  }
}

/// Returns `seed`, and then the other controllers of its cluster if this host has joined it before.
std::vector<NodeAddress> list_known_controllers(const ClusterDirectory& directory,
                                                const NodeAddress& seed) {
  std::vector<NodeAddress> controllers;
  if (directory.has_host_state()) controllers = directory.load_host_state().controllers;
  const auto is_seed = [&](const NodeAddress& address) {
    return address.ip_address == seed.ip_address && address.port == seed.port;
  };
  if (std::erase_if(controllers, is_seed) == 0) controllers.clear();
  controllers.insert(controllers.begin(), seed);
  return controllers;
}

/// Returns whether this host has been a controller peer of `seed` at `address`, and has kept the
/// options of that start. Two peers can then start the cluster without the first host.
bool can_start_without_contact(const ClusterDirectory& directory, const NodeAddress& seed,
                               const NodeAddress& address) {
  if (!std::filesystem::exists(directory.get_path() / kBootstrapFileName) ||
      list_known_controllers(directory, seed).size() == 1) {
    return false;
  }
  const HostState previous_state = directory.load_host_state();
  return previous_state.address.ip_address == address.ip_address &&
         list_local_etcd_members(previous_state).size() == 1;
}

/// Returns the `timeouts` that a host may raise: none if `up --set` chose one of them.
SettingValues select_raisable_timeouts(SettingValues timeouts, const ControllerOptions& options) {
  if (options.metadata_store == "etcd" && timeouts.contains("max_hold_ms")) {
    timeouts = add_election_allowance(timeouts);
  }
  const auto is_named = [&](const auto& timeout) {
    return options.settings.contains(timeout.first);
  };
  return std::ranges::any_of(timeouts, is_named) ? SettingValues{} : timeouts;
}

}  // namespace

bool try_raise_timeouts(AdminClient& client, const SettingValues& timeouts) {
  try {
    if (!timeouts.empty()) client.call_any_controller("/v1/settings/raise", json(timeouts).dump());
  } catch (const HttpError& error) {
    if (error.get_status() == kHttpTimeout) return false;
    if (error.get_status() != kHttpConflict) throw;
    // As at a start, values that conflict with the operator's settings keep no host out.
    fmt::print(stderr, "warning: cannot raise the timeouts for this host: {}\n", error.what());
  }
  return true;
}

void raise_timeouts_for_added_cards(const ClusterDirectory& directory, CardCounts added_counts,
                                    AdminClient& client, const Launch& launch) {
  Machine machine = inspect_machine();
  machine.is_overloaded = false;  // The host's own polling cards would count as other work.
  const CardCounts counts = count_cards(directory.load_daemon_configs());
  const auto choose_for_counts =
      [&, layout = directory.load_host_state().cpu_layout](CardCounts host_counts) {
        return choose_timeouts(machine, count_cards_per_core(machine, layout, host_counts), {});
      };
  const SettingValues timeouts = choose_for_counts(
      {counts.service + added_counts.service, counts.interface + added_counts.interface});
  if (timeouts != choose_for_counts(counts)) {
    const DaemonConfig source =
        parse_controller_config(client.call_any_controller("/v1/bootstrap"));
    launch.wait_until("the timeouts fit this host", [&] {
      return try_raise_timeouts(client, select_raisable_timeouts(timeouts, source.controller));
    });
  }
}

void join_cluster(const ClusterDirectory& directory, const JoinOptions& options) {
  const HostOptions& host = options.host;
  const Machine machine = inspect_machine();
  const CardCounts counts = get_card_counts(host, machine);
  const KeyRing keys = load_key_ring(host.key_file);
  const NodeAddress seed = resolve_endpoint(options.controller, kDefaultPort);
  HostState state;
  state.address = choose_host_address(host, find_source_address(seed));
  state.failure_domain = host.failure_domain.empty() && directory.has_host_state()
                             ? directory.load_host_state().failure_domain
                             : host.failure_domain;
  state.cpu_layout = options.cpu_layout.value_or(plan_cpu_layout(machine, counts, host.cpus));
  state.stopped_host = find_stopped_host(directory, state.address);
  state.is_supervised = !host.skips_supervision;
  state.relay_datagram_rate = host.relay_datagram_rate;
  PendingStart pending{.counts = counts,
                       .weight = options.weight,
                       .is_join = true,
                       .transport = host.transport.value_or(""),
                       .mtu = host.mtu.value_or(0)};
  FileDescriptor lock = claim_directory(directory);
  install_key(directory, keys, state.address.ip_address);

  Launch launch(directory, state, host.timeout_s);
  fmt::print(stderr, "contacting {}\n", format_admin_url(seed));
  AdminClient client(list_known_controllers(directory, seed), directory.get_key_path());
  json files;
  try {
    launch.wait_until(
        "the controller answers",
        [&] { return !(files = client.call_any_controller("/v1/bootstrap")).is_null(); },
        kContactTimeoutSeconds);
  } catch (const WaitTimeoutError& error) {
    if (!can_start_without_contact(directory, seed, state.address)) throw;
    fmt::print(stderr, "warning: starting with the options of the last `join`: {}\n", error.what());
  }
  const bool has_contact = !files.is_null();
  get_unused_key_marker(host.key_file, keys.identity).remove_file();
  get_only_host_marker(directory.get_path(), keys.identity).remove_file();
  const DaemonConfig source = has_contact ? install_controller_config(directory, files)
                                          : load_installed_controller_config(directory);
  copy_cluster_options(source, pending, state);
  launch.wait_until("a controller has checked the memory", [&] {
    if (has_contact) copy_record_limit(client.call_any_controller("/v1/capacity"), state);
    // The cards of a returning host replace their predecessors.
    if (has_contact && client.list_host_members(state.address.host).empty()) {
      check_new_cards(directory, client, state, counts, options.weight);
    } else {
      check_memory(machine, counts, scale_record_limit(state.record_limit, options.weight));
    }
    return true;
  });
  start_host_services(directory, source, state, launch);
  directory.save_host_state(state);
  pending.min_timeouts = select_raisable_timeouts(
      choose_timeouts(machine, count_cards_per_core(machine, state.cpu_layout, counts),
                      has_contact ? measure_min_round_trip(directory.get_key_path(),
                                                           state.address.ip_address, source.address)
                                  : Duration{}),
      source.controller);
  const StartOutcome outcome = finish_host_start(
      directory, host, pending, /*may_need_other_hosts=*/true, state, launch, std::move(lock));
  warn_about_kept_weights(directory, options.weight);
  fmt::print("{} on host {}\ndirectory: {}\n", describe_started_cards(counts, outcome),
             state.address.host, directory.get_path().string());
}

void follow_later_start(const ClusterDirectory& directory, const json& bootstrap_files,
                        std::uint64_t generation, const PendingStart& pending, HostState& state,
                        Launch& launch) {
  const DaemonConfig source = install_controller_config(directory, bootstrap_files);
  const auto previous_options = get_service_options(state, state.controllers);
  copy_cluster_options(source, pending, state);
  state.start_generation = std::max(state.start_generation, generation);
  if (get_service_options(state, source.controllers) == previous_options) {
    directory.save_host_state(state);
    // After an `init`, the first host's member may admit one without data.
    if (find_waiting_etcd_member(directory, state)) start_etcd_members(directory, state, launch);
    return;
  }
  const bool had_supervisor = directory.is_process_running(kSupervisorProcessName);
  // In reverse order, the supervisor goes first. It has the earlier state.
  std::vector<std::string> names = directory.list_process_names();
  std::reverse(names.begin(), names.end());
  for (const std::string& name : names) {
    if (name != kStarterProcessName && name.find("card") == std::string::npos) {
      launch.remove_process(name);
    }
  }
  launch.get_ports().release_ports();
  start_host_services(directory, source, state, launch);
  directory.save_host_state(state);
  if (had_supervisor) start_background_processes(directory, state);
}

bool rejoin_recreated_cluster(const ClusterDirectory& directory, const StartReport& report) {
  const std::vector<DaemonConfig> daemons = directory.load_daemon_configs();
  if (directory.has_pending_start() || std::ranges::none_of(daemons, [&](const DaemonConfig& card) {
        return !card.cluster_id.empty() && card.cluster_id != report.cluster_id;
      })) {
    return false;
  }
  const HostState state = directory.load_host_state();
  JoinOptions options{
      .host = {},
      .controller = format_endpoint(report.controller.ip_address, report.controller.port),
      .cpu_layout = state.cpu_layout};
  HostOptions& host = options.host;
  host.service_card_count = count_cards(daemons).service;
  host.interface_card_count = count_cards(daemons).interface;
  host.address = state.address.ip_address;
  host.host = state.address.host;
  host.port = state.address.port;
  host.relay_datagram_rate = state.relay_datagram_rate;
  host.key_file = directory.get_key_path();
  host.skips_supervision = !state.is_supervised;
  {
    const FileDescriptor lock = directory.acquire_lock();
    for (const DaemonConfig& card : daemons) {
      if (card.role == MemberRole::kController) continue;
      if (card.role == MemberRole::kServiceCard) options.weight = card.weight;
      if (directory.is_process_running(get_process_name(card))) {
        throw std::runtime_error(fmt::format(
            "{} runs for another cluster than that of the controller at {}: to give that up, run "
            "`flowring down --no-wait` and `flowring join`",
            get_process_name(card), options.controller));
      }
    }
    fmt::print(stderr, "the cluster at {} was created again: joining it\n", options.controller);
    stop_host(directory);
  }
  join_cluster(directory, options);
  return true;
}

}  // namespace flowring
