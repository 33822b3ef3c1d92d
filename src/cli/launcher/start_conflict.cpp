#include "cli/launcher/start_conflict.h"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>

#include "admin/http_error.h"
#include "base/text_file.h"
#include "cli/launcher/etcd.h"
#include "cli/launcher/host_rejoin.h"
#include "daemon/start_record.h"

namespace flowring {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

/// The supervisor holds the directory's lock during some waits.
constexpr std::uint32_t kSupervisorTimeoutSeconds = 30;

enum class StartOutcome : std::uint8_t {
  kUnknown,
  kStarted,     ///< The cluster runs: a new one, or an earlier one that was heard late.
  kSuperseded,  ///< See StartGuard::is_superseded().
};

struct StartReport {
  StartOutcome outcome = StartOutcome::kUnknown;
  /// /v1/members, after kStarted.
  json members = nullptr;
  /// Of the controller's log, after kSuperseded.
  std::uint64_t start_generation = 0;
  /// After kSuperseded: whether the second cluster runs.
  bool has_table = false;
};

bool has_controller(const ClusterDirectory& directory) {
  return std::ranges::any_of(directory.list_process_names(), [](const std::string& name) {
    return name.starts_with(get_daemon_command(MemberRole::kController));
  });
}

/// Also gives a waiting controller this host's proofs of exits.
StartReport query_start_outcome(const ClusterDirectory& directory, const HostState& state) {
  const ClusterKey key = load_cluster_key(directory.get_key_path());
  const bool is_provisional = fs::exists(directory.get_provisional_marker_path());
  StartReport report;
  // Only the leader knows that the table is empty.
  for (const NodeAddress& controller : state.controllers) {
    try {
      AdminClient client({controller}, key);
      const json reply = client.call_any_controller("/v1/leader", {}, std::chrono::seconds(1));
      if (reply.value("superseded", false)) {
        return {.outcome =
                    has_controller(directory) ? StartOutcome::kSuperseded : StartOutcome::kUnknown,
                .start_generation = reply.at("start_generation"),
                .has_table = reply.at("start_phase") == "started"};
      }
      if (is_provisional && reply.at("start_phase") == "waiting") {
        confirm_local_exits(directory, state, client);
      }
      if (is_provisional && report.members.is_null() && reply.at("start_phase") == "started") {
        report.members = client.call_any_controller("/v1/members");
        report.outcome = StartOutcome::kStarted;
      }
    } catch (const HttpError&) {
      // Another controller may answer.
    }
  }
  return report;
}

/// The controller's counts are a heartbeat old. So this stops the interface cards, without which no
/// connection is admitted, and asks every service card. Restarts them unless the table is empty.
bool stop_admission_if_empty(const ClusterDirectory& directory, Launch& launch) {
  std::vector<std::string> names;
  for (const DaemonConfig& daemon : directory.load_daemon_configs()) {
    if (daemon.role != MemberRole::kInterfaceCard) continue;
    names.push_back(get_process_name(daemon));
    stop_processes({read_pid_file(directory.get_pid_path(names.back()))});
  }
  const auto is_empty = [](const json& card) {
    return card.at("dead").get<bool>() ||
           (card.at("fresh").get<bool>() && card.at("owned_record_count") == 0 &&
            card.at("replica_record_count") == 0);
  };
  try {
    const json status = directory.connect().get("/v1/status");
    if (status.at("embedded_cards").empty() &&
        std::ranges::all_of(status.at("service_cards"), is_empty)) {
      return true;
    }
  } catch (const HttpError&) {
    // The caller polls again.
  }
  for (const std::string& name : names) launch.restart_process(name);
  return false;
}

/// Restarts the daemons with an empty store, which the earlier cluster's cards then restore.
void abandon_store(const ClusterDirectory& directory, const HostState& state,
                   std::uint64_t abandoned_generation, Launch& launch) {
  const fs::path& path = directory.get_path();
  const fs::path backup_path = directory.create_abandoned_store_directory();
  fmt::print(stderr,
             "warning: the cards of an earlier cluster are still running: rejoining it, with its "
             "policy and settings; this host's metadata store moves to {}\n",
             backup_path.string());
  write_text_file(directory.get_provisional_marker_path(), "");
  write_text_file(path / kAbandonedRecordFileName, fmt::format("{}\n", abandoned_generation));
  // With this record, an empty store starts no new table, also if the link fails again.
  write_start_record(path, state.start_generation);

  std::vector<std::string> process_names;
  for (const std::size_t index : list_local_etcd_members(state)) {
    process_names.push_back(get_etcd_process_name(index));
  }
  const std::vector<std::string> store_names =
      state.uses_etcd
          ? process_names
          : std::vector<std::string>{"metadata.db-shm", "metadata.db-wal", "metadata.db"};
  for (const DaemonConfig& daemon : directory.load_daemon_configs()) {
    process_names.push_back(get_process_name(daemon));
  }
  std::vector<ProcessHandle> processes;
  for (const std::string& name : process_names) {
    processes.push_back(read_pid_file(directory.get_pid_path(name)));
  }
  send_signal(processes, SIGKILL);
  stop_processes(processes);
  for (const std::string& name : store_names) {
    if (fs::exists(path / name)) fs::rename(path / name, backup_path / name);
  }
  sync_directory(path);
  for (const std::string& name : process_names) launch.restart_process(name);
}

/// Replaces only the cards whose ids belong to another host or role. Any other may already serve.
void replace_provisional_daemons(const ClusterDirectory& directory, const HostState& state,
                                 const json& members, AdminClient& client, Launch& launch) {
  CardCounts counts;
  double weight = 1;
  for (const DaemonConfig& card : directory.load_daemon_configs()) {
    const json member = find_member(members, card.id);
    if (card.role == MemberRole::kController || member.empty() ||
        (member.value("host", "") == card.address.host &&
         member.value("role", "") == to_string(card.role))) {
      continue;
    }
    const bool is_service_card = card.role == MemberRole::kServiceCard;
    ++(is_service_card ? counts.service : counts.interface);
    if (is_service_card) weight = card.weight;
    launch.remove_process(get_process_name(card));
  }
  restore_controller_ids(directory, state, members, launch);
  if (counts.get_total() == 0) return;
  start_joining_cards(directory, state, counts, weight, client, launch);
  update_client_config(directory, state, members);
}

void apply_start_outcome(const ClusterDirectory& directory, const HostState& state,
                         const StartReport& report, Launch& launch) {
  FileDescriptor lock = directory.acquire_lock();
  if (directory.list_process_names().empty() ||
      directory.load_host_state().start_generation != state.start_generation) {
    throw std::runtime_error("`down` has stopped the processes of this start");
  }
  if (report.outcome == StartOutcome::kSuperseded) {
    if (!report.has_table || stop_admission_if_empty(directory, launch)) {
      abandon_store(directory, state, report.start_generation, launch);
    }
    return;
  }
  // The supervisor and a command can both get here.
  if (!fs::exists(directory.get_provisional_marker_path())) return;
  AdminClient client = directory.connect();
  replace_provisional_daemons(directory, state, report.members, client, launch);
  fs::remove(directory.get_provisional_marker_path());
  lock = {};
  // An election may have to wait for that.
  remove_stale_members(directory, state, client, launch);
}

/// Returns whether a process of this host is one of `members`, so that the host is in that cluster.
bool has_member_daemon(const ClusterDirectory& directory, const json& members) {
  return std::ranges::any_of(directory.load_daemon_configs(), [&](const DaemonConfig& daemon) {
    const json member = find_member(members, daemon.id);
    return member.value("host", "") == daemon.address.host &&
           member.at("pid") == read_pid_file(directory.get_pid_path(get_process_name(daemon))).pid;
  });
}

/// Returns whether this host's controller belongs to no running cluster but that of `generation`.
/// One that has just restarted knows no cluster yet, and `is_host_member` decides for it.
bool is_controller_dispensable(const HostState& state, const ClusterKey& key,
                               std::uint64_t generation, bool is_host_member) {
  const auto controller =
      std::ranges::find(state.controllers, state.address.ip_address, &NodeAddress::ip_address);
  if (controller == state.controllers.end()) return is_host_member;
  const json reply = AdminClient({*controller}, key)
                         .call_any_controller("/v1/leader", {}, std::chrono::seconds(1));
  return reply.at("start_phase") == "waiting" || reply.at("start_generation") == generation ||
         (is_host_member && reply.at("start_phase") != "started");
}

/// It would take over with its own store while the leader is cut off, and fork the log.
void remove_local_controller(const ClusterDirectory& directory, HostState state,
                             const std::vector<NodeAddress>& controllers) {
  fmt::print(stderr,
             "warning: the cluster has started without this controller peer: stopping its "
             "controller and etcd member\n");
  std::vector<std::string> names;
  for (const DaemonConfig& daemon : directory.load_daemon_configs()) {
    if (daemon.role == MemberRole::kController) names.push_back(get_process_name(daemon));
  }
  for (const std::size_t index : list_local_etcd_members(state)) {
    names.push_back(get_etcd_process_name(index));
    // See stop_host().
    send_signal({read_pid_file(directory.get_pid_path(names.back()))}, SIGKILL);
  }
  directory.remove_processes(names);
  state.uses_etcd = false;
  state.controllers = controllers;
  directory.save_host_state(state);
}

}  // namespace

