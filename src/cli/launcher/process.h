#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "daemon/process_handle.h"
#include "transport/file_descriptor.h"

namespace flowring {

class ForkServer;

struct ProcessOptions {
  /// Searched in PATH.
  std::string program;
  /// The first is the program's name.
  std::vector<std::string> arguments;
  /// Standard output and standard error are appended to it.
  std::filesystem::path log_path;
  std::filesystem::path pid_path;
  /// Otherwise it gets only a new process group. The kernel may schedule each session as a group.
  bool has_own_session = false;
  /// If set, start_process() uses it.
  ForkServer* fork_server = nullptr;
};

/// Writes no pid file. Standard input is `input`, or else empty. The process, and each that it
/// forks, holds the result of lock_pid_namespace(). Throws std::system_error.
pid_t spawn_process(const ProcessOptions& options, const FileDescriptor& input = {});

/// Starts a background process that outlives the caller. Throws std::system_error.
ProcessHandle start_process(const ProcessOptions& options);

/// Overwrites the file in place and without a sync, so that a restart works on a full or slow disk.
void write_pid_file(const std::filesystem::path& path, const ProcessHandle& process);

/// Skips the processes that are not running.
void send_signal(const std::vector<ProcessHandle>& processes, int signal_number);

/// Returns a descriptor that becomes readable when `process` exits, or none if it is not running.
FileDescriptor open_exit_descriptor(const ProcessHandle& process);

/// Sends SIGTERM and SIGCONT, and SIGKILL after a timeout. Returns when all have exited.
void stop_processes(const std::vector<ProcessHandle>& processes);

/// Waits briefly for init to remove exited processes from the process table. In some containers it
/// does so only periodically, or never.
void wait_until_reaped(const std::vector<ProcessHandle>& processes);

}  // namespace flowring
