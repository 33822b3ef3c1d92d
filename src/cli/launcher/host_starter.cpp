#include "cli/launcher/host_starter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "admin/http_error.h"
#include "cli/launcher/etcd_start.h"
#include "cli/launcher/host_join.h"
#include "cli/launcher/host_rejoin.h"
#include "client/client_config.h"
#include "daemon/daemon_runtime.h"

namespace flowring {

using nlohmann::json;

HostStarter::HostStarter(const ClusterDirectory& directory, HostState& state, Launch& launch)
    : directory_(directory),
      state_(state),
      launch_(launch),
      pending_(directory.load_pending_start()) {}

FileDescriptor HostStarter::acquire_lock() const {
  FileDescriptor lock = directory_.acquire_lock();
  if (!directory_.has_pending_start()) {
    throw std::runtime_error("`down` has stopped the processes of this start");
  }
  return lock;
}

AdminClient HostStarter::connect_to_all() const {
  std::vector<NodeAddress> controllers = state_.controllers;
  std::rotate(controllers.begin(), std::ranges::find(controllers, watcher_.get_report().controller),
              controllers.end());
  return {controllers, directory_.get_key_path()};
}

void HostStarter::ensure_client_config() const {
  if (!std::filesystem::exists(directory_.get_path() / kClientConfigFileName)) {
    update_client_config(directory_, state_, json::array());
  }
}

bool HostStarter::advance_start() {
  watcher_.update_report();
  const StartReport& report = watcher_.get_report();
  if (pending_.is_join && report.expected_generation > state_.start_generation) {
    const json bootstrap_files = watcher_.connect().call_any_controller("/v1/bootstrap");
    const FileDescriptor lock = acquire_lock();
    follow_later_start(directory_, bootstrap_files, report.expected_generation, pending_, state_,
                       launch_);
    return false;
  }
  // Many hosts poll at once, and only restore_controller_ids() can need the others' members.
  const json members = watcher_.connect().list_host_members(
      report.first_controller_id == 0 ? "" : state_.address.host);
  {
    const FileDescriptor lock = acquire_lock();
    if (!report.admits_cards() && !report.wait_reason.empty()) ensure_client_config();
    if (restore_controller_ids(directory_, state_, report.first_controller_id, members, launch_)) {
      return false;
    }
  }
  watcher_.confirm_local_exits();
  const bool has_etcd_members = advance_etcd_start(directory_, state_, launch_);
  if (has_deferred_etcd_member(directory_, state_)) {
    // No card can join without a quorum.
    const FileDescriptor lock = acquire_lock();
    ensure_client_config();
    return false;
  }
  if (!report.admits_cards()) return false;
  remove_misdirected_cards(members);
  start_missing_cards(members);
  if (!report.is_started) return false;
  FileDescriptor lock = acquire_lock();
  if (!std::ranges::all_of(directory_.load_daemon_configs(), [&](const DaemonConfig& daemon) {
        return is_member(daemon, members);
      })) {
    lock = {};
    // An election may need that.
    AdminClient client = connect_to_all();
    request_stale_member_removal(directory_, state_, client);
    return false;
  }
  if (!has_etcd_members) return false;
  if (!std::exchange(state_.stopped_host, {}).empty()) directory_.save_host_state(state_);
  directory_.remove_pending_start();
  launch_.commit();
  if (const LocalMarker marker = directory_.get_original_marker(); !marker.is_valid())
    marker.create_file();
  return true;
}

bool HostStarter::is_member(const DaemonConfig& daemon, const json& members) const {
  const json member = find_member(members, daemon.id);
  return member.value("host", "") == daemon.address.host &&
         member.at("pid") == read_pid_file(directory_.get_pid_path(get_process_name(daemon))).pid;
}

// No controller admits them, so they hold no record.
void HostStarter::remove_misdirected_cards(const json& members) {
  const StartReport& report = watcher_.get_report();
  const FileDescriptor lock = acquire_lock();
  for (const DaemonConfig& card : directory_.load_daemon_configs()) {
    if (card.role != MemberRole::kController && !is_member(card, members) &&
        card.expected_generation != report.expected_generation) {
      launch_.remove_process(get_process_name(card));
    }
  }
}

CardCounts HostStarter::count_missing_cards() const {
  const CardCounts counts = count_cards(directory_.load_daemon_configs());
  return {pending_.counts.service - std::min(pending_.counts.service, counts.service),
          pending_.counts.interface - std::min(pending_.counts.interface, counts.interface)};
}

void HostStarter::start_missing_cards(const json& members) {
  const StartReport& report = watcher_.get_report();
  AdminClient client = connect_to_all();
  if (report.is_started && !are_timeouts_raised_) {
    are_timeouts_raised_ = try_raise_timeouts(client, pending_.min_timeouts);
  }
  launch_.set_join_conditions(
      {pending_.min_timeouts, report.cluster_id, report.expected_generation});
  FileDescriptor lock = acquire_lock();
  CardCounts counts = count_missing_cards();
  // The log's first entry has reserved the ids below the controllers' for the first host.
  if (!pending_.is_join && report.start_generation == 0 && counts.get_total() != 0 &&
      counts.get_total() == pending_.counts.get_total() &&
      counts.get_total() < report.first_controller_id) {
    launch_.start_cards(counts, 1, pending_.weight);
  } else if (counts.get_total() != 0) {
    // They start first: an election may need them, and only its winner allocates ids.
    replace_stopped_cards(directory_, state_, counts, pending_.weight, report.is_started, members,
                          launch_);
  }
  if (counts = count_missing_cards(); counts.get_total() != 0) {
    ensure_client_config();
    lock = {};  // The supervisor may need it to restart the controller.
    const CardId first_id = allocate_card_ids(client, counts.get_total());
    lock = acquire_lock();
    launch_.start_cards(counts, first_id, pending_.weight);
  }
  if (!std::exchange(has_all_cards_, true)) update_client_config(directory_, state_, json::array());
}

void HostStarter::finish_start() {
  AdminClient client = connect_to_all();
  launch_.wait_until("this host's stopped members are removed",
                     [&] { return request_stale_member_removal(directory_, state_, client); });
  if (!are_timeouts_raised_.value_or(false)) {
    launch_.wait_until("the timeouts fit this host",
                       [&] { return try_raise_timeouts(client, pending_.min_timeouts); });
  }
  const json members = launch_.fetch_members(client);
  const FileDescriptor lock = directory_.acquire_lock();
  if (std::filesystem::exists(directory_.get_path() /
                              kClientConfigFileName)) {  // Not after `down`.
    update_client_config(directory_, state_, members);
  }
}

void wait_for_cluster_start(const ClusterDirectory& directory, const HostState& state,
                            StartWatcher& watcher, const Launch& launch) {
  if (const FileDescriptor lock = directory.acquire_lock(); directory.has_pending_start()) {
    start_background_processes(directory, state);
  }
  launch.wait_until("the cluster has started", [&] {
    watcher.update_report();
    watcher.confirm_local_exits();
    return watcher.get_report().is_started && !directory.has_pending_start();
  });
}

void run_starter(const ClusterDirectory& directory) {
  std::signal(SIGHUP, SIG_IGN);
  start_logging({});
  // The process that starts this one holds the lock until it has written the pid file.
  std::ignore = directory.acquire_lock();
  while (needs_starter(directory)) {
    try {
      HostState state = directory.load_host_state();
      Launch launch(directory, state, UINT32_MAX);
      launch.commit();
      std::signal(SIGTERM, SIG_DFL);  // There is nothing to undo.
      if (!directory.has_pending_start()) {
        launch.wait_until("the etcd member has started",
                          [&] { return advance_etcd_start(directory, state, launch); });
        continue;
      }
      HostStarter starter(directory, state, launch);
      launch.wait_until("the cards have joined", [&] { return starter.advance_start(); });
      spdlog::info("the cards have joined the cluster of start_generation={}",
                   starter.get_watcher().get_report().start_generation);
      starter.finish_start();
    } catch (const std::exception& error) {
      spdlog::error("cannot start the cards: {}", error.what());
      std::this_thread::sleep_for(std::chrono::seconds(1));
    }
  }
  const FileDescriptor lock = directory.acquire_lock();
  const std::filesystem::path pid_path = directory.get_pid_path(kStarterProcessName);
  if (read_pid_file(pid_path).pid == ::getpid()) std::filesystem::remove(pid_path);
}

}  // namespace flowring
