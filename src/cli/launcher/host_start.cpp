#include "cli/launcher/host_start.h"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>

#include "base/text_file.h"
#include "cli/launcher/cluster_init.h"
#include "cli/launcher/etcd.h"
#include "cli/launcher/etcd_start.h"
#include "cli/launcher/host_rejoin.h"
#include "cli/launcher/host_starter.h"
#include "client/client_config.h"
#include "daemon/start_record.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// How long one wait reason lasts before a command returns. Hosts that start at the same time end
/// it sooner.
constexpr Duration kMaxForegroundWait = 10s;
constexpr Duration kMaxForegroundWaitWithNoWait = 2s;

std::vector<std::string> list_names_with_prefix(const ClusterDirectory& directory,
                                                std::string_view prefix) {
  std::vector<std::string> names = directory.list_process_names();
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
  return names;
}

/// Returns whether the cluster has run before, as far as this host knows.
bool is_later_start(const ClusterDirectory& directory, const HostState& state, bool is_join,
                    const StartReport& report) {
  const bool was_member = is_join ? directory.get_original_marker().is_valid() || is_copy(directory)
                                  : read_start_record(directory.get_path()) != 0;
  if (!report.cluster_id.empty()) {
    return report.start_generation != 0 && (is_join || was_member || state.is_initialized);
  }
  // Controller peers have a log that they cannot read without a quorum.
  return was_member && state.controllers.front().ip_address != state.controllers.back().ip_address;
}

/// The cards serve during a rebalance. After an error, a service manager would kill them, and begin
/// the same rebalance again.
void wait_for_rebalance(AdminClient& client, Launch& launch) {
  try {
    launch.wait_until_serving(client);
  } catch (const WaitTimeoutError& error) {
    // The wait also lasts while the new cards are suspected.
    if (!client.get("/v1/status").at("rebalancing").get<bool>()) throw;
    fmt::print(stderr, "warning: {}; it continues, and `status` shows its progress\n",
               error.what());
  }
}

}  // namespace

CardCounts get_card_counts(const HostOptions& options, const Machine& machine) {
  const CardCounts defaults = choose_card_counts(machine);
  return {options.service_card_count.value_or(defaults.service),
          options.interface_card_count.value_or(defaults.interface)};
}

NodeAddress choose_host_address(const HostOptions& options, const std::string& default_ip_address) {
  const std::string ip_address =
      options.address.empty() ? default_ip_address : resolve_ip_address(options.address);
  return {options.host.empty() ? get_host_name() : options.host, ip_address,
          options.port.value_or(is_loopback_address(ip_address) ? 0 : kDefaultPort)};
}

// This host cannot test the ports of an earlier name or address. On the same machine,
// claim_directory() checks that they have exited. On another, only `down` shows that.
std::string find_stopped_host(const ClusterDirectory& directory, const NodeAddress& address) {
  // The cards of a copy's original may still be running.
  if (!directory.has_host_state() || is_copy(directory)) return {};
  const HostState state = directory.load_host_state();
  if (!state.stopped_host.empty() &&
      !has_start_record(directory.get_path(), state.start_generation)) {
    return state.stopped_host;  // The last start did not finish.
  }
  const bool has_stopped = state.address.host == address.host
                               ? state.address.ip_address != address.ip_address
                               : directory.list_process_names().empty();
  return has_stopped ? state.address.host : "";
}

FileDescriptor claim_directory(const ClusterDirectory& directory) {
  directory.create_directories();
  FileDescriptor lock = directory.acquire_lock();
  if (directory.count_running_processes() != 0) {
    throw std::runtime_error(fmt::format(
        "a cluster is already running in directory={}: run `flowring down`, or set --directory",
        directory.get_path().string()));
  }
  stop_host(directory);  // Deletes the files of processes that crashed.
  return lock;
}

void install_key(const ClusterDirectory& directory, const KeyRing& keys,
                 const std::string& ip_address) {
  const std::filesystem::path key_path = directory.get_key_path();
  if (std::filesystem::exists(key_path) && load_identity_key(key_path) == keys.identity) {
    update_key_file(key_path, keys);  // A --key-file from before a rotation changes nothing.
  } else {
    std::filesystem::remove(key_path);
    save_key_ring(keys, key_path);
  }
  write_tls_files(key_path, ip_address, directory.get_tls_files());
  directory.get_tls_files().remove_outdated_readers();
}

std::string install_policy(const ClusterDirectory& directory, const std::string& policy_text) {
  const std::string file_name = "start-policy.nft";
  write_text_file(directory.get_path() / file_name, policy_text);
  return "../" + file_name;
}

