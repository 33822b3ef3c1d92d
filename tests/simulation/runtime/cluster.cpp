#include "simulation/runtime/cluster.h"

#include <fmt/format.h>

#include <bit>

namespace flowring::simulation {

Settings make_short_settings() {
  Settings settings;
  settings.max_hold = 300ms;
  settings.max_stall = 75ms;
  settings.heartbeat_interval = 50ms;
  settings.heartbeat_timeout = 200ms;
  settings.rejoin_delay = 40ms;
  settings.dead_member_retention = 1s;
  settings.timeouts.tcp_half_open_ms = 450;
  settings.timeouts.tcp_established_ms = 1200;
  settings.timeouts.tcp_half_closed_ms = 600;
  settings.timeouts.tcp_closed_ms = 350;
  settings.timeouts.udp_unreplied_ms = 400;
  settings.timeouts.udp_replied_ms = 500;
  return settings;
}

std::string make_policy_text(std::uint16_t denied_port) {
  // With 12 rules that have no verdict, a change gets a retention filter. With 64, and a rule ahead
  // of the established one, records are evaluated before the activation.
  const bool is_large = denied_port != 0 && denied_port % 2 == 0;
  const std::vector<std::string_view> padding(is_large ? 64 : denied_port % 2 * 12, "counter\n");
  return fmt::format(R"(table inet filter {{
  chain forward {{
    type filter hook forward priority 0; policy drop;
    {2}
    ct state established,related accept
    tcp dport {0} drop
    udp dport {0} drop
    ct state new accept
{1}  }}
}}
)",
                     denied_port, fmt::join(padding, ""), is_large ? "tcp sport 1 drop" : "");
}

Cluster::Cluster(Environment& environment, const ClusterConfig& config)
    : environment(environment),
      config(config),
      hash_key(std::bit_cast<HashKey>(
          std::array{environment.random.draw_bits(), environment.random.draw_bits()})) {
  for (const auto& [role, count] : {std::pair(MemberRole::kController, config.controller_count),
                                    {MemberRole::kInterfaceCard, config.interface_card_count},
                                    {MemberRole::kServiceCard, config.service_card_count}}) {
    for (std::uint32_t index = 0; index < count; ++index) {
      add_member(role);
    }
  }
}

NodeAddress Cluster::make_address(std::uint32_t port) const {
  const bool is_witness =
      config.has_witness_host && port == kFirstControllerId + config.controller_count - 1;
  return {is_witness ? "witness" : fmt::format("host{}", port % config.host_count), "192.0.2.1",
          static_cast<std::uint16_t>(port)};
}

std::string Cluster::get_configured_domain(std::uint32_t port) const {
  return config.failure_domain_count == 0 || make_address(port).host == "witness"
             ? ""
             : fmt::format("domain{}", port % config.host_count % config.failure_domain_count);
}

std::optional<EmbeddedCardConfig> Cluster::make_embedded_config(const Process& client) const {
  if ((config.embedded_client_mask >> (client.address.port - kFirstClientPort) % 32 & 1U) == 0) {
    return std::nullopt;
  }
  MemberConfig member;
  member.node_id = client.node_id;
  member.address = client.address;
  return EmbeddedCardConfig{member, hash_key};
}

MemberConfig Cluster::make_member_config(CardId card_id) const {
  MemberConfig member;
  member.card_id = member.pid = card_id;
  if (card_id >= kFirstInterfaceCardId) {
    member.role =
        card_id >= kFirstControllerId ? MemberRole::kController : MemberRole::kInterfaceCard;
  }
  member.address = make_address(card_id);
  member.failure_domain = get_configured_domain(card_id);
  member.record_limit = config.record_limits[card_id % config.record_limits.size()];
  member.host_memory_bytes = config.host_memory_bytes;
  for (std::uint32_t index = 0; index < config.controller_count; ++index) {
    member.controller_addresses.push_back(make_address(kFirstControllerId + index));
  }
  return member;
}

std::unique_ptr<MemberProcess> Cluster::make_process(const MemberConfig& member) {
  if (member.role == MemberRole::kServiceCard) {
    auto process =
        std::make_unique<ServiceProcess>(network, member, hash_key, config.cpu_costs.record_scale);
    service_processes_.push_back(process.get());
    return process;
  }
  if (member.role == MemberRole::kInterfaceCard) {
    return std::make_unique<InterfaceProcess>(network, member, hash_key);
  }
  ControllerConfig controller;
  controller.member = member;
  if (latest_members_.contains(member.card_id)) {
    controller.has_cluster_started =
        static_cast<ControllerProcess&>(get_member(member.card_id)).has_cluster_started();
  }
  controller.initial_service_card_count = config.service_card_count;
  controller.partition_count = config.partition_count;
  controller.initial_policy_text = make_policy_text(0);
  controller.initial_settings = config.settings;
  controller.snapshot_interval = config.snapshot_interval;
  controller.read_process_state = [this, host = member.address.host](const Member& card) {
    const Process& process = network.get_process(card.node_id);
    if (card.address.host != host || !(process.is_running() || process.is_runnable())) {
      return ProcessState::kUnknown;
    }
    return process.is_runnable() ? ProcessState::kRunnable : ProcessState::kSleeping;
  };
  return std::make_unique<ControllerProcess>(network, controller, store);
}

