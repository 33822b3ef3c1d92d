#include "admin/capacity_routes.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "admin/http_error.h"
#include "admin/policy_routes.h"
#include "cluster/capacity.h"
#include "policy/ruleset.h"

namespace flowring {
namespace {

using nlohmann::json;

constexpr std::uint64_t kMaxAddedCardCount = 4096;
constexpr std::uint64_t kMaxByteCount = std::uint64_t{1} << 60U;

std::uint64_t parse_field(const json& body, const char* name, std::uint64_t min_value,
                          std::uint64_t max_value) {
  const json value = body.value(name, json());
  if (!value.is_number_unsigned() || value < min_value || value > max_value) {
    throw std::invalid_argument(fmt::format("{}={} must be an integer from {} to {}", name,
                                            value.dump(), min_value, max_value));
  }
  return value;
}

/// Returns nothing before the start, because the state is then that of an earlier one.
std::pair<std::vector<Member>, CapacitySetting> read_members(AdminBackend& backend) {
  std::pair<std::vector<Member>, CapacitySetting> result;
  backend.read_controller([&](const Controller& controller) {
    if (controller.get_start_status(Clock::now()).phase == StartPhase::kStarted) {
      result = {controller.get_state().get_members(), controller.get_state().get_capacity()};
    }
  });
  return result;
}

/// Omits the limits while this controller lacks the policy's sets.
FeatureMemory read_feature_memory(AdminBackend& backend) {
  VersionedPolicy latest_policy;
  std::uint64_t exporter_count = 0;
  std::uint64_t flow_log_buffer_kib = 0;
  backend.read_controller([&](const Controller& controller) {
    latest_policy = controller.get_state().get_latest_policy();
    exporter_count = controller.get_state().get_flow_exporters().size();
    flow_log_buffer_kib = controller.get_state().get_settings().flow_log_buffer_kib;
  });
  FeatureMemory features;
  if (const auto source =
          latest_policy.text ? find_policy_source(backend, latest_policy) : std::nullopt) {
    features =
        FeatureMemory::create_for_limits(policy::parse_ruleset(source->text, source->sets).limits);
  }
  features.exporter_count = exporter_count;
  features.flow_log_buffer_kib = flow_log_buffer_kib;
  return features;
}

json read_capacity(AdminBackend& backend) {
  const auto [members, setting] = read_members(backend);
  const CapacityStatus status = CapacityModel(members).get_status(setting);
  return {{"capacity", status.capacity},
          {"configured_capacity", status.configured_capacity},
          {"unit_record_limit", setting.unit_record_limit}};
}

/// Returns the memory that each host's cards hold or could still take.
std::map<std::string, std::uint64_t> collect_host_memory(const ClusterStatus& status) {
  std::map<std::string, std::uint64_t> private_bytes_by_host;
  for (const auto* cards : {&status.service_cards, &status.interface_cards}) {
    for (const MemberStatus& card : *cards) {
      private_bytes_by_host[card.member.address.host] += card.get_gauge("private_bytes");
    }
  }
  std::map<std::string, std::uint64_t> bytes_by_host;
  for (const MemberStatus& card : status.service_cards) {
    if (const std::uint64_t available_bytes = card.get_gauge("host_available_bytes")) {
      const std::string& host = card.member.address.host;
      const std::uint64_t limit_bytes = card.get_gauge("host_limit_bytes");
      bytes_by_host[host] = std::min(available_bytes + private_bytes_by_host[host],
                                     limit_bytes != 0 ? limit_bytes : UINT64_MAX);
    }
  }
  return bytes_by_host;
}

}  // namespace

json get_capacity(AdminBackend& backend, const HttpRequest& request) {
  run_read_barrier(backend, request);
  return read_capacity(backend);
}

json set_capacity(AdminBackend& backend, const HttpRequest& request) {
  SetCapacityCommand command{parse_field(parse_body(request), "capacity", 1, kMaxCapacity)};
  command.memory_bytes_by_host =
      collect_host_memory(run_admin_command(backend, request, GetStatusCommand{}).status);
  command.features = read_feature_memory(backend);
  run_admin_command(backend, request, std::move(command));
  return read_capacity(backend);
}

json check_card_addition(AdminBackend& backend, const HttpRequest& request) {
  const json body = parse_body(request);
  Member card;
  card.address.host = body.at("host");
  card.failure_domain = body.value("failure_domain", "");
  card.weight = body.at("weight");
  check_weight(card.weight);
  card.record_limit = parse_field(body, "record_limit", 1, 1000 * kMaxCapacity);
  card.host_memory_bytes = parse_field(body, "memory_bytes", 0, kMaxByteCount);
  const std::uint64_t card_count = parse_field(body, "service_card_count", 0, kMaxAddedCardCount);

  std::vector<Member> members = read_members(backend).first;
  const FeatureMemory features = read_feature_memory(backend);
  const std::uint64_t old_capacity = CapacityModel(members, features).compute_planned_capacity();
  for (const Member& member : members) {
    if (member.address.host == card.address.host && card.failure_domain.empty()) {
      card.failure_domain = member.failure_domain;
    }
  }
  for (card.card_id = kFirstEmbeddedCardId - card_count; card.card_id < kFirstEmbeddedCardId;
       ++card.card_id) {
    members.push_back(card);
  }
  const CapacityModel model(members, features);
  const std::uint64_t capacity = model.compute_planned_capacity();
  const HostMemoryDemand demand = model.find_limiting_host();
  if (capacity < old_capacity && demand.host == card.address.host) {
    throw HttpError(
        kHttpConflict,
        fmt::format("too little memory: the new cards would lower the capacity from {} to {}, "
                    "because {}",
                    old_capacity, capacity, describe_memory_shortage(demand)));
  }
  // The launcher adds these to its own check of the host.
  return {{"capacity", capacity},
          {"feature_bytes_per_card", features.compute_card_bytes(card.record_limit)}};
}

}  // namespace flowring
