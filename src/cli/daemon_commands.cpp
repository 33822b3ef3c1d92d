#include "cli/commands.h"
#include "cli/launcher/host_starter.h"
#include "cli/supervisor/supervisor.h"
#include "daemon/daemons.h"

namespace flowring {
namespace {

void add_daemon_command(CLI::App& app, MemberRole role, void (*run_daemon)(const DaemonConfig&)) {
  const auto config_path = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      get_daemon_command(role), "Run one " + std::string(to_string(role)) + " in the foreground");
  command.add_option("--config", *config_path, "A TOML file")->type_name("FILE")->required();
  const CLI::Option* restart_flag = command.add_flag("--restart")->group("");
  command.callback([=] {
    DaemonConfig config = load_daemon_config(*config_path, role);
    config.is_restart = !restart_flag->empty();
    // Relative paths in the file start at its directory.
    std::filesystem::current_path(std::filesystem::absolute(*config_path).parent_path());
    run_daemon(config);
  });
}

}  // namespace

void register_daemon_commands(CLI::App& app, GlobalOptions& options) {
  add_daemon_command(app, MemberRole::kServiceCard, run_service_card);
  add_daemon_command(app, MemberRole::kInterfaceCard, run_interface_card);
  add_daemon_command(app, MemberRole::kController, run_controller);
  for (const char* name : {kSupervisorProcessName, kGuardProcessName}) {
    app.add_subcommand(name)->group("")->callback(
        [name, &options] { run_supervisor(ClusterDirectory(options.directory), name); });
  }
  app.add_subcommand(kStarterProcessName)->group("")->callback([&options] {
    run_starter(ClusterDirectory(options.directory));
  });
}

}  // namespace flowring
