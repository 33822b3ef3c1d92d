#include <fmt/core.h>

#include "admin/token_routes.h"
#include "cli/commands.h"
#include "cli/launcher/key_rotation.h"
#include "cli/launcher/key_sync.h"

namespace flowring {
namespace {

constexpr const char* kMonitoringDescription =
    "The token can only read the metrics and the dashboard";

void register_named_token_commands(CLI::App& token, const CLI::Option* outer_monitoring_flag,
                                   GlobalOptions& options) {
  const auto name = std::make_shared<std::string>();
  CLI::App* create = token.add_subcommand("create", "Create a named token, and print it once");
  create->add_option("name", *name, "The name that events show")->required();
  const CLI::Option* monitoring_flag =
      create->add_flag("--monitoring")->description(kMonitoringDescription);
  create->callback([name, monitoring_flag, outer_monitoring_flag, &options] {
    const std::string secret = derive_admin_token(generate_cluster_key());
    ClusterDirectory(options.directory)
        .connect()
        .post("/v1/key/tokens/create",
              {{"name", *name},
               {"sha256", compute_token_digest(secret)},
               {"monitoring", !monitoring_flag->empty() || !outer_monitoring_flag->empty()}});
    fmt::print("{}\n", secret);
  });

  CLI::App* revoke = token.add_subcommand("revoke", "Revoke a named token");
  revoke->add_option("name", *name, "The token's name")->required();
  revoke->callback([name, &options] {
    ClusterDirectory(options.directory).connect().post("/v1/key/tokens/revoke", {{"name", *name}});
  });

  token.add_subcommand("list", "Print each named token's name and access")->callback([&options] {
    ClusterDirectory(options.directory)
        .connect()
        .read_with_stale_fallback("/v1/key/tokens", [](const nlohmann::json& reply) {
          for (const nlohmann::json& item : reply.at("tokens")) {
            fmt::print("{}\t{}\n", item.at("name").get<std::string>(),
                       item.at("monitoring").get<bool>() ? "monitoring" : "admin");
          }
        });
  });
}

void register_rotation_commands(CLI::App& key, GlobalOptions& options) {
  const auto rotation = std::make_shared<RotationOptions>();
  CLI::App* rotate =
      key.add_subcommand("rotate", "Replace the link and API keys of the running cluster");
  // Bound to the optional itself, the flag would be a counter that starts at 0.
  rotate->add_flag_function(
      "--encrypt-links,!--no-encrypt-links",
      [rotation](std::int64_t count) { rotation->encrypts_links = count > 0; },
      "Whether the links between hosts are encrypted (default: no change)");
  rotate->add_option("--timeout", rotation->timeout_s, "The seconds that each step may take")
      ->check(CLI::Range(1, 86400));
  rotate->callback([rotation, &options] {
    const ClusterDirectory directory(options.directory);
    const RotationResult result = rotate_cluster_key(directory, *rotation);
    fmt::print("the cluster accepts only key generation {}, and its links are {}\n",
               result.key.generation, result.key.encrypts_links ? "encrypted" : "not encrypted");
    for (const std::string& host : result.down_hosts) {
      fmt::print("host {} is down: copy {} to it before it starts\n", host,
                 directory.get_key_path().string());
    }
  });

  key.add_subcommand("follow", "Take part in rotations on a host without a supervisor")
      ->callback([&options] {
        const ClusterDirectory directory(options.directory);
        if (directory.has_host_state()) directory.check_owner();
        follow_key_rotations({}, directory, directory.connect());
      });
}

}  // namespace

void register_key_command(CLI::App& app, GlobalOptions& options) {
  CLI::App* key =
      app.add_subcommand("key", "Manage the cluster key and API tokens")->require_subcommand(1);

  const auto path = std::make_shared<std::string>();
  CLI::App* generate = key->add_subcommand("generate", "Write a new cluster key");
  generate->add_option("file", *path, "The file to create")->required();
  const CLI::Option* encryption_flag =
      generate->add_flag("--encrypt-links")->description("Encrypt the links between hosts");
  generate->callback([path, encryption_flag] {
    KeyRing ring{generate_cluster_key()};
    ring.current.encrypts_links = encryption_flag->as<bool>();
    save_key_ring(ring, *path);
    get_unused_key_marker(*path, ring.identity).create_file();
  });
  register_rotation_commands(*key, options);

  CLI::App* token =
      key->add_subcommand("token", "Print the key's token for the HTTP API, or manage named ones")
          ->require_subcommand(0, 1);
  const CLI::Option* monitoring_flag =
      token->add_flag("--monitoring")->description(kMonitoringDescription);
  token->callback([token, monitoring_flag, &options] {
    if (!token->get_subcommands().empty()) return;
    const auto derive_token =
        monitoring_flag->empty() ? derive_admin_token : derive_monitoring_token;
    fmt::print(
        "{}\n",
        derive_token(
            load_key_ring(ClusterDirectory(options.directory).get_key_path()).current.secret));
  });
  register_named_token_commands(*token, monitoring_flag, options);
}

}  // namespace flowring
