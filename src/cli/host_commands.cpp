// The commands that create a cluster, and that start and stop all processes of a host: init, up,
// join, down and restart.

#include <fmt/core.h>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/count.h"
#include "cli/launcher/card_operations.h"
#include "cli/launcher/cluster_init.h"
#include "cli/launcher/cluster_start.h"
#include "cli/launcher/host_drain.h"
#include "cli/launcher/host_join.h"
#include "transport/transport_config.h"

namespace flowring {
namespace {

/// Runs `start` again if an etcd member has exited. Its peers may reject its data only once they
/// have a quorum, which is also what the replacement of that member needs.
void start_with_etcd_retry(const ClusterDirectory& directory, const std::function<void()>& start) {
  try {
    start();
  } catch (const EtcdExitError& error) {
    if (!directory.list_process_names().empty()) throw;
    fmt::print(stderr, "warning: starting again: {}\n", error.what());
    start();
  }
}

struct InitArguments {
  InitOptions init;
  std::string policy_path;
  std::string settings_path;
  std::string config_path;
};

struct UpArguments {
  ClusterOptions cluster;
  std::string policy_path;
  std::string settings_path;
  std::string virtual_node_count;
  std::vector<std::string> setting_assignments;
};

void add_identity_options(CLI::App& command, HostOptions& options) {
  command.add_option("--address", options.address,
                     "The IP address or DNS name to listen on (default: that of `init`, else "
                     "127.0.0.1; for `join`, the one that routes to the controller)");
  command.add_option("--host", options.host,
                     "A name that no other host has (default: the machine's)");
  command
      .add_option("--port", options.port,
                  "The first port to use (default: 7400, or random on loopback)")
      ->check(CLI::Range(0, 65000));
  command.add_option("--key-file", options.key_file,
                     "A file with the cluster key, which only its owner may access");
}

void add_store_options(CLI::App& command, StoreOptions& options) {
  command
      .add_option("--metadata-store", options.metadata_store,
                  "etcd runs three members and three controllers, and needs the package "
                  "etcd-server (default: the last one, else sqlite)")
      ->check(CLI::IsMember({"sqlite", "etcd"}));
  command
      .add_option("--controller-peers", options.controller_peers,
                  "The two other hosts that run a controller and an etcd member when they join")
      ->delimiter(',')
      ->expected(2)
      ->type_name("ADDRESS[:PORT]");
}

void add_host_options(CLI::App& command, HostOptions& options) {
  const CLI::Range card_count_range(0U, kMaxCardCount);
  command
      .add_option("--service-cards", options.service_card_count,
                  "Service cards on this host (default: half of the cores, and at least 4)")
      ->check(card_count_range);
  command
      .add_option("--interface-cards", options.interface_card_count,
                  "Interface cards on this host (default: a quarter of the cores, and at least 2)")
      ->check(card_count_range);
  command
      .add_option("--transport", options.transport,
                  "auto, the default, uses shared memory within a host")
      ->check(CLI::IsMember({"auto", "udp"}));
  add_identity_options(command, options);
  command
      .add_option("--failure-domain", options.failure_domain,
                  "This host's rack or site (default: its earlier one, or the host itself)")
      ->each(check_failure_domain);
  command
      .add_option(
          "--mtu", options.mtu,
          "The size of the largest IP packet to send (default: 1500; for `join`, the cluster's)")
      ->check(CLI::Range(kMinMtu, kMaxMtu));
  command
      .add_option("--relay-datagram-rate", options.relay_datagram_rate,
                  "How many partly filled datagrams the relays may send each second")
      ->transform(expand_count)
      ->capture_default_str();
  command.add_option("--service-cpus", options.cpus.service_cpus,
                     "CPUs of the service cards, such as 0-15, or none");
  command.add_option("--interface-cpus", options.cpus.interface_cpus,
                     "CPUs of the interface cards");
  command.add_option("--client-cpus", options.cpus.client_cpus, "CPUs of clients such as generate");
  command.add_option("--timeout", options.timeout_s, "Seconds to wait for the cluster")
      ->check(CLI::Range(1, 86400))
      ->capture_default_str();
  command.add_flag("--no-wait", options.skips_wait, "Return before the cluster serves");
  command.add_flag("--no-restart", options.skips_supervision,
                   "Start no supervisor, so crashed and hung processes are not restarted");
}

void run_init_command(InitArguments& arguments, const GlobalOptions& options) {
  if (!arguments.config_path.empty()) {
    initialize_controller(arguments.config_path);
    return;
  }
  InitialValues& values = arguments.init.values;
  if (!arguments.policy_path.empty())
    values.policy_text = read_policy_file(arguments.policy_path).text;
  if (!arguments.settings_path.empty()) {
    values.settings = read_settings_file(arguments.settings_path);
    apply_setting_values({}, values.settings);
  }
  initialize_cluster(ClusterDirectory(options.directory), arguments.init);
}

void run_up_command(UpArguments& arguments, const GlobalOptions& options) {
  ClusterOptions& cluster = arguments.cluster;
  if (!arguments.policy_path.empty())
    cluster.policy_text = read_policy_file(arguments.policy_path).text;
  cluster.settings = parse_setting_assignments(arguments.setting_assignments);
  if (!arguments.settings_path.empty())
    cluster.settings.merge(read_settings_file(arguments.settings_path));
  if (!arguments.virtual_node_count.empty())
    cluster.settings["virtual_node_count"] = arguments.virtual_node_count;
  const ClusterDirectory directory(options.directory);
  start_with_etcd_retry(directory, [&] { start_cluster(directory, cluster); });
}

void run_down_command(const GlobalOptions& options, bool skips_wait) {
  const ClusterDirectory directory(options.directory);
  std::size_t stopped_count = 0;
  if (directory.has_host_state()) {
    FileDescriptor lock = skips_wait ? directory.acquire_lock() : drain_host(directory);
    std::vector<ProcessHandle> processes;
    for (const std::string& name : directory.list_process_names()) {
      processes.push_back(read_pid_file(directory.get_pid_path(name)));
    }
    stopped_count = stop_host(directory);
    if (!skips_wait) wait_until_reaped(processes);
    lock = {};
    directory.wait_for_launches();  // A waiting `up` or `join` now fails.
  }
  fmt::print("stopped {} processes\n", stopped_count);
}

}  // namespace

void register_init_command(CLI::App& app, GlobalOptions& options) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App& command = *app.add_subcommand("init", "Create a cluster, which `up` then starts");
  add_identity_options(command, arguments->init.host);
  add_store_options(command, arguments->init.store);
  command.add_option("--policy", arguments->policy_path, "An nftables file for the next start");
  command
      .add_option("--settings", arguments->settings_path,
                  "The output of `settings show`, for the next start")
      ->type_name("FILE");
  command.add_flag("--force", arguments->init.is_forced,
                   "Assert that the directory's earlier cluster has stopped on every host. Its "
                   "store stays, unless the options name another");
  const std::vector<CLI::Option*> directory_options =
      command.get_options([&](CLI::Option* option) { return option != command.get_help_ptr(); });
  CLI::Option* config_option =
      command
          .add_option("--config", arguments->config_path,
                      "Instead, let the controller with this TOML file create the cluster")
          ->type_name("FILE");
  for (CLI::Option* option : directory_options) config_option->excludes(option);
  command.footer(
      "Starts no process. The next `up` needs none of these options again. Never run\n"
      "`init` from a boot script: it asserts that no host runs the cluster.");
  command.callback([arguments, &options] { run_init_command(*arguments, options); });
}