void start_controller(Launch& launch, const HostState& state, std::size_t index, CardId id,
                      const ControllerOptions& options) {
  DaemonConfig config = launch.make_config(MemberRole::kController, id);
  config.address = state.controllers.at(index);
  config.controller = options;
  config.controller.etcd_database_file = "../" + get_etcd_process_name(index) + "/member/snap/db";
  launch.start_daemon(config);
}

bool needs_starter(const ClusterDirectory& directory) {
  return directory.has_pending_start() ||
         (directory.has_host_state() &&
          find_waiting_etcd_member(directory, directory.load_host_state()));
}

void start_background_processes(const ClusterDirectory& directory, const HostState& state) {
  Launch launch(directory, state);
  launch.commit();
  std::vector<std::string> names;
  if (state.is_supervised) names = {kSupervisorProcessName, kGuardProcessName};
  if (needs_starter(directory)) names.emplace_back(kStarterProcessName);
  for (const std::string& name : names) {
    if (!directory.is_process_running(name)) launch.restart_process(name);
  }
}

StartOutcome finish_host_start(const ClusterDirectory& directory, const HostOptions& options,
                               const PendingStart& pending, bool may_need_other_hosts,
                               HostState& state, Launch& launch, FileDescriptor lock) {
  directory.save_pending_start(pending);
  HostStarter starter(directory, state, launch);
  const StartWatcher& watcher = starter.get_watcher();
  lock = {};  // `down` may end a long wait.
  const TimePoint start_time = Clock::now();
  const auto can_return_early = [&] {
    const StartReport& report = watcher.get_report();
    // A controller gives no wait reason while it has a log from another process, or hears of one.
    const Duration wait_duration =
        report.wait_reason.empty() && has_deferred_etcd_member(directory, state)
            ? Clock::now() - start_time
            : watcher.get_wait_duration();
    if (options.skips_wait) {
      return starter.has_all_cards() || wait_duration >= kMaxForegroundWaitWithNoWait;
    }
    return wait_duration >= std::min<Duration>(kMaxForegroundWait, options.timeout_s * 500ms) &&
           (may_need_other_hosts || !report.is_stop_proven) &&
           is_later_start(directory, state, pending.is_join, report);
  };
  bool has_joined = false;
  try {
    launch.wait_until(
        [&]() -> std::string {
          if (const auto index = find_waiting_etcd_member(directory, state)) {
            return "the other etcd members have a quorum, and accept " +
                   get_etcd_process_name(*index);
          }
          const std::string& reason = watcher.get_report().wait_reason;
          return reason.empty() ? "every started process has joined the cluster"
                                : "the cluster starts: " + reason;
        },
        [&] {
          has_joined = starter.advance_start();
          return has_joined || can_return_early();
        });
  } catch (const std::exception&) {
    if (!launch.is_committed() &&
        directory.load_host_state().start_generation == state.start_generation) {
      std::filesystem::remove(directory.get_path() / kClientConfigFileName);
      directory.remove_pending_start();
    }
    throw;
  }
  launch.commit();
  lock = directory.acquire_lock();
  if (!std::filesystem::exists(directory.get_path() / kClientConfigFileName)) {
    throw std::runtime_error("`down` has stopped the processes of this start");
  }
  start_background_processes(directory, state);
  lock = {};
  if (has_joined) {
    starter.finish_start();
    AdminClient client = directory.connect();
    if (!options.skips_wait) wait_for_rebalance(client, launch);
  } else if (!options.skips_wait) {
    fmt::print(stderr, "the start continues in the background, and `flowring status` shows it\n");
  }
  return {watcher.get_report(), starter.has_all_cards(), has_joined};
}

std::string describe_started_cards(CardCounts counts, const StartOutcome& outcome) {
  return fmt::format("{} {} service cards and {} interface cards",
                     outcome.has_all_cards ? "started" : "waiting to start", counts.service,
                     counts.interface);
}

std::size_t stop_host(const ClusterDirectory& directory) {
  const std::size_t running_count = directory.count_running_processes();
  directory.remove_processes(list_names_with_prefix(directory, kSupervisorProcessName));
  // The controllers stop next, so that they do not treat the cards' exits as failures.
  directory.remove_processes(list_names_with_prefix(directory, "controller"));
  // On SIGTERM, an etcd leader waits for seconds to hand over to a member that is stopping too.
  // Every commit is already on disk.
  for (const std::string& name : list_names_with_prefix(directory, "etcd")) {
    send_signal({read_pid_file(directory.get_pid_path(name))}, SIGKILL);
  }
  directory.remove_processes(directory.list_process_names());
  std::filesystem::remove(directory.get_path() / kClientConfigFileName);
  std::filesystem::remove(directory.get_path() / kEtcdWaitFileName);
  directory.remove_pending_start();
  return running_count;
}

}  // namespace flowring
