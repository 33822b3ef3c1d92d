#include "cli/launcher/host_rejoin.h"

#include <algorithm>

#include "admin/http_error.h"
#include "admin/status_json.h"

namespace flowring {
namespace {

using nlohmann::json;

/// Returns, by id, the members of this host that have no daemon in the directory and certainly do
/// not run: their port is free, or belongs to another process of the directory.
std::map<CardId, json> list_stopped_members(const ClusterDirectory& directory,
                                            const HostState& state, const json& members) {
  const std::vector<DaemonConfig> daemons = directory.load_daemon_configs();
  std::map<CardId, json> stopped_members;
  for (const json& member : members) stopped_members[member.at("id")] = member;
  std::erase_if(stopped_members, [&](const std::pair<const CardId, json>& item) {
    const auto address = item.second.get<NodeAddress>();
    return address.host != state.address.host || address.ip_address != state.address.ip_address ||
           std::ranges::count(daemons, item.first, &DaemonConfig::id) != 0 ||
           (std::ranges::count(daemons, address, &DaemonConfig::address) == 0 &&
            !is_relay_port(state, address.port) && !is_udp_port_free(address));
  });
  return stopped_members;
}

/// For the log of a release that did not record this id. Controllers have consecutive ids. Returns
/// 0 without a controller.
CardId find_first_controller_id(const HostState& state, const json& members) {
  CardId lowest_id = 0;
  for (const json& member : members) {
    if (member.at("role").get<std::string>() != to_string(MemberRole::kController)) continue;
    const CardId id = member.at("id");
    for (std::size_t index = 0; index < state.controllers.size(); ++index) {
      if (member.at("ip_address") == state.controllers[index].ip_address &&
          member.at("port") == state.controllers[index].port) {
        return id - index;
      }
    }
    if (lowest_id == 0 || id < lowest_id) lowest_id = id;
  }
  return lowest_id;
}

}  // namespace

CardId allocate_card_ids(AdminClient& client, std::uint32_t count) {
  try {
    return client.call_any_controller("/v1/cards/allocate", json{{"count", count}}.dump())
        .at("first_id");
  } catch (const HttpError& error) {
    if (error.get_status() != kHttpTimeout) throw;
    throw HttpError(kHttpUnavailable, "no controller has allocated card ids yet");
  }
}

bool restore_controller_ids(const ClusterDirectory& directory, const HostState& state,
                            CardId first_controller_id, const json& members, Launch& launch) {
  if (first_controller_id == 0) first_controller_id = find_first_controller_id(state, members);
  std::vector<DaemonConfig> controllers;
  for (DaemonConfig& daemon : directory.load_daemon_configs()) {
    if (first_controller_id == 0 || daemon.role != MemberRole::kController) continue;
    const CardId id = first_controller_id + (std::ranges::find(state.controllers, daemon.address) -
                                             state.controllers.begin());
    if (id == daemon.id) continue;
    launch.remove_process(get_process_name(daemon));
    daemon.id = id;
    controllers.push_back(std::move(daemon));
  }
  for (const DaemonConfig& controller : controllers) launch.start_daemon(controller);
  return !controllers.empty();
}

void replace_stopped_cards(const ClusterDirectory& directory, const HostState& state,
                           CardCounts counts, double weight, bool is_running, const json& members,
                           Launch& launch) {
  const std::vector<DaemonConfig> daemons = directory.load_daemon_configs();
  std::vector<DaemonConfig> cards;
  for (const auto& [id, member] : list_stopped_members(directory, state, members)) {
    for (const MemberRole role : {MemberRole::kServiceCard, MemberRole::kInterfaceCard}) {
      std::uint32_t& count = role == MemberRole::kServiceCard ? counts.service : counts.interface;
      if (count == 0 || member.at("role").get<std::string>() != to_string(role) ||
          member.at("leaving").get<bool>()) {
        continue;
      }
      --count;
      DaemonConfig& card = cards.emplace_back(launch.make_config(role, id));
      card.address.port = member.at("port");
      if (is_relay_port(state, card.address.port) ||
          std::ranges::count(daemons, card.address, &DaemonConfig::address) != 0 ||
          (!is_running && state.address.port != 0 &&
           (card.address.port < state.address.port ||
            card.address.port > state.address.port + kMaxCardCount))) {
        card.address.port = 0;
      }
      card.weight = weight;
      card.record_limit = scale_record_limit(state.record_limit, weight);
      if (is_running) {  // It gets its predecessor's share of the ring, so it needs the same room.
        card.weight = member.value("weight", card.weight);
        card.record_limit = member.value("configured_record_limit", card.record_limit);
      }
    }
  }
  if (!cards.empty()) launch.start_cards(std::move(cards));
}

bool request_stale_member_removal(const ClusterDirectory& directory, const HostState& state,
                                  AdminClient& client) {
  std::vector<CardId> ids;
  for (const auto& [id, member] :
       list_stopped_members(directory, state, client.list_host_members(state.address.host))) {
    if (!member.at("leaving").get<bool>() || !member.at("dead").get<bool>()) ids.push_back(id);
  }
  if (ids.empty()) return true;
  try {
    client.call_any_controller("/v1/cards/force-remove", json{{"ids", ids}}.dump());
  } catch (const HttpError& error) {
    // The next member list shows whether the removal is committed.
    if (error.get_status() != kHttpTimeout && error.get_status() != kHttpConflict) throw;
  }
  return false;
}

}  // namespace flowring