void wait_for_final_ids(const ClusterDirectory& directory, const HostState& state, Launch& launch) {
  const auto are_ids_final = [&] { return !fs::exists(directory.get_provisional_marker_path()); };
  while (!are_ids_final()) {
    StartReport report;
    const auto poll_outcome = [&] {
      report = query_start_outcome(directory, state);
      return report.outcome != StartOutcome::kUnknown;
    };
    try {
      launch.wait_until("every started process has joined the cluster",
                        [&] { return poll_outcome() || are_ids_final(); });
    } catch (const ProcessExitError&) {
      // A leader refuses a card whose id is in use.
      if (!poll_outcome()) throw;
    }
    if (report.outcome != StartOutcome::kUnknown)
      apply_start_outcome(directory, state, report, launch);
  }
}

void poll_start_conflict(const ClusterDirectory& directory, const HostState& state) {
  // No link can have been cut on loopback.
  const bool may_be_superseded =
      !is_loopback_address(state.address.ip_address) && has_controller(directory) &&
      state.controllers.front().ip_address == state.controllers.back().ip_address;
  if (!may_be_superseded && !fs::exists(directory.get_provisional_marker_path())) return;
  const StartReport report = query_start_outcome(directory, state);
  if (report.outcome == StartOutcome::kUnknown) return;
  Launch launch(directory, state, kSupervisorTimeoutSeconds);
  launch.commit();
  apply_start_outcome(directory, state, report, launch);
}

