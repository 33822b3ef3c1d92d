#include <fmt/core.h>

#include "admin/status_json.h"
#include "cli/commands.h"
#include "cli/launcher/cluster_directory.h"

namespace flowring {
namespace {

NodeAddress find_leader_address(const ClusterDirectory& directory) {
  const nlohmann::json status = directory.connect().get("/v1/status");
  for (const nlohmann::json& controller : status.at("controllers")) {
    if (controller.at("leader").get<bool>()) return controller;
  }
  throw std::runtime_error("no controller leads");
}

}  // namespace

void register_dashboard_command(CLI::App& app, GlobalOptions& options) {
  app.add_subcommand("dashboard", "Print the dashboard's URL, which contains the monitoring token")
      ->callback([&options] {
        const ClusterDirectory directory(options.directory);
        const std::string url = format_admin_url(find_leader_address(directory));
        fmt::print("{}/#token={}\n", url,
                   derive_monitoring_token(load_key_ring(directory.get_key_path()).current.secret));
      });
}

}  // namespace flowring
