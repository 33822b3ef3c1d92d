#pragma once

#include <CLI/CLI.hpp>

namespace flowring {

/// Makes every option of `app` and its subcommands reject two kinds of value that CLI11 misreads:
/// an empty one, as from an unset shell variable, which becomes 0 or the default; and an integer
/// with a leading zero, which is octal.
void add_option_checks(CLI::App& app);

}  // namespace flowring