std::uint64_t renumber_controller_of_earlier_start(const ClusterDirectory& directory,
                                                   const HostState& state,
                                                   std::uint64_t checked_generation) {
  checked_generation = std::max(checked_generation, state.start_generation);
  // Every start is that of the first host.
  if (state.controllers.front().ip_address == state.address.ip_address ||
      !has_controller(directory)) {
    return checked_generation;
  }
  const ClusterKey key = load_cluster_key(directory.get_key_path());
  for (const NodeAddress& controller : state.controllers) {
    try {
      AdminClient client({controller}, key);
      const json reply = client.call_any_controller("/v1/leader", {}, std::chrono::seconds(1));
      if (!reply.at("leader").get<bool>() || reply.at("start_phase") != "started") continue;
      if (reply.at("start_generation") <= checked_generation) break;
      const json members = client.call_any_controller("/v1/members", {}, std::chrono::seconds(1));
      const DaemonConfig source = parse_daemon_config(
          client.call_any_controller("/v1/bootstrap").at("config").get<std::string>(),
          "the leader's configuration", MemberRole::kController);
      const bool is_peer = std::ranges::count(source.controllers, state.address.ip_address,
                                              &NodeAddress::ip_address) != 0;
      // That leader may be a second cluster's, while this controller still serves the first.
      if (!is_peer && !is_controller_dispensable(state, key, reply.at("start_generation"),
                                                 has_member_daemon(directory, members))) {
        break;
      }
      FileDescriptor lock = directory.acquire_lock();
      if (directory.load_host_state().start_generation != state.start_generation) break;
      Launch launch(directory, state, kSupervisorTimeoutSeconds);
      launch.commit();
      if (is_peer) {
        restore_controller_ids(directory, state, members, launch);
      } else {
        remove_local_controller(directory, state, source.controllers);
      }
      directory.sync_directories();
      lock = {};
      if (!is_peer) remove_stale_members(directory, state, client, launch);
      return reply.at("start_generation");
    } catch (const HttpError&) {
      // Another controller may lead.
    }
  }
  return checked_generation;
}

}  // namespace flowring
