#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/launcher/cluster_directory.h"

namespace flowring {

void register_key_command(CLI::App& app, GlobalOptions& options) {
  CLI::App* key = app.add_subcommand("key", "Generate a cluster key, or print the admin token")
                      ->require_subcommand(1);

  const auto path = std::make_shared<std::string>();
  CLI::App* generate = key->add_subcommand("generate", "Write a new cluster key");
  generate->add_option("file", *path, "The file to create")->required();
  generate->callback([path] { save_cluster_key(generate_cluster_key(), *path); });

  key->add_subcommand("token", "Print the bearer token of the HTTP API")->callback([&options] {
    fmt::print("{}\n", derive_admin_token(
                           load_cluster_key(ClusterDirectory(options.directory).get_key_path())));
  });
}

}  // namespace flowring
