#pragma once

#include <CLI/CLI.hpp>

#include "cli/global_options.h"

namespace flowring {

// Each function adds one subcommand, whose callback runs it. A callback reports failure by
// throwing a std::exception: main() prints the message and exits with status 1.

void register_replay_command(CLI::App& app, GlobalOptions& options);

}  // namespace flowring
