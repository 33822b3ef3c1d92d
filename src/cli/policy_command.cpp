#include <fmt/core.h>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/launcher/cluster_directory.h"

namespace flowring {

void register_policy_command(CLI::App& app, GlobalOptions& options) {
  const auto path = std::make_shared<std::string>("-");
  CLI::App* policy =
      app.add_subcommand("policy", "Load, check or show the policy")->require_subcommand(1);

  CLI::App* load = policy->add_subcommand("load", "Replace the policy on every card");
  load->callback([path, &options] {
    const PolicyFile file = read_policy_file(*path);
    ClusterDirectory(options.directory).connect().post_text("/v1/policy", file.text);
    fmt::print("loaded {} rules\n", file.rule_count);
  });

  CLI::App* check = policy->add_subcommand("check", "Validate a file; needs no cluster");
  check->callback([path] { fmt::print("valid: {} rules\n", read_policy_file(*path).rule_count); });

  for (CLI::App* command : {load, check}) {
    command->add_option("file", *path, "An nftables file, or - for standard input")->required();
  }

  policy->add_subcommand("show", "Print the active policy")->callback([&options] {
    const nlohmann::json reply = ClusterDirectory(options.directory).connect().get("/v1/policy");
    fmt::print("{}", reply.at("text").get<std::string>());
  });
}

}  // namespace flowring
