#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <cstdio>
#include <cstdlib>
#include <exception>
#include <initializer_list>

#include "cli/commands.h"
#include "cli/launcher/fork_server.h"
#include "cli/launcher/launch.h"
#include "cli/option_checks.h"
#include "transport/file_descriptor.h"

namespace flowring {
namespace {

using RegisterFunction = void (*)(CLI::App&, GlobalOptions&);

// clang-format off
constexpr std::initializer_list<RegisterFunction> kCommands = {
    register_init_command,
    register_up_command,
    register_join_command,
    register_down_command,
    register_status_command,
    register_dashboard_command,
    register_card_command,
    register_policy_command,
    register_settings_command,
    register_capacity_command,
    register_restart_command,
    register_upgrade_command,
    register_key_command,
    register_conntrack_command,
    register_export_command,
    register_trace_command,
    register_bridge_command,
    register_daemon_commands, register_relay_command,
    register_replay_command,
    register_generate_command,
    register_reference_command,
};
// clang-format on

std::filesystem::path get_default_directory() {
  const char* state_home = std::getenv("XDG_STATE_HOME");
  if (state_home != nullptr && *state_home != '\0') {
    return std::filesystem::path(state_home) / "flowring";
  }
  const char* home = std::getenv("HOME");
  return std::filesystem::path(home != nullptr ? home : ".") / ".local/state/flowring";
}

int run_command_line(const std::vector<std::string>& arguments) {
  CLI::App app("Flowring: a scale-out firewall connection table", "flowring");
  GlobalOptions options{.directory = get_default_directory()};
  app.set_version_flag("--version", "flowring " FLOWRING_VERSION);
  app.add_option("--directory", options.directory, "The cluster directory")
      ->envname("FLOWRING_DIRECTORY")
      ->type_name("DIR")
      ->default_str("${XDG_STATE_HOME:-~/.local/state}/flowring");
  app.fallthrough();  // Subcommands inherit this, so --directory may follow them.
  app.require_subcommand(1);
  for (const RegisterFunction register_command : kCommands) register_command(app, options);
  // Subcommands that are added later would inherit the footer.
  app.footer(
      "Several clusters can run on one machine, each in its own directory. A command\n"
      "that starts or stops processes must run as the user who ran `up` or `join`.");
  add_option_checks(app);
  app.parse_complete_callback([&] {
    for (const char* name : {"conntrack", "trace", "bridge", "replay", "generate"}) {
      if (app.got_subcommand(name)) refresh_client_config(ClusterDirectory(options.directory));
    }
  });
  try {
    app.parse(std::vector(arguments.rbegin(), arguments.rend() - 1));  // CLI11 takes them reversed.
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    constexpr int kUsageExitCode = 2;
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }
  // exit() would ignore the error, and `policy show > FILE` would leave an empty backup.
  check_system_call(std::fflush(stdout), "cannot write to standard output");
  return options.exit_code;
}

}  // namespace
}  // namespace flowring

int main(int argc, char** argv) {
  ::prctl(PR_SET_NAME, "flowring");  // A process that the launcher starts would be named "exe".
  try {
    return flowring::run_command_line(flowring::serve_fork_requests(std::span(argv, argc)));
  } catch (const std::exception& error) {
    // Writes the queued log lines first, because the launcher quotes the last line of a log.
    spdlog::shutdown();
    std::fprintf(stderr, "flowring: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
