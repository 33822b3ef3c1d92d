#include "cli/launcher/host_drain.h"

#include <fmt/core.h>

#include <utility>

#include "admin/http_error.h"

namespace flowring {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

/// `down` must also stop a cluster whose controllers are paused.
constexpr auto kContactTimeout = 1s;
/// The drain is abandoned if the log gets no entry for this long.
constexpr auto kProgressTimeout = 5s;
constexpr auto kDrainTimeout = 600s;

/// Returns this host's reachable service cards, or none if no other host has one.
std::vector<CardId> list_drainable_ids(const ClusterDirectory& directory) {
  json members;
  std::string host;
  try {
    members = directory.connect().call_any_controller("/v1/members", {}, kContactTimeout);
    host = directory.load_host_state().address.host;
  } catch (const std::runtime_error&) {
    return {};  // The cluster or its controllers have stopped.
  }
  std::vector<CardId> ids;
  bool has_remote_card = false;
  for (const json& member : members) {
    if (member.at("role").get<std::string>() != to_string(MemberRole::kServiceCard) ||
        !member.at("reachable").get<bool>()) {
      continue;
    }
    if (member.at("host") == host) {
      ids.push_back(member.at("id"));
    } else {
      has_remote_card = true;
    }
  }
  return has_remote_card ? ids : std::vector<CardId>();
}

void drain_cards(AdminClient client, const std::vector<CardId>& ids) {
  const TimePoint deadline = Clock::now() + kDrainTimeout;
  for (json previous_version;;) {
    try {
      client.call_any_controller("/v1/cards/prepare-restart", json{{"ids", ids}}.dump(),
                                 kProgressTimeout);
      return;
    } catch (const HttpError& error) {
      // The leader may have stopped with another host.
      if (error.get_status() != kHttpTimeout && error.get_status() != kHttpUnavailable) throw;
      const json version = client.get("/v1/status").at("ring_version");
      if (std::exchange(previous_version, version) == version || Clock::now() >= deadline) throw;
    }
  }
}

}  // namespace

void drain_host(const ClusterDirectory& directory) {
  const std::vector<CardId> ids = list_drainable_ids(directory);
  if (ids.empty()) return;
  fmt::print(stderr, "moving the records of {} service cards to other hosts\n", ids.size());
  try {
    drain_cards(directory.connect(), ids);
  } catch (const HttpError& error) {
    fmt::print(stderr, "warning: the service cards stop without a complete drain: {}\n",
               error.what());
  }
}

}  // namespace flowring
