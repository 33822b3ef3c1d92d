#include <fmt/chrono.h>
#include <fmt/format.h>

#include "admin/bridge_registry.h"
#include "cli/commands.h"
#include "cli/launcher/cluster_directory.h"

namespace flowring {
namespace {

using nlohmann::json;
using Row = std::vector<std::string>;

constexpr std::array kMemberLists = {"service_cards", "interface_cards", "embedded_cards",
                                     "controllers"};

std::string format_field(const json& object, const char* name) {
  const json value = object.value(name, json("-"));
  return value.is_string() ? value.get<std::string>() : value.dump();
}

Row format_member(const json& member) {
  Row row;
  for (const char* name : {"id", "role", "state", "host", "pid", "owned_record_count",
                           "replica_record_count", "packet_count"}) {
    row.push_back(format_field(member, name));
  }
  if (member.value("leader", false)) row[1] += " (leader)";
  if (is_embedded_card(member.at("id"))) row[1] += " (embedded)";
  row.push_back(fmt::format("{:.1f}", member.at("busy_seconds").get<double>()));
  row.push_back(std::to_string(member.at("resident_bytes").get<std::uint64_t>() >> 20U));
  row.push_back(format_field(member, "failure_domain"));
  return row;
}

/// Starts with an empty line. Prints nothing if `rows` has only the header.
void print_table(const std::vector<Row>& rows) {
  if (rows.size() == 1) return;
  fmt::print("\n");
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const Row& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      fmt::print("{:<{}}  ", row[column], widths[column]);
    }
    fmt::print("{}\n", row.back());
  }
}

void print_bridges(const std::vector<bridge::BridgeReport>& reports) {
  std::vector<Row> rows = {
      {"BRIDGE", "STATE", "PID", "DEVICE", "LINK", "FORWARDED", "DROPPED", "LOST"}};
  for (const bridge::BridgeReport& report : reports) {
    for (auto [name, link, counts] : report.devices) {
      std::uint64_t lost_count = 0;
      for (const auto& [outcome, count] : counts) {
        lost_count += bridge::is_loss_outcome(outcome) ? count : 0;
      }
      rows.push_back({report.name, report.state, std::to_string(report.pid), name, link,
                      std::to_string(counts["forwarded"]),
                      std::to_string(counts["dropped"] + counts["rejected"] + counts["challenged"] +
                                     counts["not_ip"]),
                      std::to_string(lost_count)});
    }
  }
  print_table(rows);
}

void print_address_rates(std::string_view title, const json& rates) {
  std::vector<std::string> items;
  for (const json& rate : rates) {
    items.push_back(fmt::format("{} ({}/s)", format_field(rate, "address"),
                                format_field(rate, "packets_per_second")));
  }
  if (!items.empty()) fmt::print("  {}: {}\n", title, fmt::join(items, ", "));
}

void print_health(const json& health) {
  fmt::print("health: {}\n", format_field(health, "state"));
  for (const json& problem : health.at("problems")) {
    fmt::print("  {}: {}\n", format_field(problem, "severity"), format_field(problem, "message"));
  }
  print_address_rates("most refused sources", health.at("refused_sources"));
  print_address_rates("most refused destinations", health.at("refused_destinations"));
  if (const int count = health.value("limited_subscriber_count", 0); count != 0) {
    fmt::print("limited subscribers: {}\n", count);
    print_address_rates("most limited", health.at("limited_subscribers"));
  }
}

/// Prints the last events of each kind, so that a restart's events do not hide the failure.
void print_events(const json& events) {
  constexpr int kMaxCountPerKind = 4;
  std::map<std::string, int> counts;
  std::vector<Row> rows = {{"TIME", "EVENT"}};
  for (auto event = events.rbegin(); event != events.rend(); ++event) {
    if (++counts[event->at("kind")] > kMaxCountPerKind) continue;
    const std::time_t time = event->at("unix_time_ms").get<std::int64_t>() / 1000;
    const std::string outcome = event->at("outcome");
    rows.push_back({fmt::format("{:%F %T}", fmt::localtime(time)),
                    format_field(*event, "message") + (outcome.empty() ? "" : "; " + outcome)});
  }
  print_table(rows);
}

std::string format_capacity(const json& status) {
  const auto capacity = status.value("capacity", std::uint64_t{0});
  return capacity == 0 ? ""
                       : fmt::format("capacity: {} ({:.0f}% used)\n", capacity,
                                     100 * status.value("connection_count", 0.0) /
                                         static_cast<double>(capacity));
}

void print_status(const json& status) {
  print_health(status.at("health"));
  const int total_count = status.value("rebalance_partition_count", 0);
  const int uncounted_count = status.value("uncounted_partition_count", 0);
  fmt::print(
      "ring version: {}{}\nconnections: {}{}\n{}"
      "partitions: {} degraded, {} lost, {} moving{}, {} on one host, {} in one failure domain\n",
      format_field(status, "ring_version"),
      status.value("rebalancing", false) ? " (rebalancing)" : "",
      format_field(status, "connection_count"),
      uncounted_count == 0
          ? ""
          : fmt::format(" (incomplete: {} partitions have no reachable, complete owner)",
                        uncounted_count),
      format_capacity(status), format_field(status, "degraded_partition_count"),
      format_field(status, "lost_partition_count"), format_field(status, "moving_partition_count"),
      total_count == 0 ? "" : fmt::format(" of {}", total_count),
      format_field(status, "same_host_partition_count"),
      format_field(status, "same_domain_partition_count"));
  std::vector<Row> rows = {{"ID", "ROLE", "STATE", "HOST", "PID", "OWNED", "REPLICAS", "PACKETS",
                            "BUSY_S", "MEMORY_MIB", "DOMAIN"}};
  for (const char* list_name : kMemberLists) {
    for (const json& member : status.value(list_name, json::array())) {
      rows.push_back(format_member(member));
    }
  }
  print_table(rows);
  print_bridges(status.value("bridges", json::array()));
  print_events(status.value("events", json::array()));
}

}  // namespace

void register_status_command(CLI::App& app, GlobalOptions& options) {
  CLI::App* command = app.add_subcommand("status", "Show the health, every card and events");
  const CLI::Option* json_flag = command->add_flag("--json")->description("Print JSON");
  command->callback([json_flag, &options] {
    const json status = ClusterDirectory(options.directory).connect().get("/v1/status");
    if (json_flag->empty()) {
      print_status(status);
    } else {
      fmt::print("{}\n", status.dump(2));
    }
  });
}

}  // namespace flowring
