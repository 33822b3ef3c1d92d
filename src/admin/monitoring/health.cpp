#include "admin/monitoring/health.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/admin_client.h"
#include "admin/monitoring/capacity_health.h"
#include "admin/monitoring/domain_health.h"
#include "admin/monitoring/exporter_status.h"
#include "admin/monitoring/wait_reason.h"
#include "base/recent_counts.h"

namespace flowring {
namespace {

using enum HealthState;
using Problems = std::vector<HealthProblem>;

constexpr std::chrono::minutes kLossReportDuration{15};
/// Below the 7/8 of the quota from which heavy addresses are refused.
constexpr double kNearlyFullPercent = 85;
constexpr std::size_t kMaxAddressCount = 5;

double compute_percent(std::uint64_t count, std::uint64_t total_count) {
  return total_count == 0 ? 0 : 100 * static_cast<double>(count) / static_cast<double>(total_count);
}

void check_control_plane(const ClusterStatus& status, Problems& problems) {
  if (status.ring_version == 0) {
    problems.push_back(
        {kCritical, "not_started",
         "the cluster has not started" +
             (status.start_wait_reason.empty() ? "" : ": " + status.start_wait_reason)});
  } else if (!status.has_leader) {
    problems.push_back({kCritical, "no_leader", "no controller leads, so no card can fail over"});
  }
  if (!status.is_store_available) {
    problems.push_back(
        {kCritical, "store_unavailable",
         "the metadata store is unavailable, so no card can fail over: " + status.store_problem});
  } else if (!status.store_problem.empty()) {
    problems.push_back({kWarning, "store_disk_full",
                        "the metadata store is using its reserved space: " + status.store_problem});
  }
  if (!status.store_member_problems.empty()) {
    problems.push_back(
        {kWarning, "store_member_down",
         fmt::format("{} etcd member(s) fail, so the store may not survive another failure: {}",
                     status.store_member_problems.size(),
                     fmt::join(status.store_member_problems, "; "))});
  }
  for (const NodeAddress& address : status.missing_controllers) {
    const std::string endpoint = format_endpoint(address.ip_address, address.port);
    problems.push_back(
        {kWarning,
         "controller_missing",
         fmt::format("the controller at {} is configured, but is not a member", endpoint),
         {{"endpoint", endpoint}}});
  }
  for (const std::string& host : status.foreign_hosts) {
    problems.push_back(
        {kCritical,
         "second_cluster",
         fmt::format(
             "the service cards on host {} belong to an earlier cluster, which has no "
             "controller: to rejoin it, save `conntrack -L`, run `down` here, move the directory "
             "aside, repeat `up`, and load the listing; to end it, run `down --no-wait` there",
             host),
         {{"host", host}}});
  }
  if (status.has_lost_policy_sets) {
    problems.push_back({kCritical, "policy_sets_lost",
                        "neither the metadata store nor a member has the policy's large sets, so "
                        "no service card can join: run `flowring policy load`"});
  }
}

std::string_view describe_failure_cause(Reason reason) {
  switch (reason) {
    case Reason::kTableFull:
      return "the owner's table is full, or nearly full and the source holds much of it";
    case Reason::kReplicaFull:
      return "the replica's table is full";
    case Reason::kUnconfirmedQuota:
      return "half-open and unreplied connections fill their quota, as in a flood";
    case Reason::kOverload:
      return "cards get more packets than they can decide in time";
    default:
      return "the owner is unreachable or has no replica";
  }
}

void check_verdicts(const ClusterStatus& status, Problems& problems) {
  std::map<Verdict, std::uint64_t> counts;
  std::uint64_t total_count = 0;
  for (const MemberStatus* card : status.list_members()) {
    // The last heartbeat of a silent card would otherwise count forever.
    if (!card->member.is_reachable() || card->state == "silent") continue;
    for (const auto& [verdict, count] : card->statistics.recent_verdict_counts) {
      counts[verdict] += count;
      total_count += count;
    }
  }
  for (const auto& [verdict, count] : counts) {
    if (!is_failure(verdict)) continue;
    const double percent = compute_percent(count, total_count);
    const std::string reason(to_string(get_reason(verdict)));
    problems.push_back(
        {kCritical,
         "packets_failing",
         fmt::format("{}% of packets ({} in the last {} s) {} with {}: {}",
                     percent < 1 ? "under 1" : fmt::format("{:.0f}", percent),
                     fmt::group_digits(count), kRecentDuration.count(),
                     get_action(verdict) == Action::kRefused ? "were refused" : "timed out", reason,
                     describe_failure_cause(get_reason(verdict))),
         {{"action", std::string(to_string(get_action(verdict)))}, {"reason", reason}}});
  }
}

void check_syn_flood(const ClusterStatus& status, Problems& problems) {
  const auto sum_gauge = [&](const std::string& name) {
    std::uint64_t count = 0;
    for (const MemberStatus& card : status.service_cards) {
      count += card.member.is_reachable() ? card.get_gauge(name) : 0;
    }
    return count;
  };
  const std::uint64_t challenge_count = sum_gauge("recent_syn_challenge_count");
  const std::uint64_t cookie_count = sum_gauge("recent_cookie_admission_count");
  const std::uint64_t retransmission_count = sum_gauge("recent_retransmission_admission_count");
  if (challenge_count + cookie_count + retransmission_count == 0) return;
  problems.push_back(
      {kWarning, "syn_flood",
       fmt::format("SYN flood: in the last {} s, {} SYNs were challenged, and {} connections were "
                   "admitted by their cookie and {} by a retransmitted SYN",
                   kRecentDuration.count(), fmt::group_digits(challenge_count),
                   fmt::group_digits(cookie_count), fmt::group_digits(retransmission_count))});
}

void check_partitions(const ClusterStatus& status, Problems& problems) {
  std::uint64_t lost_count = 0;
  for (const ClusterEvent& event : status.events) {
    const std::chrono::milliseconds age(status.unix_time_ms - event.unix_time_ms);
    if (event.kind == ClusterEvent::Kind::kLoss && age < kLossReportDuration) {
      lost_count += event.lost_partition_count;
    }
  }
  // The events outlast a start of the cluster, but its total does not.
  lost_count = std::min(lost_count, status.lost_partition_count);
  if (lost_count != 0) {
    problems.push_back({kCritical, "partitions_lost",
                        fmt::format("{} partitions lost connections in the last {} minutes: every "
                                    "card with a complete copy was dead",
                                    lost_count, kLossReportDuration.count())});
  }
  if (status.degraded_partition_count == 0) return;
  const std::string effect =
      fmt::format("{} partitions have fewer than two copies", status.degraded_partition_count);
  const std::string blocker = describe_repair_blocker(status);
  if (blocker.empty()) {
    problems.push_back(
        {kWarning, "repairing", effect + " after a failure, and are being repaired"});
  } else {
    problems.push_back(
        {kCritical, "repair_blocked", effect + ", and the repair cannot proceed: " + blocker});
  }
}

double compute_table_percent(const MemberStatus& card) {
  return compute_percent(card.statistics.owned_record_count + card.statistics.replica_record_count,
                         card.member.record_limit);
}

double compute_quota_percent(const MemberStatus& card) {
  return compute_percent(card.get_gauge("unconfirmed_record_count"),
                         card.get_gauge("unconfirmed_record_quota"));
}

/// The cards fill evenly, so one problem describes them all.
void check_occupancy(const ClusterStatus& status, double (*get_percent)(const MemberStatus&),
                     std::string_view kind, std::string_view resource, Problems& problems) {
  const std::vector<MemberStatus>& cards = status.service_cards;
  const auto get_live_percent = [&](const MemberStatus& card) {
    return card.member.is_reachable() ? get_percent(card) : 0;
  };
  const auto full_count = std::ranges::count_if(
      cards, [&](const MemberStatus& card) { return get_live_percent(card) > kNearlyFullPercent; });
  if (full_count == 0) return;
  const MemberStatus& fullest = *std::ranges::max_element(cards, {}, get_live_percent);
  problems.push_back(
      {kWarning, kind,
       fmt::format("{} is over {}% full on {} of {} service cards: {:.0f}% on card {}", resource,
                   kNearlyFullPercent, full_count, count_serving_cards(cards), get_percent(fullest),
                   fullest.member.card_id)});
}

void check_members(const ClusterStatus& status, Problems& problems) {
  if (status.ring_version != 0 && count_serving_cards(status.interface_cards) == 0) {
    problems.push_back({kCritical, "no_interface_card",
                        "no interface card is reachable, so their clients get no verdicts"});
  }
  if (status.ring_version != 0 && status.service_cards.size() < kMinServiceCardCount) {
    problems.push_back(
        {kWarning, "too_few_service_cards",
         fmt::format("the cluster has {} service cards, and needs {} to repair a failure",
                     status.service_cards.size(), kMinServiceCardCount)});
  }
  for (const MemberStatus* card : status.list_members()) {
    const Member& member = card->member;
    const auto add_problem = [&](std::string_view kind, std::string_view state,
                                 std::string_view cause) {
      problems.push_back(
          {kWarning,
           kind,
           fmt::format("{} on host {} is {}: {}", format_member_name(member), member.address.host,
                       state, cause),
           {{"card", std::to_string(member.card_id)}, {"host", member.address.host}}});
    };
    // An application may stop or pause at any time.
    if (member.is_embedded()) continue;
    if (!member.is_reachable()) add_problem("card_down", card->state, card->failure_reason);
    if (!card->slowness_reason.empty()) add_problem("card_slow", "slow", card->slowness_reason);
  }
  for (const HotConnection& hot : status.unplaceable_connections) {
    problems.push_back(
        {kWarning, "hot_connection",
         fmt::format("connection {} on service card {} carries {:.0f}% of all packets: too many "
                     "for any placement",
                     hot.load.connection, hot.card_id, 100 * hot.packet_fraction)});
  }
}

void check_supervisors(const ClusterStatus& status, Problems& problems) {
  std::set<std::string> hosts;
  for (const MemberStatus* card : status.list_members()) {
    if (card->member.is_reachable() && card->get_gauge("supervisor_down") != 0) {
      hosts.insert(card->member.address.host);
    }
  }
  for (const std::string& host : hosts) {
    problems.push_back({kWarning,
                        "supervisor_down",
                        fmt::format("host {} has no supervisor, so nothing restarts its processes: "
                                    "run `flowring restart --crashed` there",
                                    host),
                        {{"host", host}}});
  }
}

void check_bridge(const bridge::BridgeReport& report, Problems& problems) {
  if (report.state != "forwarding") {
    problems.push_back(
        {kCritical,
         report.state == "bypassed" ? "bridge_bypassed" : "bridge_down",
         fmt::format("bridge {}: {} (state {})", report.name, report.failure_reason, report.state),
         {{"bridge", report.name}}});
    return;
  }
  for (const auto& [outcome, count] : report.recent_lost_counts) {
    problems.push_back({kWarning,
                        "bridge_losing_frames",
                        fmt::format("bridge {} lost {} frames in the last {} s: {}", report.name,
                                    fmt::group_digits(count), kRecentDuration.count(), outcome),
                        {{"bridge", report.name}, {"outcome", outcome}}});
  }
}

std::vector<AddressRate> find_heaviest_addresses(const ClusterStatus& status,
                                                 AddressRates CardStatistics::*card_rates) {
  AddressRates total_rates;
  for (const MemberStatus& card : status.service_cards) {
    for (const auto& [address, rate] : card.statistics.*card_rates) total_rates[address] += rate;
  }
  std::vector<AddressRate> rates;
  for (const auto& [address, rate] : total_rates) rates.push_back({address, rate});
  std::ranges::stable_sort(rates, std::greater(), &AddressRate::packets_per_second);
  rates.resize(std::min(rates.size(), kMaxAddressCount));
  return rates;
}

std::uint64_t count_limited_subscribers(const ClusterStatus& status) {
  std::uint64_t count = 0;
  for (const MemberStatus& card : status.service_cards) {
    const auto found = card.statistics.gauges.find("limited_subscriber_count");
    count += found != card.statistics.gauges.end() ? found->second : 0;
  }
  return count;
}

}  // namespace

Health assess_health(const ClusterStatus& status, std::span<const bridge::BridgeReport> bridges) {
  Problems problems;
  check_control_plane(status, problems);
  check_verdicts(status, problems);
  check_syn_flood(status, problems);
  check_partitions(status, problems);
  check_occupancy(status, compute_table_percent, "table_nearly_full", "the table", problems);
  check_occupancy(status, compute_quota_percent, "quota_nearly_full",
                  "the quota of half-open and unreplied connections", problems);
  check_capacity(status, problems);
  check_exporters(status, problems);
  check_members(status, problems);
  check_failure_domains(status, problems);
  check_supervisors(status, problems);
  for (const bridge::BridgeReport& report : bridges) check_bridge(report, problems);
  std::ranges::stable_sort(problems, std::greater(), &HealthProblem::severity);

  const HealthState state_without_problems = status.is_rebalancing ? kRebalancing : kHealthy;
  return {problems.empty() ? state_without_problems : problems.front().severity,
          problems,
          find_heaviest_addresses(status, &CardStatistics::refused_sources),
          find_heaviest_addresses(status, &CardStatistics::refused_destinations),
          count_limited_subscribers(status),
          find_heaviest_addresses(status, &CardStatistics::limited_subscribers)};
}

}  // namespace flowring