void register_up_command(CLI::App& app, GlobalOptions& options) {
  const auto arguments = std::make_shared<UpArguments>();
  ClusterOptions& cluster = arguments->cluster;
  CLI::App& command = *app.add_subcommand("up", "Start a cluster in the background");
  command
      .add_option(
          "--capacity", cluster.capacity,
          "Connections to hold with one card down, such as 150M (default: that of `capacity set`, "
          "else up to 2.5M per service card, within a quarter of the memory)")
      ->transform(expand_count)
      ->check(CLI::Range(std::uint64_t{1}, kMaxCapacity).description(""));
  command.add_option("--policy", arguments->policy_path,
                     "An nftables file (default: the stored or the example policy)");
  add_store_options(command, cluster.store);
  command
      .add_option("--virtual-nodes", arguments->virtual_node_count,
                  "Virtual nodes of a service card")
      ->type_name("UINT");
  command.add_option("--set", arguments->setting_assignments, "Settings to change")
      ->type_name("NAME=VALUE");
  command
      .add_option("--settings", arguments->settings_path,
                  "The output of `settings show`, which --set overrides")
      ->type_name("FILE");
  add_host_options(command, cluster.host);
  command
      .add_option("--total-service-cards", cluster.total_service_card_count,
                  "Start when this many service cards of all hosts have joined, and divide "
                  "--capacity among them (default: this host's)")
      ->check(CLI::Range(kMinServiceCardCount, kMaxCardCount));
  command
      .add_option("--relay-port", cluster.relay_port,
                  "The port of each host's first relay, or 0 for direct links (default: 7403, or 0 "
                  "on loopback and with --transport udp)")
      ->check(CLI::Range(0, 65000));
  command
      .add_option("--relay-count", cluster.relay_count,
                  "Relays on each host (default: one per 8 cores and at least 2, or 1 with "
                  "--relay-port)")
      ->check(CLI::Range(1U, kMaxRelayCount));
  command.footer(
      "Returns when the cluster serves. If it fails or is interrupted earlier, it\n"
      "stops the processes that it started, once they have handed back any records. A\n"
      "later `up` in the same directory keeps the key, policy, settings and card ids.\n"
      "It rejoins the cluster if other hosts still run it, and otherwise starts an\n"
      "empty table.");
  command.callback([arguments, &options] { run_up_command(*arguments, options); });
}

