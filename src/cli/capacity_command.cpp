#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/count.h"
#include "cli/launcher/cluster_directory.h"
#include "cluster/capacity_setting.h"

namespace flowring {
namespace {

void print_capacity(const nlohmann::json& reply, bool prints_json) {
  fmt::print("{}\n", prints_json ? reply.dump(2) : "capacity=" + reply.at("capacity").dump());
}

}  // namespace

void register_capacity_command(CLI::App& app, GlobalOptions& options) {
  CLI::App* capacity =
      app.add_subcommand("capacity", "Show or change the connections that the cluster holds")
          ->require_subcommand(1);

  CLI::App* show = capacity->add_subcommand("show", "Print the capacity in effect");
  const CLI::Option* show_json_flag = show->add_flag("--json")->description("Print JSON");
  show->callback([show_json_flag, &options] {
    ClusterDirectory(options.directory)
        .connect()
        .read_with_stale_fallback("/v1/capacity", [&](const nlohmann::json& reply) {
          print_capacity(reply, !show_json_flag->empty());
        });
  });

  const auto connection_count = std::make_shared<std::uint64_t>();
  CLI::App* set = capacity->add_subcommand("set", "Change the capacity of the running cluster");
  set->add_option("connections", *connection_count,
                  "Connections to hold with one card down, such as 150M")
      ->transform(expand_count)
      ->check(CLI::Range(std::uint64_t{1}, kMaxCapacity).description(""))
      ->required();
  const CLI::Option* set_json_flag = set->add_flag("--json")->description("Print JSON");
  set->callback([connection_count, set_json_flag, &options] {
    print_capacity(ClusterDirectory(options.directory)
                       .connect()
                       .post("/v1/capacity", {{"capacity", *connection_count}}),
                   !set_json_flag->empty());
  });
}

}  // namespace flowring
