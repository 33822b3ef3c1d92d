#include "cli/launcher/host_rejoin.h"

#include <fmt/core.h>

#include <algorithm>

#include "admin/http_error.h"
#include "admin/status_json.h"
#include "base/text_file.h"
#include "cli/launcher/etcd.h"

namespace flowring {
namespace {

using nlohmann::json;

bool is_relay_port(const HostState& state, std::uint32_t port) {
  return port >= state.relay_port && port < state.relay_port + count_local_relays(state);
}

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

/// Returns the id of the first controller in the running cluster. Controllers have consecutive ids.
std::optional<CardId> find_first_controller_id(const HostState& state,
                                               const nlohmann::json& members) {
  for (const nlohmann::json& member : members) {
    for (std::size_t index = 0; index < state.controllers.size(); ++index) {
      if (member.at("role").get<std::string>() == to_string(MemberRole::kController) &&
          member.at("ip_address") == state.controllers[index].ip_address &&
          member.at("port") == state.controllers[index].port) {
        return member.at("id").get<CardId>() - index;
      }
    }
  }
  return std::nullopt;
}

void replace_etcd_member(const ClusterDirectory& directory, const HostState& state,
                         std::size_t index, Launch& launch) {
  const std::string name = get_etcd_process_name(index);
  const auto is_healthy = [&](const EtcdMember& member) {
    return is_etcd_healthy(directory, member);
  };
  launch.remove_process(name);
  fmt::print(stderr, "{} cannot rejoin with its data (see {}): replacing that member\n", name,
             directory.get_log_path(name).string());
  launch.wait_until("the other etcd members have a quorum, and accept a new " + name, [&] {
    const auto peer = std::ranges::find_if(state.etcd_members, is_healthy);
    return peer != state.etcd_members.end() && reset_etcd_member(directory, state, index, *peer);
  });
  launch.restart_process(name);
  launch.wait_until(name + " has caught up", [&] { return is_healthy(state.etcd_members[index]); });
}

}  // namespace

CardId allocate_card_ids(AdminClient& client, std::uint32_t count, const Launch& launch) {
  json reply;
  launch.wait_until("a controller allocates card ids", [&] {
    try {
      reply = client.call_any_controller("/v1/cards/allocate", json{{"count", count}}.dump());
    } catch (const HttpError& error) {
      if (error.get_status() != kHttpTimeout) throw;
    }
    return !reply.is_null();
  });
  return reply.at("first_id");
}

bool is_cluster_running(AdminClient& client, const Launch& launch) {
  std::string phase;
  launch.wait_until("a controller knows whether the cluster is running", [&] {
    phase = client.call_any_controller("/v1/leader").at("start_phase");
    return phase != "listening";
  });
  return phase == "started";
}

void restore_controller_ids(const ClusterDirectory& directory, const HostState& state,
                            const json& members, Launch& launch) {
  const std::optional<CardId> first_id = find_first_controller_id(state, members);
  std::vector<DaemonConfig> controllers;
  for (DaemonConfig& daemon : directory.load_daemon_configs()) {
    if (!first_id || daemon.role != MemberRole::kController) continue;
    const CardId id = *first_id + (std::ranges::find(state.controllers, daemon.address) -
                                   state.controllers.begin());
    if (id == daemon.id) continue;
    launch.remove_process(get_process_name(daemon));
    daemon.id = id;
    controllers.push_back(std::move(daemon));
  }
  for (const DaemonConfig& controller : controllers) launch.start_daemon(controller);
}

void start_joining_cards(const ClusterDirectory& directory, const HostState& state,
                         CardCounts counts, double weight, AdminClient& client, Launch& launch) {
  if (is_cluster_running(client, launch)) {
    const std::vector<DaemonConfig> daemons = directory.load_daemon_configs();
    std::vector<DaemonConfig> cards;
    for (const auto& [id, member] :
         list_stopped_members(directory, state, launch.fetch_members(client))) {
      for (const MemberRole role : {MemberRole::kServiceCard, MemberRole::kInterfaceCard}) {
        std::uint32_t& count = role == MemberRole::kServiceCard ? counts.service : counts.interface;
        if (count != 0 && member.at("role").get<std::string>() == to_string(role) &&
            !member.at("leaving").get<bool>()) {
          DaemonConfig& card = cards.emplace_back(launch.make_config(role, id));
          card.address.port = member.at("port");
          if (is_relay_port(state, card.address.port) ||
              std::ranges::count(daemons, card.address, &DaemonConfig::address) != 0) {
            card.address.port = 0;
          }
          // It gets its predecessor's share of the ring, so it needs the same room.
          card.weight = member.value("weight", card.weight);
          card.record_limit = member.value("record_limit", card.record_limit);
          --count;
        }
      }
    }
    // They start first: an election may need them, and only a leader allocates ids.
    if (!cards.empty()) launch.start_cards(std::move(cards));
  } else {
    write_text_file(directory.get_provisional_marker_path(), "");
  }
  if (counts.get_total() != 0) {
    launch.start_cards(counts, allocate_card_ids(client, counts.get_total(), launch), weight);
  }
}

void confirm_local_exits(const ClusterDirectory& directory, const HostState& state,
                         AdminClient& client) {
  const std::vector<DaemonConfig> daemons = directory.load_daemon_configs();
  json members = json::array();
  for (const json& member : client.list_host_members(state.address.host)) {
    const auto address = member.get<NodeAddress>();
    // A daemon of the directory is that member, or proves its exit by asking to join.
    if (address.ip_address == state.address.ip_address &&
        std::ranges::count(daemons, address, &DaemonConfig::address) == 0 &&
        (is_relay_port(state, address.port) || is_udp_port_free(address))) {
      members.push_back({{"id", member.at("id")}, {"pid", member.at("pid")}});
    }
  }
  if (members.empty()) return;
  client.call_any_controller("/v1/cards/confirm-exits", json{{"members", members}}.dump());
}

void remove_stale_members(const ClusterDirectory& directory, const HostState& state,
                          AdminClient& client, const Launch& launch) {
  launch.wait_until("this host's stopped members are removed", [&] {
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
  });
}

void start_etcd_members(const ClusterDirectory& directory, const HostState& state, Launch& launch) {
  const std::vector<std::size_t> indexes = list_local_etcd_members(state);
  const std::vector<EtcdMember>& members = state.etcd_members;
  if (indexes.empty()) return;
  const auto is_healthy = [&](const EtcdMember& member) {
    return is_etcd_healthy(directory, member);
  };
  const auto is_started = [&](const EtcdMember& member) {
    return is_etcd_started(directory, member);
  };
  const bool has_quorum = std::ranges::any_of(members, is_healthy);
  for (const std::size_t index : indexes) launch.restart_process(get_etcd_process_name(index));
  try {
    for (const std::size_t index : indexes) {
      launch.wait_until(
          get_etcd_process_name(index) + (has_quorum ? " has caught up" : " has started"),
          [&] { return has_quorum ? is_healthy(members[index]) : is_started(members[index]); });
    }
  } catch (const ProcessExitError&) {
    std::vector<std::size_t> exited_indexes = indexes;
    std::erase_if(exited_indexes, [&](std::size_t index) {
      return directory.is_process_running(get_etcd_process_name(index));
    });
    // A peer rejects a member without data also while it has no quorum.
    const bool has_peer = indexes.size() > 1 || std::ranges::any_of(members, is_started);
    if (exited_indexes.size() != 1 || !has_peer) throw;
    replace_etcd_member(directory, state, exited_indexes.front(), launch);
  }
}

}  // namespace flowring
