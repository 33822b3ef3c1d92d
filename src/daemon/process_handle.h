#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

namespace flowring {

/// Names one process. Unlike a pid, it never names a later one.
struct ProcessHandle {
  pid_t pid = 0;
  /// The boot id and the process's start time.
  std::string start_stamp;
};

struct ProcessStatus {
  std::string start_stamp;  ///< Empty if there is no such process.
  bool has_exited = true;
};

ProcessStatus read_process_status(pid_t pid);

/// Returns a handle that is not running if the file is missing.
ProcessHandle read_pid_file(const std::filesystem::path& pid_path);

/// A paused process is running. One that has exited but is not yet reaped is not.
bool is_running(const ProcessHandle& process);

}  // namespace flowring
