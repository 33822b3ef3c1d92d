#include "cli/launcher/cluster_start.h"

#include <fmt/core.h>

#include <algorithm>

#include "cli/launcher/cluster_init.h"
#include "cli/launcher/etcd.h"
#include "cli/launcher/etcd_start.h"
#include "cli/launcher/start_summary.h"
#include "daemon/start_record.h"
#include "policy/policy_source.h"

namespace flowring {
namespace {

/// After a reboot, the other hosts must first resolve this one's link-layer address again.
constexpr std::uint32_t kNetworkStartDelayMs = 3000;

/// Any host may join later, and idle relays cost nothing. See journal/decisions/host-path.md.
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

ClusterPlan plan_cluster(const ClusterOptions& options, const HostState& previous_state,
                         const std::optional<std::string>& policy_text) {
  ClusterPlan plan;
  plan.state.uses_etcd = should_use_etcd(options.store, previous_state);
  Machine machine = inspect_machine();
  machine.etcd_member_count =
      plan.state.uses_etcd ? count_first_host_etcd_members(options.store) : 0;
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
  state.failure_domain = options.host.failure_domain.empty() ? previous_state.failure_domain
                                                             : options.host.failure_domain;
  state.transport = options.host.transport.value_or(DaemonConfig{}.transport);
  state.mtu = options.host.mtu.value_or(DaemonConfig{}.mtu);
  state.relay_port = options.relay_port.value_or(0);
  state.relay_count =
      options.relay_count.value_or(options.relay_port ? 1 : choose_relay_count(machine));
  state.is_supervised = !options.host.skips_supervision;
  state.relay_datagram_rate = options.host.relay_datagram_rate;
  state.cpu_layout = plan_cpu_layout(machine, plan.counts, options.host.cpus);
  state.record_limit = compute_record_limit(plan.capacity, plan.total_service_card_count);
  const FeatureMemory features =
      policy_text
          ? FeatureMemory::create_for_limits(check_policy(*policy_text).policy->get_limits())
          : FeatureMemory{};
  check_memory(machine, plan.counts, state.record_limit,
               features.compute_card_bytes(state.record_limit));
  plan.timeouts =
      choose_timeouts(machine, count_cards_per_core(machine, state.cpu_layout, plan.counts), {});
  state.previously_used_etcd = previous_state.uses_etcd;
  state.is_initialized = previous_state.is_initialized;
  if (state.uses_etcd) plan.timeouts = add_election_allowance(plan.timeouts);
  // After an earlier start, only the controller knows the settings that the options must fit.
  if (previous_state.start_generation == 0) {
    apply_setting_values(apply_setting_values({}, plan.timeouts), options.settings);
  }
  return plan;
}

/// Cards get the ids from 1 in a new cluster, and the controllers the next ones. In any other,
/// restore_controller_ids() corrects that.
void start_control_plane(const ClusterDirectory& directory, const ClusterOptions& options,
                         const ClusterPlan& plan, bool is_unused_key, Launch& launch) {
  const HostState& state = plan.state;
  const CardId first_controller_id = plan.counts.get_total() + 1;
  ControllerOptions controller = make_store_options(state);
  if (is_unused_key) {
    controller.start_delay_ms = 0;  // No running card can have the key.
  } else if (!is_loopback_address(state.address.ip_address)) {
    controller.start_delay_ms = kNetworkStartDelayMs;
  }
  controller.initial_service_card_count = plan.total_service_card_count;
  controller.first_allocated_id = first_controller_id + state.controllers.size();
  controller.initial_settings = plan.timeouts;
  controller.capacity = plan.capacity;
  controller.replaces_capacity = options.capacity.has_value();
  // The busy time of cards that share a core follows their neighbours, and balancing it moved
  // records without end, so only their packets are balanced (journal/decisions/load-aware-ring.md).
  const std::size_t service_core_count = state.cpu_layout.service_cpus.size();
  if (service_core_count != 0 && service_core_count < plan.counts.service) {
    controller.initial_settings["min_slowdown_percent"] = "0";
  }
  InitialValues values = load_initial_values(directory);
  controller.settings = options.settings;
  controller.settings.merge(values.settings);
  if (options.policy_text) values.policy_text = options.policy_text;
  if (values.policy_text) controller.policy_file = install_policy(directory, *values.policy_text);
  const std::size_t local_count = state.controllers.size() - options.store.controller_peers.size();
  start_etcd_members(directory, state, launch);
  for (std::size_t index = 0; index < local_count; ++index) {
    start_controller(launch, state, index, first_controller_id + index, controller);
  }
}

}  // namespace

void start_cluster(const ClusterDirectory& directory, ClusterOptions options) {
  const HostState previous_state = load_previous_state(directory);
  inherit_options(previous_state, options.host, options.store);
  ClusterPlan plan = plan_cluster(
      options, previous_state,
      options.policy_text ? options.policy_text : load_initial_values(directory).policy_text);
  HostState& state = plan.state;
  state.stopped_host = find_stopped_host(directory, state.address);
  FileDescriptor lock = claim_directory(directory);
  state.start_generation = choose_start_generation(previous_state);

  Launch launch(directory, state, options.host.timeout_s);
  reserve_relay_ports(state, launch.get_ports());
  const std::string etcd_conflict =
      place_control_plane(directory, options.store, previous_state, launch.get_ports(), state);
  if (should_choose_relay_port(options, state)) place_relays(launch.get_ports(), state);
  check_store_change(directory, previous_state, etcd_conflict, state);
  const bool is_unused_key = install_first_host_key(directory, options.host, previous_state, state);
  directory.save_host_state(state);
  launch.start_relays();
  start_control_plane(directory, options, plan, is_unused_key, launch);
  const bool needs_other_hosts = plan.total_service_card_count > plan.counts.service ||
                                 !options.store.controller_peers.empty();
  const NodeAddress& controller = state.controllers.front();
  if (needs_other_hosts && read_start_record(directory.get_path()) == 0 &&
      (is_loopback_address(controller.ip_address) || is_only_host(directory))) {
    fmt::print(
        stderr,
        "waiting for other hosts: copy {} to each, and run `flowring join {} --key-file FILE`\n",
        directory.get_key_path().string(), format_endpoint(controller.ip_address, controller.port));
  }
  const StartOutcome outcome = finish_host_start(directory, options.host, {.counts = plan.counts},
                                                 needs_other_hosts, state, launch, std::move(lock));
  print_start_summary(directory, options, plan, outcome);
}

}  // namespace flowring
