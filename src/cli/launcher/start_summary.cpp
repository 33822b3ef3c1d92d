#include "cli/launcher/start_summary.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "cli/launcher/cluster_init.h"

namespace flowring {
namespace {

using nlohmann::json;

/// The store keeps the timeouts of the first `up`, which may have started fewer cards.
void warn_about_short_timeouts(AdminClient& client, const SettingValues& timeouts) {
  const json settings = client.get("/v1/settings");
  for (const auto& [name, value] : timeouts) {
    if (settings.at(name) < std::stoull(value)) {
      fmt::print(stderr, "warning: {}={} is below {}, the default for this layout\n", name,
                 settings.at(name).dump(), value);
    }
  }
}

/// Returns the capacity of the service cards in `members` (/v1/members), and warns if --capacity
/// has not set it.
std::uint64_t check_capacity(const ClusterOptions& options, const ClusterPlan& plan,
                             const json& members) {
  std::vector<double> weights;
  std::uint64_t record_limit = UINT64_MAX;
  for (const json& member : members) {
    if (member.at("role").get<std::string>() != to_string(MemberRole::kServiceCard) ||
        member.at("leaving").get<bool>() || member != find_member(members, member.at("id"))) {
      continue;
    }
    weights.push_back(member.at("weight"));
    record_limit = std::min(
        record_limit,
        static_cast<std::uint64_t>(member.at("record_limit").get<double>() / weights.back()));
  }
  const bool has_planned_limit = record_limit == plan.state.record_limit;
  if (has_planned_limit && weights == std::vector(plan.total_service_card_count, 1.0)) {
    return plan.capacity;
  }
  std::ranges::sort(weights);
  const std::uint64_t capacity =
      weights.empty() ? 0
                      : compute_capacity(record_limit,
                                         std::accumulate(weights.begin(), weights.end() - 1, 0.0));
  if (options.capacity && (!has_planned_limit || capacity < plan.capacity)) {
    fmt::print(stderr,
               "warning: --capacity={} was not applied: the cluster's {} service cards hold {} "
               "connections. A card keeps its record limit until every host has run `down`\n",
               plan.capacity, weights.size(), capacity);
  }
  return capacity;
}

}  // namespace

void print_start_summary(const ClusterDirectory& directory, const ClusterOptions& options,
                         const ClusterPlan& plan, const StartOutcome& outcome) {
  const StartReport& report = outcome.report;
  const bool has_overrides = options.policy_text || !options.settings.empty();
  if (report.is_started && report.start_generation != plan.state.start_generation) {
    fmt::print(stderr, "rejoining the running cluster, which keeps its policy and settings\n");
    if (has_overrides) {
      fmt::print(stderr,
                 "warning: the cluster was still running, so --policy and --set were not applied: "
                 "use `policy load` and `settings set`\n");
    }
  } else if (!report.admits_cards() && (has_overrides || options.capacity) &&
             !is_only_host(directory)) {
    fmt::print(stderr, "--capacity, --policy and --set apply only if the cluster has stopped\n");
  }
  std::string summary = describe_started_cards(plan.counts, outcome);
  if (report.is_started) {
    AdminClient client = directory.connect();
    if (!options.host.skips_wait) warn_about_short_timeouts(client, plan.timeouts);
    summary +=
        fmt::format(" for {} connections",
                    check_capacity(options, plan, client.call_any_controller("/v1/members")));
  }
  fmt::print("{}\ndirectory: {}\ncontroller: {}\n", summary, directory.get_path().string(),
             format_admin_url(plan.state.controllers.front()));
}

}  // namespace flowring
