#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/launcher/cluster_directory.h"

namespace flowring {

void register_key_command(CLI::App& app, GlobalOptions& options) {
  CLI::App* key =
      app.add_subcommand("key", "Generate a cluster key, or print a token")->require_subcommand(1);

  const auto path = std::make_shared<std::string>();
  CLI::App* generate = key->add_subcommand("generate", "Write a new cluster key");
  generate->add_option("file", *path, "The file to create")->required();
  generate->callback([path] {
    const ClusterKey cluster_key = generate_cluster_key();
    save_cluster_key(cluster_key, *path);
    get_unused_key_marker(*path, cluster_key).create_file();
  });

  CLI::App* token = key->add_subcommand("token", "Print the bearer token of the HTTP API");
  const CLI::Option* monitoring_flag =
      token->add_flag("--monitoring")
          ->description("Print the token that can only read the metrics and the dashboard");
  token->callback([monitoring_flag, &options] {
    const auto derive_token =
        monitoring_flag->empty() ? derive_admin_token : derive_monitoring_token;
    fmt::print("{}\n",
               derive_token(load_cluster_key(ClusterDirectory(options.directory).get_key_path())));
  });
}

}  // namespace flowring