MemberProcess& Cluster::start_member(CardId card_id) {
  MemberProcess& process = *processes_.emplace_back(make_process(make_member_config(card_id)));
  latest_members_[card_id] = &process;
  process.cpu_costs = config.cpu_costs;
  environment.write_trace("{} starts on {}", process.name, process.address.host);
  return process;
}

void Cluster::restart_member(MemberProcess& card, Duration downtime) {
  const CardId card_id = card.get_config().card_id;
  const auto replace_process = [this, &card, card_id, downtime](const AdminResult& result) {
    if (result.outcome == AdminResult::Outcome::kSuccess && card.is_alive() &&
        stopping_nodes_.insert(card.node_id).second) {
      ++pending_command_count_;
      card.stop_process([this, card_id, downtime] {
        environment.schedule_event(downtime, [this, card_id] {
          --pending_command_count_;
          start_member(card_id);
        });
      });
    }
  };
  submit_command(RemoveCardsCommand{{card_id}, "", RemoveCardsCommand::Mode::kRestart},
                 replace_process);
}

MemberProcess& Cluster::add_member(MemberRole role) {
  CardId card_id = std::array{kFirstServiceCardId, kFirstInterfaceCardId,
                              kFirstControllerId}[static_cast<std::size_t>(role)];
  while (latest_members_.contains(card_id)) {
    ++card_id;
  }
  return start_member(card_id);
}

std::vector<MemberProcess*> Cluster::list_live_members(std::optional<MemberRole> role) const {
  std::vector<MemberProcess*> members;
  for (const auto& [card_id, member] : latest_members_) {
    if (member->is_alive() && (!role || member->get_config().role == role)) {
      members.push_back(member);
    }
  }
  return members;
}

void Cluster::submit_command(const AdminCommand& command, const ResultHandler& handle_result) {
  if (const auto* removal = std::get_if<RemoveCardsCommand>(&command)) {
    removed_card_ids_.insert(removal->card_ids.begin(), removal->card_ids.end());
    environment.write_trace("removing cards {} with mode={}", fmt::join(removal->card_ids, ", "),
                            static_cast<int>(removal->mode));
  }
  environment.write_trace("command {} starts", command.index());
  ++pending_command_count_;
  poll_command(command, handle_result, nullptr, 0);
}

void Cluster::poll_command(const AdminCommand& command, const ResultHandler& handle_result,
                           ControllerProcess* controller, AdminCommandId id) {
  const AdminResult* result = controller != nullptr ? controller->find_result(id) : nullptr;
  if (result != nullptr && result->outcome != AdminResult::Outcome::kNotLeader) {
    environment.write_trace("command {} ends {}", command.index(), result->error_message);
    --pending_command_count_;
    if (handle_result) {
      handle_result(*result);
    }
    return;
  }
  const NodeId leader = get_state().get_leader();
  if (leader != kNoNode &&
      (controller == nullptr || result != nullptr || !controller->is_alive())) {
    controller = &static_cast<ControllerProcess&>(get_member(get_process(leader).address.port));
    id = controller->submit_command(command);
  }
  environment.schedule_event(5ms,
                             [=, this] { poll_command(command, handle_result, controller, id); });
}

AdminResult Cluster::run_command(const AdminCommand& command) {
  std::optional<AdminResult> result;
  submit_command(command, [&](const AdminResult& value) { result = value; });
  if (!environment.run_until([&] { return result.has_value(); }, 60s)) {
    throw Violation("AdminCommand alternative {} did not end within 60 s", command.index());
  }
  if (result->outcome != AdminResult::Outcome::kSuccess) {
    throw Violation("the command was refused: {}", result->error_message);
  }
  return *result;
}

void Cluster::check_removals() const {
  for (const auto& process : processes_) {
    const std::string reason = process->get_removal_reason();
    if (!reason.empty() && !removed_card_ids_.contains(process->get_config().card_id)) {
      throw Violation("{} was told to exit: {}", process->name, reason);
    }
  }
}

}  // namespace flowring::simulation
