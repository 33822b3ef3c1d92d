#include "admin/monitoring/dashboard_json.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "admin/bridge_registry.h"
#include "admin/status_json.h"

namespace flowring {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxRuleCount = 8;

json format_card(const MemberStatus& card) {
  const Member& member = card.member;
  const CardStatistics& statistics = card.statistics;
  json verdict_counts = json::object();
  if (member.role == MemberRole::kInterfaceCard) {
    for (const auto& [verdict, count] : statistics.verdict_counts) {
      verdict_counts[fmt::format("{} {}", to_string(get_action(verdict)),
                                 to_string(get_reason(verdict)))] = count;
    }
  }
  return {{"id", member.card_id},
          {"incarnation", std::to_string(member.node_id)},
          {"role", to_string(member.role)},
          {"host", member.address.host},
          {"failure_domain", member.get_failure_domain()},
          {"state", card.state},
          {"failure_reason", card.failure_reason},
          {"slowness_reason", card.slowness_reason},
          {"fresh", card.is_fresh},
          {"packet_count", statistics.packet_count},
          {"busy_seconds", statistics.busy_seconds},
          {"record_count", statistics.owned_record_count + statistics.replica_record_count},
          {"record_limit", member.record_limit},
          {"unconfirmed_count", card.get_gauge("unconfirmed_record_count")},
          {"unconfirmed_quota", card.get_gauge("unconfirmed_record_quota")},
          {"latency_buckets", statistics.latency.bucket_counts},
          {"verdict_counts", std::move(verdict_counts)}};
}

json format_most_hit_rules(const ClusterSample& sample) {
  std::vector<std::size_t> indexes(sample.rules->size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::stable_sort(indexes.begin(), indexes.end(), [&](std::size_t left, std::size_t right) {
    return sample.get_hit_count(left) > sample.get_hit_count(right);
  });
  indexes.resize(std::min(indexes.size(), kMaxRuleCount));
  json rules = json::array();
  for (const std::size_t index : indexes) {
    const RuleDescription& rule = (*sample.rules)[index];
    rules.push_back({{"file", rule.file},
                     {"line", rule.line},
                     {"text", rule.text},
                     {"hit_count", sample.get_hit_count(index)}});
  }
  return rules;
}

}  // namespace

std::string format_dashboard_json(const ClusterSample& sample) {
  const ClusterStatus& status = sample.status;
  json document = {{"time_s", to_seconds(status.poll_time.time_since_epoch())},
                   {"ring_version", status.ring_version},
                   {"policy_version", status.policy_version},
                   {"rebalancing", status.is_rebalancing},
                   {"store_available", status.is_store_available},
                   {"connection_count", status.connection_count},
                   {"capacity", status.capacity.capacity},
                   {"uncounted_partition_count", status.uncounted_partition_count},
                   {"partition_count", sample.partition_count},
                   {"degraded_partition_count", status.degraded_partition_count},
                   {"same_domain_partition_count", status.same_domain_partition_count},
                   {"moving_partition_count", status.moving_partition_count},
                   {"lost_partition_count", status.lost_partition_count},
                   {"rebalance_partition_count", status.rebalance_partition_count},
                   {"health", assess_health(status, sample.bridges)},
                   {"events", status.events},
                   {"rules", format_most_hit_rules(sample)},
                   {"bridges", sample.bridges},
                   {"cards", json::array()},
                   {"ring_owners", json::array()},
                   {"ring_health", json::array()}};
  for (const MemberStatus* card : status.list_members()) {
    document["cards"].push_back(format_card(*card));
  }
  for (const RingSegment& segment : sample.ring) {
    document["ring_owners"].push_back(segment.owner);
    document["ring_health"].push_back(segment.health);
  }
  return document.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace flowring
