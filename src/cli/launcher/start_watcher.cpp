#include "cli/launcher/start_watcher.h"

#include <algorithm>
#include <csignal>
#include <cstdio>

#include "admin/http_error.h"
#include "admin/status_json.h"
#include "cli/launcher/network.h"
#include "cli/launcher/relays.h"

namespace flowring {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

/// A shorter wait is part of every start.
constexpr Duration kMinPrintedWait = 1s;

/// Uses only this machine's kernel and directory, so no firewall or link can imitate an exit.
bool has_exited(const HostState& state, const json& member) {
  const auto address = member.get<NodeAddress>();
  if (address.host == state.stopped_host) return true;
  if (address.ip_address != state.address.ip_address &&
      !(is_loopback_address(address.ip_address) && is_loopback_address(state.address.ip_address))) {
    return false;
  }
  return (::kill(member.at("pid"), 0) != 0 && errno == ESRCH) || is_udp_port_free(address) ||
         (address.ip_address == state.address.ip_address && is_relay_port(state, address.port)) ||
         std::ranges::count(state.controllers, address) != 0;
}

bool runs_card(const ClusterDirectory& directory) {
  return std::ranges::any_of(directory.load_daemon_configs(), [&](const DaemonConfig& daemon) {
    return daemon.role != MemberRole::kController &&
           directory.is_process_running(get_process_name(daemon));
  });
}

}  // namespace

StartWatcher::StartWatcher(const ClusterDirectory& directory, const HostState& state)
    : directory_(directory), state_(state) {}

StartReport StartWatcher::query_controller(const NodeAddress& controller) const {
  const json reply = AdminClient({controller}, directory_.get_key_path())
                         .call_any_controller("/v1/leader", {}, 1s);
  return {.controller = controller,
          .cluster_id = reply.at("cluster_id"),
          .start_generation = reply.at("start_generation"),
          .expected_generation = reply.at("expected_generation"),
          .first_controller_id = reply.at("first_controller_id"),
          .is_started = reply.at("start_phase") == "started",
          .is_stop_proven = reply.at("stop_proven"),
          .wait_reason = reply.at("wait_reason")};
}

// The first controller decides a start, but any of its cluster may know that the cluster runs.
StartReport StartWatcher::query_controllers() const {
  std::vector<NodeAddress> controllers = state_.controllers;
  if (report_.is_started) controllers.insert(controllers.begin(), report_.controller);
  std::optional<StartReport> first_report;
  for (const NodeAddress& controller : controllers) {
    try {
      StartReport report = query_controller(controller);
      if (!first_report) first_report = report;
      if (report.admits_cards() &&
          (first_report->cluster_id.empty() || first_report->cluster_id == report.cluster_id)) {
        return report;
      }
    } catch (const HttpError& error) {
      if (error.get_status() != kHttpUnavailable ||
          (!first_report && &controller == &controllers.back())) {
        throw;
      }
    }
  }
  return first_report.value();
}

void StartWatcher::update_report() {
  const StartReport previous = std::exchange(report_, query_controllers());
  if (report_.wait_reason != previous.wait_reason) reason_time_ = Clock::now();
  if (get_wait_duration() >= kMinPrintedWait && printed_reason_ != report_.wait_reason) {
    printed_reason_ = report_.wait_reason;
    // fmt::print() would throw once the terminal is gone.
    std::fprintf(stderr, "waiting: %s\n", printed_reason_.c_str());
  }
}

Duration StartWatcher::get_wait_duration() const {
  return report_.wait_reason.empty() ? Duration{} : Clock::now() - reason_time_;
}

void StartWatcher::confirm_local_exits() const {
  if (report_.admits_cards() || report_.cluster_id.empty()) return;
  AdminClient client = connect();
  json statement = {{"members", json::array()}};
  for (const json& member : client.call_any_controller("/v1/members")) {
    if (has_exited(state_, member)) {
      statement["members"].push_back({{"id", member.at("id")}, {"pid", member.at("pid")}});
    }
  }
  // A running card may belong to the cluster, although that controller's log does not list it.
  if (!runs_card(directory_)) statement["ip_address"] = state_.address.ip_address;
  client.call_any_controller("/v1/cards/confirm-exits", statement.dump());
}

}  // namespace flowring
