#pragma once

#include <filesystem>

namespace flowring {

/// State that all commands share. Options are set before a command's callback runs.
struct GlobalOptions {
  /// The cluster directory: --directory, else FLOWRING_DIRECTORY, else a per-user default.
  std::filesystem::path directory;
  /// The process's exit code, for a command that fails without an error message.
  int exit_code = 0;
};

}  // namespace flowring
