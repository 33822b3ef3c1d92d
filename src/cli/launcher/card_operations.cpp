#include "cli/launcher/card_operations.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "admin/http_error.h"
#include "admin/status_json.h"
#include "base/text_file.h"
#include "cli/launcher/card_memory_check.h"
#include "cli/launcher/cluster_init.h"
#include "cli/launcher/etcd.h"
#include "cli/launcher/etcd_start.h"
#include "cli/launcher/host_drain.h"
#include "cli/launcher/host_join.h"
#include "cli/launcher/host_rejoin.h"
#include "cli/launcher/host_starter.h"
#include "cli/launcher/launch.h"
#include "cli/launcher/node_prober.h"
#include "controller/admin/admin.h"

namespace flowring {
namespace {

using nlohmann::json;

/// Without a controller that answers, the new processes report a mismatch themselves.
void check_protocol_version(const ClusterDirectory& directory) {
  json reply;
  try {
    reply = directory.connect().call_any_controller("/v1/leader", {}, std::chrono::seconds(1));
  } catch (const HttpError& /*error*/) {
    return;
  }
  const ProtocolVersion version = reply.value("protocol_version", kFirstProtocolVersion);
  // Any other controller may have an outdated log, and so too low a version.
  if (!get_supported_protocols().contains(version) &&
      (reply.value("leader", false) || version > get_supported_protocols().max)) {
    throw std::runtime_error(format_protocol_mismatch(version, get_supported_protocols()));
  }
}

/// Throws if the running processes would refuse those of this executable. A replaced controller
/// would leave the cluster without failover.
HostState load_compatible_host_state(const ClusterDirectory& directory) {
  directory.check_owner();
  HostState state = directory.load_host_state();
  if (state.wire_version != kTransportVersion) {
    throw std::runtime_error(
        fmt::format("the cluster uses transport version {}, but this release uses version {}: "
                    "run `down --no-wait` on every host, then `up` and `join`; that ends every "
                    "connection unless you first list them as in docs/cutover.md",
                    state.wire_version, kTransportVersion));
  }
  check_directory_is_original(directory, state);
  check_protocol_version(directory);
  return state;
}

/// defer_crashed_etcd_member() takes a running process as proof that the disk is not an old image,
/// so a card must not be the first.
void check_card_can_start(const ClusterDirectory& directory, const HostState& state) {
  if (list_local_etcd_members(state).size() == 1 && directory.count_running_processes() == 0) {
    throw std::runtime_error(
        "no process of this controller host runs: run `flowring restart --crashed` first");
  }
}

/// A forced removal spares a host's reachable cards if it also has unreachable ones, because those
/// may be the cards of a replacement with the same name.
std::set<CardId> list_selected_ids(const json& members, const CardSelection& selection,
                                   bool is_forced) {
  std::set<CardId> ids;
  std::set<CardId> unreachable_ids;
  for (const json& member : members) {
    const bool is_selected = member.at("host") == selection.host ||
                             member.value("failure_domain", json()) == selection.failure_domain;
    if (!is_selected || member.at("role") == "controller") continue;
    const CardId id = member.at("id");
    ids.insert(id);
    if (!find_member(members, id).at("reachable").get<bool>()) unreachable_ids.insert(id);
  }
  if (is_forced && !unreachable_ids.empty()) ids = unreachable_ids;
  ids.insert(selection.ids.begin(), selection.ids.end());
  return ids;
}

/// Returns whether a replacement of `host` runs, and has taken over or removed all its members.
/// Probes them, because the log lists those that have just stopped as reachable.
bool is_host_replaced(const ClusterDirectory& directory, const json& members,
                      const std::string& host) {
  std::vector<NodeAddress> addresses;
  bool replaces_lost_card = false;
  for (const json& member : members) {
    if (member.at("host") != host || member != find_member(members, member.at("id"))) continue;
    if (!member.at("reachable").get<bool>()) return false;
    addresses.push_back(member.get<NodeAddress>());
    replaces_lost_card |= member.value("replaces_lost_card", false);
  }
  if (!replaces_lost_card || !directory.has_host_state()) return false;
  NodeProber prober(directory.get_key_path(), directory.load_host_state());
  return prober.probe_nodes(addresses).size() == addresses.size();
}

/// Returns those of `ids` whose members are daemons of this host. The id alone does not tell: until
/// a new start, `members` are those of the earlier one, whose ids the waiting daemons have reused.
std::set<CardId> select_local_ids(const ClusterDirectory& directory, const json& members,
                                  const std::set<CardId>& ids) {
  const FileDescriptor lock = directory.acquire_lock();
  std::set<CardId> local_ids;
  for (const DaemonConfig& daemon : directory.load_daemon_configs()) {
    const json member = find_member(members, daemon.id);
    if (ids.contains(daemon.id) && member.value("host", "") == daemon.address.host &&
        member.value("role", "") == to_string(daemon.role)) {
      local_ids.insert(daemon.id);
    }
  }
  return local_ids;
}

/// The caller holds the lock.
std::vector<std::string> list_local_names(const ClusterDirectory& directory,
                                          const std::set<CardId>& ids) {
  std::vector<std::string> names;
  for (const DaemonConfig& daemon : directory.load_daemon_configs()) {
    if (ids.contains(daemon.id)) names.push_back(get_process_name(daemon));
  }
  return names;
}

void remove_local_daemons(const ClusterDirectory& directory, const std::set<CardId>& ids) {
  // A concurrent `card restart` may have returned the cards to service.
  const FileDescriptor lock = prepare_card_stop(directory, ids, [] {});
  directory.remove_processes(list_local_names(directory, ids));
}

/// Makes the exit a routine event. A restart must also work while no controller can commit.
void announce_controller_restart(AdminClient& client, CardId id) {
  try {
    client.call_any_controller("/v1/cards/prepare-restart", json{{"ids", {id}}}.dump(),
                               std::chrono::seconds(1));
  } catch (const HttpError& /*error*/) {
    // The exit may then be listed as a failure.
  }
}

json post_card_command(AdminClient& client, const std::string& operation,
                       const CardSelection& selection) {
  return client.post("/v1/cards/" + operation, {{"ids", selection.ids},
                                                {"host", selection.host},
                                                {"failure_domain", selection.failure_domain}});
}

/// `ids` were members before this call. The leader refuses the request if an earlier or concurrent
/// removal has ended for one of them meanwhile.
json request_removal(AdminClient& client, const CardSelection& selection,
                     const std::set<CardId>& ids, bool is_forced) {
  try {
    return post_card_command(client, is_forced ? "force-remove" : "remove", selection);
  } catch (const HttpError& error) {
    if (error.get_status() != kHttpConflict) throw;
    const json members = client.get("/v1/members");
    std::set<CardId> remaining_ids = ids;
    if (std::erase_if(remaining_ids, [&](CardId id) { return find_member(members, id).empty(); }) ==
        0) {
      throw;
    }
    if (remaining_ids.empty()) return client.post("/v1/cards/wait", json::object());
    return request_removal(client, {{remaining_ids.begin(), remaining_ids.end()}, {}},
                           remaining_ids, is_forced);
  }
}

/// Returns those of `ids` that run on this host and are reachable in `members`.
std::set<CardId> list_serving_local_ids(const ClusterDirectory& directory, const json& members,
                                        const std::set<CardId>& ids) {
  const FileDescriptor lock = directory.acquire_lock();
  std::set<CardId> serving_ids;
  for (const DaemonConfig& daemon : directory.load_daemon_configs()) {
    if (ids.contains(daemon.id) && directory.is_process_running(get_process_name(daemon)) &&
        find_member(members, daemon.id).value("reachable", false)) {
      serving_ids.insert(daemon.id);
    }
  }
  return serving_ids;
}

/// Drains the local cards of `ids` that still serve, under the checks of any removal. Returns null
/// if there is none.
json prepare_forced_removal(const ClusterDirectory& directory, AdminClient& client,
                            const CardSelection& selection, const std::set<CardId>& ids) {
  const json members = client.call_any_controller("/v1/members");
  std::set<CardId> serving_ids = list_serving_local_ids(directory, members, ids);
  for (const CardId id : serving_ids) {
    if (std::ranges::count(selection.ids, id) == 0) {
      throw std::runtime_error(
          fmt::format("card {} of host '{}' is still running: stop it before a forced removal", id,
                      find_member(members, id).value("host", "")));
    }
  }
  const std::size_t controller_count = std::ranges::count_if(members, [](const json& member) {
    return member.at("role") == "controller" && member.at("reachable").get<bool>();
  });
  const std::size_t stopped_count = std::erase_if(
      serving_ids, [&](CardId id) { return find_member(members, id).at("role") == "controller"; });
  if (stopped_count > 1 || (stopped_count == 1 && controller_count == 1)) {
    throw std::runtime_error(
        fmt::format("--force would stop {} of {} running controllers: it stops at most 1, and at "
                    "least 1 must remain",
                    stopped_count, controller_count));
  }
  return serving_ids.empty() ? json() : client.post("/v1/cards/drain", {{"ids", serving_ids}});
}

/// Stops the daemons of `local_ids` first. They have no pid files during the request, so the
/// supervisor restarts them only if it fails.
json request_forced_removal(const ClusterDirectory& directory, AdminClient& client,
                            const CardSelection& selection, const std::set<CardId>& ids,
                            const std::set<CardId>& local_ids) {
  std::map<std::filesystem::path, ProcessHandle> processes;
  json drain_result;
  {
    const FileDescriptor lock = prepare_card_stop(directory, local_ids, [&] {
      drain_result = prepare_forced_removal(directory, client, selection, local_ids);
    });
    for (const std::string& name : list_local_names(directory, local_ids)) {
      const std::filesystem::path path = directory.get_pid_path(name);
      processes[path] = read_pid_file(path);
      stop_processes({processes[path]});
      std::filesystem::remove(path);
    }
  }
  try {
    const json result = request_removal(client, selection, ids, true);
    return drain_result.is_null() ? result : drain_result;
  } catch (const std::exception&) {
    const FileDescriptor lock = directory.acquire_lock();
    for (const std::string& name : list_local_names(directory, local_ids)) {
      const std::filesystem::path path = directory.get_pid_path(name);
      if (!std::filesystem::exists(path)) write_pid_file(path, processes[path]);
    }
    throw;
  }
}

DaemonConfig find_local_daemon(const ClusterDirectory& directory, CardId id) {
  const FileDescriptor lock = directory.acquire_lock();
  for (const DaemonConfig& daemon : directory.load_daemon_configs()) {
    if (daemon.id == id) return daemon;
  }
  throw std::runtime_error(
      fmt::format("card {} was not started from directory={}: restart a card on its own host", id,
                  directory.get_path().string()));
}

/// A member that runs but has not caught up cannot replace another one that fails.
void wait_until_etcd_is_healthy(const ClusterDirectory& directory, const HostState& state,
                                const Launch& launch) {
  for (const std::size_t index : list_local_etcd_members(state)) {
    launch.wait_until(get_etcd_process_name(index) + " is healthy",
                      [&] { return is_etcd_healthy(directory, state.etcd_members[index]); });
  }
}

void restart_auxiliary_process(const ClusterDirectory& directory, const HostState& state,
                               const std::string& name) {
  Launch launch(directory, state);
  launch.commit();
  {
    const FileDescriptor lock = directory.acquire_lock();
    launch.restart_process(name);
  }
  launch.wait_until_relays_listen();
  wait_until_etcd_is_healthy(directory, state, launch);
}

std::vector<DaemonConfig> load_member_configs(const ClusterDirectory& directory,
                                              const json& membership) {
  std::vector<DaemonConfig> daemons = directory.load_daemon_configs();
  std::erase_if(daemons,
                [&](const DaemonConfig& daemon) { return is_card_removed(membership, daemon); });
  return daemons;
}

/// A card that exits during its removal gets no new incarnation that would confirm its death, and
/// the recovery of its partitions waits for that.
void confirm_exits_of_leaving_cards(const ClusterDirectory& directory, AdminClient& client,
                                    const Launch& launch) {
  launch.wait_until("the interrupted removals have ended", [&] {
    const json members = client.call_any_controller("/v1/members");
    std::vector<CardId> ids;
    for (const DaemonConfig& daemon : directory.load_daemon_configs()) {
      const json member = find_member(members, daemon.id);
      if (member.value("leaving", false) && member.get<NodeAddress>() == daemon.address &&
          !directory.is_process_running(get_process_name(daemon))) {
        ids.push_back(daemon.id);
      }
    }
    if (ids.empty()) return true;
    try {
      client.call_any_controller("/v1/cards/force-remove", json{{"ids", ids}}.dump());
    } catch (const HttpError& error) {
      // A removal that has just ended by itself causes a refusal.
      if (error.get_status() != kHttpTimeout && error.get_status() != kHttpConflict) throw;
    }
    return false;
  });
}

/// The cluster may be unable to spare a card while such a one stays drained.
bool is_restart_unfinished(const json& member) {
  return member.value("draining", false) && !member.value("drained_by_operator", false);
}

/// Returns the number of copied records.
std::uint64_t drain_for_restart(const ClusterDirectory& directory, AdminClient& client,
                                const DaemonConfig& daemon) {
  if (daemon.role == MemberRole::kController) {
    announce_controller_restart(client, daemon.id);
    return 0;
  }
  if (!directory.is_process_running(get_process_name(daemon)) ||
      !find_member(client.get("/v1/members"), daemon.id).value("reachable", false)) {
    return 0;
  }
  return client.post("/v1/cards/prepare-restart", {{"ids", {daemon.id}}}).at("copied_record_count");
}

/// Returns false while no controller answers.
bool is_known_as_removed(AdminClient& client, const DaemonConfig& daemon) {
  if (daemon.role == MemberRole::kController) return false;
  try {
    return is_card_removed(client.call_any_controller("/v1/membership"), daemon);
  } catch (const HttpError& /*error*/) {
    return false;
  }
}

}  // namespace

json add_cards(const ClusterDirectory& directory, CardCounts counts, double weight) {
  AdminClient client = directory.connect();
  HostState state = load_compatible_host_state(directory);
  check_card_can_start(directory, state);
  copy_record_limit(client.get("/v1/capacity"), state);
  Launch launch(directory, state);
  launch.wait_until("a controller has checked the memory", [&] {
    check_new_cards(directory, client, state, counts, weight);
    return true;
  });
  const CardId first_id =
      client.post("/v1/cards/allocate", {{"count", counts.get_total()}}).at("first_id");
  raise_timeouts_for_added_cards(directory, counts, client, launch);
  // Nothing waits for a controller under the lock, which the supervisor needs to restart one.
  const json members = launch.fetch_members(client);
  {
    const FileDescriptor lock = directory.acquire_lock();
    launch.start_cards(counts, first_id, weight);
    update_client_config(directory, state, members);
  }
  json result = launch.wait_until_serving(client);
  for (CardId id = first_id; id < first_id + counts.get_total(); ++id) result["ids"].push_back(id);
  return result;
}

json change_cards(const ClusterDirectory& directory, const std::string& operation,
                  const CardSelection& selection) {
  AdminClient client = directory.connect();
  const std::set<CardId> ids = list_selected_ids(client.get("/v1/members"), selection, false);
  json result = post_card_command(client, operation, selection);
  result["ids"] = ids;
  return result;
}

json remove_cards(const ClusterDirectory& directory, const CardSelection& selection,
                  bool is_forced) {
  directory.check_owner();
  AdminClient client = directory.connect();
  // A forced removal must work without a leader, but only the leader's list is current.
  const json old_members =
      is_forced ? client.call_any_controller("/v1/members") : client.get("/v1/members");
  for (const CardId id : selection.ids) {
    if (find_member(old_members, id).empty()) {
      throw std::runtime_error(fmt::format("card {} is not a member of the cluster", id));
    }
  }
  if (is_forced && selection.ids.empty() && selection.failure_domain.empty() &&
      is_host_replaced(directory, old_members, selection.host)) {
    fmt::print(stderr,
               "nothing to remove: host '{}' was replaced, and its new members are running\n",
               selection.host);
    json result = RebalanceSummary{};
    result["ids"] = json::array();
    return result;
  }
  const std::set<CardId> ids = list_selected_ids(old_members, selection, is_forced);
  const std::set<CardId> local_ids = select_local_ids(directory, old_members, ids);
  json result = is_forced ? request_forced_removal(directory, client, selection, ids, local_ids)
                          : request_removal(client, selection, ids, false);
  result["ids"] = ids;
  remove_local_daemons(directory, local_ids);
  if (!directory.has_host_state()) return result;  // The operator maintains client.toml.
  // No controller leads while `up` waits for further hosts.
  const json members =
      is_forced ? client.call_any_controller("/v1/members") : client.get("/v1/members");
  const FileDescriptor lock = directory.acquire_lock();
  update_client_config(directory, directory.load_host_state(), members);
  return result;
}

json set_failure_domain(const ClusterDirectory& directory, const std::string& failure_domain) {
  AdminClient client = directory.connect();
  if (!directory.has_host_state()) {
    throw std::runtime_error(
        "`up` or `join` did not start this host: set failure_domain in its daemons' files, and "
        "restart one of them");
  }
  client.get("/v1/members");  // Without a leader, the files stay as they are.
  HostState state;
  {
    // The files change first, because a process that restarts moves its host to the file's domain.
    const FileDescriptor lock = directory.acquire_lock();
    state = load_compatible_host_state(directory);
    state.failure_domain = failure_domain;
    directory.save_host_state(state);
    for (DaemonConfig& daemon : directory.load_daemon_configs()) {
      daemon.failure_domain = failure_domain;
      write_text_file(directory.get_config_path(get_process_name(daemon)),
                      format_daemon_config(daemon));
    }
  }
  json result = client.post("/v1/cards/failure-domain",
                            {{"host", state.address.host}, {"failure_domain", failure_domain}});
  result["ids"] = list_selected_ids(client.get("/v1/members"), {{}, state.address.host}, false);
  return result;
}

json restart_card(const ClusterDirectory& directory, CardId id) {
  const TimePoint start_time = Clock::now();
  AdminClient client = directory.connect();
  const HostState state = load_compatible_host_state(directory);
  check_card_can_start(directory, state);
  const DaemonConfig daemon = find_local_daemon(directory, id);
  std::uint64_t drained_record_count = 0;
  FileDescriptor lock = prepare_card_stop(directory, {id}, [&] {
    if (is_known_as_removed(client, daemon)) {
      throw std::runtime_error(fmt::format(
          "card {} is removed, leaving or of another host, so it is not started again", id));
    }
    drained_record_count += drain_for_restart(directory, client, daemon);
  });
  Launch launch(directory, state);
  launch.commit();  // The card keeps its configuration file even if it fails to start.
  // The leader applies each drain, resume or removal up to the new process's admission.
  launch.restart_process(get_process_name(daemon));
  lock = {};
  json result = launch.wait_until_serving(client);
  result["ids"] = {id};
  result["copied_record_count"] =
      drained_record_count + result.at("copied_record_count").get<std::uint64_t>();
  result["duration_s"] = to_seconds(Clock::now() - start_time);
  return result;
}

std::size_t restart_crashed_processes(const ClusterDirectory& directory) {
  AdminClient client = directory.connect();
  const HostState state = load_compatible_host_state(directory);
  Launch launch(directory, state);
  launch.commit();
  std::size_t restarted_count = 0;
  const auto restart_if_crashed = [&](const std::string& name) {
    const FileDescriptor lock = directory.acquire_lock();
    if (directory.is_process_running(name)) return;
    fmt::print(stderr, "restarting crashed {}\n", name);
    launch.restart_process(name);
    ++restarted_count;
  };
  // The supervisor would start the cards without checking which cluster gave them their ids.
  FileDescriptor suspension = directory.suspend_card_restarts();
  // Nothing waits for one process alone: it may need the others for a quorum.
  std::vector<std::string> auxiliary_names = list_auxiliary_process_names(state);
  if (const FileDescriptor lock = directory.acquire_lock(); state.uses_etcd) {
    defer_crashed_etcd_member(directory, state);
    if (const auto index = find_waiting_etcd_member(directory, state)) {
      std::erase(auxiliary_names, get_etcd_process_name(*index));
    }
  }
  for (const std::string& name : auxiliary_names) restart_if_crashed(name);
  for (const DaemonConfig& daemon : directory.load_daemon_configs()) {
    if (daemon.role == MemberRole::kController) restart_if_crashed(get_process_name(daemon));
  }
  if (const FileDescriptor lock = directory.acquire_lock();
      find_waiting_etcd_member(directory, state)) {
    start_background_processes(directory, state);  // The starter outlasts this command.
  }
  StartWatcher watcher(directory, state);
  json membership;
  launch.wait_until("a controller lists the members", [&] {
    watcher.update_report();
    membership = watcher.connect().call_any_controller("/v1/membership");
    return !watcher.get_report().cluster_id.empty();
  });
  launch.get_ports().release_ports();  // The processes have bound them, or `join` needs them.
  if (rejoin_recreated_cluster(directory, watcher.get_report())) {
    return directory.list_process_names().size();
  }
  watcher.confirm_local_exits();
  suspension = {};
  bool has_joining_daemon = false;
  for (const DaemonConfig& daemon : load_member_configs(directory, membership)) {
    const std::string name = get_process_name(daemon);
    restart_if_crashed(name);
    if (find_member(membership.at("members"), daemon.id).value("pid", 0) !=
        read_pid_file(directory.get_pid_path(name)).pid) {
      launch.adopt_daemon(daemon);
      has_joining_daemon = true;
    }
  }
  wait_for_cluster_start(directory, state, watcher, launch);
  confirm_exits_of_leaving_cards(directory, client, launch);
  if (restarted_count == 0 && !has_joining_daemon) return 0;
  wait_until_etcd_is_healthy(directory, state, launch);
  launch.wait_until_serving(client);
  return restarted_count;
}

std::size_t restart_without_peer(const ClusterDirectory& directory, const std::string& address) {
  std::ignore = directory.connect();  // Throws if this host is down.
  const HostState state = load_compatible_host_state(directory);
  const std::string ip_address = resolve_ip_address(address);
  start_etcd_without_peer(directory, state, ip_address);
  StartWatcher watcher(directory, state);
  Launch launch(directory, state);
  launch.commit();
  launch.wait_until("the first controller has the cluster log", [&] {
    watcher.update_report();
    return !watcher.get_report().cluster_id.empty();
  });
  // A new start restarts the controllers with their stored ids, which can interrupt any request.
  std::size_t removed_count = 0;
  launch.wait_until("the cards at address=" + ip_address + " are removed", [&] {
    CardSelection selection;
    for (const json& member : watcher.connect().call_any_controller("/v1/members")) {
      // No start waits for a card that was failed over.
      if (member.at("ip_address") == ip_address && member.at("role") != "controller" &&
          !member.at("dead").get<bool>()) {
        selection.host = member.at("host");
      }
    }
    if (!selection.host.empty()) {
      removed_count = remove_cards(directory, selection, true).at("ids").size();
    }
    return true;
  });
  return removed_count;
}

std::size_t restart_host(const ClusterDirectory& directory) {
  // This restores the redundancy that the other restarts need.
  restart_crashed_processes(directory);
  AdminClient client = directory.connect();
  const HostState state = load_compatible_host_state(directory);
  std::vector<std::pair<std::string, std::function<void()>>> steps;
  for (const std::string& name : list_auxiliary_process_names(state)) {
    steps.emplace_back(name, [&, name] { restart_auxiliary_process(directory, state, name); });
  }
  const json membership = client.get("/v1/membership");
  const json& members = membership.at("members");
  std::vector<DaemonConfig> daemons = load_member_configs(directory, membership);
  std::ranges::stable_sort(daemons, {}, [&](const DaemonConfig& daemon) {
    return std::pair(daemon.role != MemberRole::kController,
                     !is_restart_unfinished(find_member(members, daemon.id)));
  });
  for (const DaemonConfig& daemon : daemons) {
    steps.emplace_back(get_process_name(daemon), [&, daemon] {
      try {
        restart_card(directory, daemon.id);
      } catch (const std::runtime_error& /*error*/) {
        if (!is_known_as_removed(client, daemon)) throw;
        fmt::print(stderr, "skipping {}: it has been removed\n", get_process_name(daemon));
      }
    });
  }
  for (std::size_t index = 0; index < steps.size(); ++index) {
    fmt::print(stderr, "restarting {} ({} of {})\n", steps[index].first, index + 1, steps.size());
    steps[index].second();
  }
  return steps.size();
}

}  // namespace flowring
