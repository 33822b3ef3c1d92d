#pragma once

#include <CLI/CLI.hpp>

#include "cli/global_options.h"

namespace flowring {

// Each function adds one subcommand, whose callback runs it. A callback reports failure by
// throwing a std::exception: main() prints the message and exits with status 1.

void register_init_command(CLI::App& app, GlobalOptions& options);
void register_up_command(CLI::App& app, GlobalOptions& options);
void register_join_command(CLI::App& app, GlobalOptions& options);
void register_down_command(CLI::App& app, GlobalOptions& options);
void register_status_command(CLI::App& app, GlobalOptions& options);
void register_card_command(CLI::App& app, GlobalOptions& options);
void register_policy_command(CLI::App& app, GlobalOptions& options);
void register_settings_command(CLI::App& app, GlobalOptions& options);
void register_capacity_command(CLI::App& app, GlobalOptions& options);
void register_restart_command(CLI::App& app, GlobalOptions& options);
void register_upgrade_command(CLI::App& app, GlobalOptions& options);
void register_dashboard_command(CLI::App& app, GlobalOptions& options);
void register_reference_command(CLI::App& app, GlobalOptions& options);
void register_key_command(CLI::App& app, GlobalOptions& options);
void register_conntrack_command(CLI::App& app, GlobalOptions& options);
void register_export_command(CLI::App& app, GlobalOptions& options);
void register_trace_command(CLI::App& app, GlobalOptions& options);
void register_bridge_command(CLI::App& app, GlobalOptions& options);
void register_daemon_commands(CLI::App& app, GlobalOptions& options);
void register_relay_command(CLI::App& app, GlobalOptions& options);
void register_replay_command(CLI::App& app, GlobalOptions& options);
void register_generate_command(CLI::App& app, GlobalOptions& options);

}  // namespace flowring
