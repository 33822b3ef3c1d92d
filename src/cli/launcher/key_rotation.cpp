#include "cli/launcher/key_rotation.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "admin/http_error.h"
#include "cli/launcher/etcd.h"
#include "cli/launcher/key_sync.h"

namespace flowring {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
/// Relays and clients report no ring, but they read the same files as the members that do.
constexpr Duration kStepDelay = 4 * kKeyRefreshInterval;
/// A member that is unreachable for less time may only be slow, or about to restart.
constexpr Duration kDownTimeout = 10s;
constexpr Duration kWaitReportDelay = 8s;

std::string format_host(const json& member) {
  return fmt::format("{} ({})", member.at("host").get<std::string>(),
                     member.at("ip_address").get<std::string>());
}

class Rotation {
 public:
  Rotation(const ClusterDirectory& directory, Duration timeout)
      : directory_(directory), timeout_(timeout), client_(directory.connect()) {}

  /// Returns the newest ring, once every running process has it.
  KeyRing wait_for_step() {
    const TimePoint start_time = Clock::now();
    std::string reported_reason;
    for (TimePoint blocked_time = start_time;; std::this_thread::sleep_for(kPollInterval)) {
      const KeyRing previous_ring = ring_;
      const std::string reason = find_wait_reason();
      const TimePoint now = Clock::now();
      if (!reason.empty() || ring_ != previous_ring) blocked_time = now;
      // A host without members reports no ring, and must ask for the new key before its use.
      const bool is_distributing = ring_.accepted && ring_.find_previous_key() == nullptr;
      const Duration delay = kStepDelay + (is_distributing ? kIdleSyncInterval : Duration{});
      if (now - blocked_time >= delay) return ring_;
      if (reason.empty()) continue;
      if (now - start_time >= timeout_) {
        throw std::runtime_error(fmt::format(
            "the rotation is unfinished after --timeout={:.0f}: {}. The cluster keeps working, and "
            "`flowring key rotate` continues",
            to_seconds(timeout_), reason));
      }
      if (now - start_time >= kWaitReportDelay &&
          std::exchange(reported_reason, reason) != reason) {
        fmt::print(stderr, "waiting: {}\n", reason);
      }
    }
  }

  std::vector<std::string> list_down_hosts() const {
    std::vector<std::string> hosts;
    for (const auto& [host, ip_address] : down_hosts_) hosts.push_back(host);
    return hosts;
  }

 private:
  /// Returns "" if the step is complete.
  std::string find_wait_reason() {
    try {
      const KeySyncResult result = synchronize_host_keys(directory_, client_);
      ring_ = result.ring;
      const std::string reason = check_members(client_.get("/v1/status"));
      return reason.empty() ? check_controllers(result.reports) : reason;
    } catch (const HttpError& error) {
      if (error.get_status() == kHttpUnauthorized) throw;
      return error.what();
    }
  }

  bool is_host_down(const std::string& ip_address) const {
    return std::ranges::any_of(down_hosts_,
                               [&](const auto& item) { return item.second == ip_address; });
  }

  std::string check_controllers(const std::vector<ControllerKeyReport>& reports) const {
    std::multiset<std::string> silent_addresses;
    for (const NodeAddress& address : client_.get_controllers()) {
      if (!is_host_down(address.ip_address)) silent_addresses.insert(address.ip_address);
    }
    for (const ControllerKeyReport& report : reports) silent_addresses.extract(report.ip_address);
    if (!silent_addresses.empty()) {
      return fmt::format("the controller at {} does not answer", *silent_addresses.begin());
    }
    for (const ControllerKeyReport& report : reports) {
      if (!report.problem.empty()) return report.ip_address + ": " + report.problem;
      if (report.ring != ring_ || !report.is_etcd_current) {
        return fmt::format(
            "etcd at {} has yet to restart. That needs healthy other members, and on that host a "
            "supervisor or `flowring key follow`",
            report.ip_address);
      }
    }
    if (directory_.has_host_state()) {
      const HostState state = directory_.load_host_state();
      for (const EtcdMember& member : state.etcd_members) {
        const bool is_down = is_host_down(member.ip_address);
        if (state.uses_etcd && is_etcd_healthy(directory_, member) == is_down) {
          return fmt::format("etcd at {} {}",
                             format_endpoint(member.ip_address, member.client_port),
                             is_down ? "runs without its controller" : "is not healthy");
        }
      }
    }
    return {};
  }

