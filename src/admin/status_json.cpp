#include "admin/status_json.h"

#include <nlohmann/json.hpp>

#include "admin/monitoring/exporter_status.h"

namespace flowring {
namespace {

using nlohmann::json;

json format_verdict_counts(const CardStatistics& statistics) {
  json counts = json::object();
  for (const auto& [verdict, count] : statistics.verdict_counts) {
    counts[std::string(to_string(get_action(verdict)))]
          [std::string(to_string(get_reason(verdict)))] = count;
  }
  return counts;
}

json format_connection_load(const PartitionLoad& load) {
  return {{"connection", load.connection},
          {"partition", load.partition},
          {"packets_per_second", load.packets_per_second}};
}

}  // namespace

void to_json(json& output, const NodeAddress& address) {
  output = {{"host", address.host}, {"ip_address", address.ip_address}, {"port", address.port}};
}

void from_json(const json& input, NodeAddress& address) {
  address = {input.at("host"), input.at("ip_address"), input.at("port")};
}

void to_json(json& output, const ProtocolRange& range) {
  output = {{"min_protocol_version", range.min}, {"max_protocol_version", range.max}};
}

void to_json(json& output, const ClientIdentity& client) {
  output = client.protocols;
  output.update({{"program", client.program.to_string()},
                 {"host", client.host.to_string()},
                 {"pid", client.pid}});
}

void to_json(json& output, const Member& member) {
  output = member.address;
  output.update({{"id", member.card_id},
                 {"pid", member.pid},
                 {"failure_domain", member.get_failure_domain()},
                 {"role", to_string(member.role)},
                 {"reachable", member.is_reachable()},
                 {"dead", member.state == MemberState::kDead},
                 {"leaving", member.is_leaving},
                 {"draining", member.state == MemberState::kDraining},
                 {"drained_by_operator", member.is_drained_by_operator},
                 {"replaces_lost_card", member.replaces_lost_card}});
  output.update(member.protocols);
  if (member.role == MemberRole::kServiceCard) {
    output.update({{"weight", member.weight},
                   {"record_limit", member.record_limit},
                   {"configured_record_limit", member.get_configured_record_limit()}});
  }
}

void to_json(json& output, const MemberStatus& status) {
  const CardStatistics& statistics = status.statistics;
  output = status.member;
  output.update({{"state", status.state},
                 {"failure_reason", status.failure_reason},
                 {"slowness_reason", status.slowness_reason},
                 {"ring_version", status.ring_version},
                 {"fresh", status.is_fresh},
                 {"busy_seconds", statistics.busy_seconds},
                 {"cpu_seconds", statistics.cpu_seconds},
                 {"resident_bytes", statistics.resident_bytes},
                 {"counters", statistics.counters},
                 {"gauges", statistics.gauges}});
  if (status.member.role == MemberRole::kController) {
    output["leader"] = status.is_leader;
    return;
  }
  output["packet_count"] = statistics.packet_count;
  output["verdict_counts"] = format_verdict_counts(statistics);
  if (status.member.role == MemberRole::kServiceCard) {
    output.update({{"owned_record_count", statistics.owned_record_count},
                   {"replica_record_count", statistics.replica_record_count},
                   {"copied_record_count", statistics.copied_record_count},
                   {"request_cycle_count", statistics.request_cycle_count},
                   {"hottest_connections", json::array()}});
    for (const PartitionLoad& load : statistics.hottest_partitions) {
      output["hottest_connections"].push_back(format_connection_load(load));
    }
  }
}

void to_json(json& output, const ClusterEvent& event) {
  constexpr std::array kKindNames = {"change", "rebalance", "failure", "loss"};
  output = {{"kind", kKindNames.at(static_cast<std::size_t>(event.kind))},
            {"unix_time_ms", event.unix_time_ms},
            {"end_unix_time_ms", event.end_unix_time_ms ? json(*event.end_unix_time_ms) : json()},
            {"ring_version", event.ring_version},
            {"message", event.message},
            {"outcome", event.outcome},
            {"lost_partition_count", event.lost_partition_count}};
}

void to_json(json& output, const AddressRate& rate) {
  output = {{"address", rate.address}, {"packets_per_second", rate.packets_per_second}};
}

void to_json(json& output, const HealthProblem& problem) {
  output = {{"severity", to_string(problem.severity)},
            {"kind", problem.kind},
            {"message", problem.message},
            {"labels", problem.labels}};
}

void to_json(json& output, const Health& health) {
  output = {{"state", to_string(health.state)},
            {"problems", health.problems},
            {"refused_sources", health.refused_sources},
            {"refused_destinations", health.refused_destinations},
            {"limited_subscriber_count", health.limited_subscriber_count},
            {"limited_subscribers", health.limited_subscribers}};
}

void to_json(json& output, const ClusterStatus& status) {
  output = {{"ring_version", status.ring_version},
            {"policy_version", status.policy_version},
            {"protocol_version", status.protocol_version},
            {"rebalancing", status.is_rebalancing},
            {"store_available", status.is_store_available},
            {"store_problem", status.store_problem},
            {"connection_count", status.connection_count},
            {"capacity", status.capacity.capacity},
            {"configured_capacity", status.capacity.configured_capacity},
            {"uncounted_partition_count", status.uncounted_partition_count},
            {"degraded_partition_count", status.degraded_partition_count},
            {"lost_partition_count", status.lost_partition_count},
            {"moving_partition_count", status.moving_partition_count},
            {"rebalance_partition_count", status.rebalance_partition_count},
            {"same_host_partition_count", status.same_host_partition_count},
            {"same_domain_partition_count", status.same_domain_partition_count},
            {"unix_time_ms", status.unix_time_ms},
            {"events", status.events},
            {"exporters", summarize_exporters(status)},
            {"service_cards", status.service_cards},
            {"interface_cards", status.interface_cards},
            {"embedded_cards", status.embedded_cards},
            {"controllers", status.controllers},
            {"unplaceable_connections", json::array()}};
  for (const HotConnection& hot : status.unplaceable_connections) {
    output["unplaceable_connections"]
        .emplace_back(format_connection_load(hot.load))
        .update({{"card_id", hot.card_id}, {"packet_fraction", hot.packet_fraction}});
  }
}

void to_json(json& output, const RebalanceSummary& summary) {
  output = {{"moved_record_fraction", summary.moved_record_fraction},
            {"copied_record_count", summary.copied_record_count},
            {"duration_s", to_seconds(summary.duration)}};
}

}  // namespace flowring
