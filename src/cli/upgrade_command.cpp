#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/launcher/cluster_directory.h"
#include "wire/protocol_version.h"

namespace flowring {
namespace {

using nlohmann::json;

ProtocolRange get_protocols(const json& process) {
  return {process.at("min_protocol_version"), process.at("max_protocol_version")};
}

void print_status(const json& status) {
  const ProtocolVersion active_version = status.at("protocol_version");
  ProtocolVersion newest_version = active_version;
  ProtocolVersion common_version = UINT16_MAX;
  const auto print_row = [](const auto&... cells) {
    fmt::print("{:<36} {:<20} {:>8}  {}\n", cells...);
  };
  const auto print_process = [&](const std::string& name, const json& process) {
    const ProtocolRange protocols = get_protocols(process);
    newest_version = std::max(newest_version, protocols.max);
    common_version = std::min(common_version, protocols.max);
    print_row(name, process.value("host", ""), process.value("pid", 0U), to_string(protocols));
  };
  print_row("PROCESS", "HOST", "PID", "PROTOCOL VERSIONS");
  for (const json& member : status.at("members")) {
    print_process(fmt::format("{} {}", member.value("role", ""), member.value("id", 0U)), member);
  }
  for (const json& client : status.at("clients")) {
    print_process("client " + client.value("program", ""), client);
  }
  fmt::print("protocol version {} is active\n", active_version);
  if (newest_version > active_version) {
    fmt::print(
        "{} process supports version {}{}\n",
        common_version == newest_version ? "every" : "not every", newest_version,
        common_version == newest_version ? ": `flowring upgrade finalize` activates it" : "");
  }
}

void show_status(const ClusterDirectory& directory, bool prints_json) {
  const json status = directory.connect().get("/v1/upgrade");
  if (prints_json) {
    fmt::print("{}\n", status.dump(2));
  } else {
    print_status(status);
  }
}

void finalize_upgrade(const ClusterDirectory& directory, bool prints_json) {
  // With this release's version, the command also fails if no process has been restarted yet.
  const json result = directory.connect().post(
      "/v1/upgrade/finalize", {{"min_protocol_version", get_supported_protocols().max}});
  if (prints_json) {
    fmt::print("{}\n", result.dump(2));
  } else {
    fmt::print("protocol version {} is active\n", result.at("protocol_version").dump());
  }
}

}  // namespace

void register_upgrade_command(CLI::App& app, GlobalOptions& options) {
  CLI::App* upgrade =
      app.add_subcommand("upgrade", "Follow or complete a rolling upgrade")->require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description, auto* run) {
    CLI::App* command = upgrade->add_subcommand(name, description);
    const CLI::Option* json_flag = command->add_flag("--json")->description("Print JSON");
    command->callback([run, json_flag, &options] {
      run(ClusterDirectory(options.directory), !json_flag->empty());
    });
  };
  add_command("status", "Print the protocol versions of each member and client", show_status);
  add_command("finalize", "Activate the newest protocol version; no host can then go back",
              finalize_upgrade);
}

}  // namespace flowring
