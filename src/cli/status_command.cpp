#include <fmt/core.h>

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
  return row;
}

void print_table(const std::vector<Row>& rows) {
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

/// Returns a note for each bridge that does not forward.
std::string print_bridges(const std::vector<bridge::BridgeReport>& reports) {
  std::vector<Row> rows = {
      {"BRIDGE", "STATE", "PID", "DEVICE", "LINK", "FORWARDED", "DROPPED", "LOST"}};
  std::string notes;
  for (const bridge::BridgeReport& report : reports) {
    for (auto [name, link, counts] : report.devices) {
      std::uint64_t total_count = 0;
      for (const auto& [outcome, count] : counts) total_count += count;
      const std::uint64_t dropped_count = counts["dropped"] + counts["not_ip"];
      rows.push_back({report.name, report.state, std::to_string(report.pid), name, link,
                      std::to_string(counts["forwarded"]), std::to_string(dropped_count),
                      std::to_string(total_count - counts["forwarded"] - dropped_count)});
    }
    if (!report.failure_reason.empty()) {
      notes += fmt::format("bridge {}: {}\n", report.name, report.failure_reason);
    }
  }
  if (!reports.empty()) {
    fmt::print("\n");
    print_table(rows);
  }
  return notes;
}

void print_status(const json& status) {
  fmt::print(
      "ring version: {}{}\nconnections: {}\npartitions: {} degraded, {} lost, {} moving, {} on one "
      "host\n\n",
      format_field(status, "ring_version"),
      status.value("rebalancing", false) ? " (rebalancing)" : "",
      format_field(status, "connection_count"), format_field(status, "degraded_partition_count"),
      format_field(status, "lost_partition_count"), format_field(status, "moving_partition_count"),
      format_field(status, "same_host_partition_count"));
  std::vector<Row> rows = {{"ID", "ROLE", "STATE", "HOST", "PID", "OWNED", "REPLICAS", "PACKETS",
                            "BUSY_S", "MEMORY_MIB"}};
  std::string notes;
  if (const std::string problem = status.value("store_problem", ""); !problem.empty()) {
    notes = fmt::format("the metadata store {}: {}\n",
                        status.value("store_available", true)
                            ? "is using its reserved space"
                            : "is unavailable, so no card can fail over",
                        problem);
  }
  for (const char* list_name : kMemberLists) {
    for (const json& member : status.at(list_name)) {
      rows.push_back(format_member(member));
      if (const std::string reason = member.at("failure_reason"); !reason.empty()) {
        notes += fmt::format("{} {} is {}: {}\n", format_field(member, "role"),
                             format_field(member, "id"), format_field(member, "state"), reason);
      }
      if (const std::string reason = member.value("slowness_reason", ""); !reason.empty()) {
        notes += fmt::format("{} {} on host {} is slow: {}\n", format_field(member, "role"),
                             format_field(member, "id"), format_field(member, "host"), reason);
      }
    }
  }
  for (const json& hot : status.at("unplaceable_connections")) {
    notes += fmt::format(
        "connection {} on service card {} carries {:.0f}% of all packets: too many for any "
        "placement\n",
        format_field(hot, "connection"), format_field(hot, "card_id"),
        100 * hot.at("packet_fraction").get<double>());
  }
  print_table(rows);
  notes += print_bridges(status.value("bridges", json::array()));
  if (!notes.empty()) fmt::print("\n{}", notes);
}

}  // namespace

void register_status_command(CLI::App& app, GlobalOptions& options) {
  CLI::App* command = app.add_subcommand("status", "Show the ring and every card");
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