  std::string check_members(const json& status) {
    std::set<std::string> current_hosts;
    std::set<std::string> outdated_hosts;
    std::set<std::string> unconfirmed_hosts;
    std::set<CardId> ids_with_outdated_peers;
    down_hosts_.clear();
    for (const std::string list :
         {"service_cards", "interface_cards", "embedded_cards", "controllers"}) {
      for (const json& member : status.at(list)) {
        const CardId id = member.at("id");
        const json& gauges = member.at("gauges");
        // A silent embedded card may have died with its host. Otherwise it reads the key file
        // later.
        if (member.at("reachable").get<bool>() && member.at("state") != "silent") {
          unreachable_times_.erase(id);
          const bool is_current =
              gauges.value("key_fingerprint", 0U) == ring_.compute_fingerprint();
          (is_current ? current_hosts : outdated_hosts).insert(format_host(member));
          if (gauges.contains("has_peer_with_previous_key")) ids_with_outdated_peers.insert(id);
        } else if (list != "embedded_cards") {
          const TimePoint time = unreachable_times_.try_emplace(id, Clock::now()).first->second;
          if (Clock::now() - time < kDownTimeout) {
            unconfirmed_hosts.insert(format_host(member));
          } else {
            down_hosts_[format_host(member)] = member.at("ip_address");
          }
        }
      }
    }
    for (const std::string& host : current_hosts) down_hosts_.erase(host);
    if (!outdated_hosts.empty()) {
      return fmt::format(
          "an older key file is in use on {}. Without a supervisor, run `flowring key follow` "
          "there, or copy {} to it",
          fmt::join(outdated_hosts, ", "), directory_.get_key_path().string());
    }
    if (!unconfirmed_hosts.empty()) {
      return fmt::format("a member on {} is unreachable", fmt::join(unconfirmed_hosts, ", "));
    }
    if (!ids_with_outdated_peers.empty()) {
      return fmt::format(
          "a client still uses the previous key, and the logs of cards {} have its address. Copy "
          "{} "
          "to it",
          fmt::join(ids_with_outdated_peers, ", "), directory_.get_key_path().string());
    }
    return {};
  }

  const ClusterDirectory& directory_;
  const Duration timeout_;
  AdminClient client_;
  KeyRing ring_;
  /// When each member was first seen unreachable.
  std::map<CardId, TimePoint> unreachable_times_;
  /// IP addresses by the result of format_host().
  std::map<std::string, std::string> down_hosts_;
};

const char* describe_step(const KeyRing& ring) {
  if (!ring.accepted) return "retiring the key before";
  return ring.find_previous_key() == nullptr ? "distributing key" : "switching to key";
}

}  // namespace

RotationResult rotate_cluster_key(const ClusterDirectory& directory,
                                  const RotationOptions& options) {
  if (directory.has_host_state()) directory.check_owner();
  Rotation rotation(directory, std::chrono::seconds(options.timeout_s));
  KeyRing ring = rotation.wait_for_step();
  // Without a flag, this follows the mode that a concurrent rotation sets.
  const auto select_mode = [&] {
    return options.encrypts_links.value_or(ring.get_newest_key().encrypts_links);
  };
  do {
    ring = update_key_file(directory.get_key_path(), advance_rotation(ring, select_mode()));
    fmt::print(stderr, "{} generation {}\n", describe_step(ring), ring.get_newest_key().generation);
    ring = rotation.wait_for_step();
  } while (ring.accepted || ring.current.encrypts_links != select_mode());
  return {ring.current, rotation.list_down_hosts()};
}

}  // namespace flowring
