#pragma once

#include <CLI/CLI.hpp>

#include "cli/global_options.h"

namespace flowring {

// Each function adds one subcommand, whose callback runs it. A callback reports failure by
// throwing a std::exception: main() prints the message and exits with status 1.

}  // namespace flowring
