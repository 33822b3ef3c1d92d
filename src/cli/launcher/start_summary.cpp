#include "cli/launcher/start_summary.h"

#include <fmt/core.h>

#include <algorithm>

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

/// Returns the capacity in effect, and warns if it is not the one that was asked for.
std::uint64_t check_capacity(const ClusterOptions& options, const ClusterPlan& plan,
                             AdminClient& client) {
  const json reply = client.call_any_controller("/v1/capacity");
  const std::uint64_t capacity = reply.at("capacity");
  const std::uint64_t configured_capacity = reply.at("configured_capacity");
  const auto has_planned_limit = [&](const json& member) {
    return member.contains("weight") &&
           member.at("configured_record_limit") ==
               scale_record_limit(plan.state.record_limit, member.at("weight"));
  };
  if (options.capacity &&
      (configured_capacity < plan.capacity ||
       std::ranges::none_of(client.call_any_controller("/v1/members"), has_planned_limit))) {
    fmt::print(stderr,
               "warning: --capacity={} was not applied: the cluster's service cards hold {} "
               "connections. Use `flowring capacity set`\n",
               plan.capacity, configured_capacity);
  }
  if (capacity < configured_capacity) {
    fmt::print(stderr,
               "warning: the hosts' memory allows {} of {} connections, so that it also holds the "
               "repair of a failure: see `flowring status`\n",
               capacity, configured_capacity);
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
    // The settings need a leader, which a start that continues in the background may lack.
    if (outcome.has_joined && !options.host.skips_wait)
      warn_about_short_timeouts(client, plan.timeouts);
    summary += fmt::format(" for {} connections", check_capacity(options, plan, client));
  }
  fmt::print("{}\ndirectory: {}\ncontroller: {}\n", summary, directory.get_path().string(),
             format_admin_url(plan.state.controllers.front()));
}

}  // namespace flowring