void register_join_command(CLI::App& app, GlobalOptions& options) {
  const auto arguments = std::make_shared<JoinOptions>();
  CLI::App& command = *app.add_subcommand("join", "Start cards that join another host's cluster");
  command.add_option("controller", arguments->controller, "Any controller")
      ->type_name("ADDRESS[:PORT]")
      ->required();
  add_host_options(command, arguments->host);
  command.get_option("--key-file")->required();
  command.add_option("--weight", arguments->weight, "The weight of each service card")
      ->check(CLI::Range(kMinCardWeight, kMaxCardWeight));
  command.footer(
      "Tries to reach the controller for 15 s, and returns when the cluster serves.\n"
      "To start a new cluster's hosts one after another, add --no-wait.");
  command.callback([arguments, &options] {
    const ClusterDirectory directory(options.directory);
    start_with_etcd_retry(directory, [&] { join_cluster(directory, *arguments); });
  });
}

void register_down_command(CLI::App& app, GlobalOptions& options) {
  CLI::App& command = *app.add_subcommand("down", "Stop the cluster's processes on this host");
  const CLI::Option* no_wait_flag =
      command.add_flag("--no-wait")
          ->description(
              "Neither move the records to other hosts, nor wait for init to reap the processes");
  command.footer(
      "First moves this host's records to the other hosts, which needs a leader, two\n"
      "remaining service cards and enough room. Without them it stops only if no\n"
      "other host serves, or if each has a copy of all this host's records. Otherwise\n"
      "it exits with 1 after 15 s without progress, or after 10 minutes, and stops\n"
      "nothing. Then repeat it, or undo the move with `card resume --host NAME`. To\n"
      "stop a whole cluster, use --no-wait on every host.");
  command.callback([no_wait_flag, &options] { run_down_command(options, !no_wait_flag->empty()); });
}

void register_restart_command(CLI::App& app, GlobalOptions& options) {
  CLI::App& command = *app.add_subcommand("restart", "Replace the processes on this host");
  const CLI::Option* is_rolling = command.add_flag("--rolling")
                                      ->description(
                                          "Replace all, one at a time, with this executable, while "
                                          "the cluster serves. If it is interrupted, run it again");
  command.add_flag("--crashed")
      ->description("Start those that are not running, such as after a reboot");
  const CLI::Option* lost_peer =
      command.add_option("--without-peer")
          ->description("Continue a start that waits for this lost controller host")
          ->type_name("ADDRESS");
  command.require_option(1);
  command.callback([is_rolling, lost_peer, &options] {
    const ClusterDirectory directory(options.directory);
    if (*lost_peer) {
      const auto address = lost_peer->as<std::string>();
      fmt::print("the start continues without {}; removed {} cards\n", address,
                 restart_without_peer(directory, address));
      return;
    }
    fmt::print("restarted {} processes\n",
               *is_rolling ? restart_host(directory) : restart_crashed_processes(directory));
  });
}

}  // namespace flowring
