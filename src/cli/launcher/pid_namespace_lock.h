#pragma once

#include <filesystem>

#include "transport/file_descriptor.h"

// A pid is valid only in its PID namespace. So each started process holds a lock that names its
// namespace, and that the kernel releases at its exit. See journal/decisions/pid-namespace-lock.md.

namespace flowring {

/// Returns a lock for a new process whose pid file is in `pid_directory`. It lasts until the last
/// copy of the descriptor is closed. Throws std::system_error.
FileDescriptor lock_pid_namespace(const std::filesystem::path& pid_directory);

/// Throws std::runtime_error if a process of another PID namespace holds such a lock, or if /proc
/// shows the pids of another namespace.
void check_pid_namespace(const std::filesystem::path& pid_directory);

}  // namespace flowring
