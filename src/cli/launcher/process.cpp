#include "cli/launcher/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <system_error>
#include <thread>

#include "base/clock.h"
#include "cli/launcher/fork_server.h"
#include "cli/launcher/pid_namespace_lock.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTerminateTimeout = 3s;
constexpr Duration kKillTimeout = 60s;
constexpr Duration kReapTimeout = 2500ms;

/// Returns whether the process is running, or has exited and is still in the process table.
bool is_listed(const ProcessHandle& process) {
  if (process.pid <= 0) return false;
  return read_process_status(process.pid).start_stamp == process.start_stamp;
}

/// Returns the processes for which `predicate` still holds after `timeout`.
std::vector<ProcessHandle> wait_while(bool (*predicate)(const ProcessHandle&),
                                      std::vector<ProcessHandle> processes, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (true) {
    std::erase_if(processes, [&](const ProcessHandle& process) { return !predicate(process); });
    if (processes.empty() || Clock::now() >= deadline) return processes;
    std::this_thread::sleep_for(2ms);
  }
}

/// etcd would send its peers' traffic through a proxy that the environment names, and let its heap
/// grow to twice the live data. See journal/decisions/etcd-memory.md.
std::vector<char*> make_environment() {
  static std::string memory_limit = "GOMEMLIMIT=1GiB";
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view name(*variable, std::strcspn(*variable, "="));
    if (!name.ends_with("_proxy") && !name.ends_with("_PROXY")) variables.push_back(*variable);
  }
  variables.push_back(memory_limit.data());  // Go uses the first occurrence of a name.
  variables.push_back(nullptr);
  return variables;
}

}  // namespace

pid_t spawn_process(const ProcessOptions& options, const FileDescriptor& input) {
  constexpr int kLockDescriptor = STDERR_FILENO + 1;
  const FileDescriptor lock = lock_pid_namespace(options.pid_path.parent_path());
  std::vector<std::string> arguments = options.arguments;
  std::vector<char*> pointers(arguments.size() + 1);
  std::transform(arguments.begin(), arguments.end(), pointers.begin(),
                 [](std::string& argument) { return argument.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (input.is_open()) {
    posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  } else {
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  }
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, options.log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&actions, lock.get(), kLockDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kLockDescriptor + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes,
                           options.has_own_session ? POSIX_SPAWN_SETSID : POSIX_SPAWN_SETPGROUP);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, options.program.c_str(), &actions, &attributes,
                                 pointers.data(), make_environment().data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot start " + arguments[0]);
  return pid;
}

void write_pid_file(const std::filesystem::path& path, const ProcessHandle& process) {
  const std::string operation = "cannot write " + path.string();
  const FileDescriptor file(check_system_call(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), operation));
  const int size = check_system_call(
      ::dprintf(file.get(), "%d\n%s\n", process.pid, process.start_stamp.c_str()), operation);
  check_system_call(::ftruncate(file.get(), size), operation);
}

ProcessHandle start_process(const ProcessOptions& options) {
  const pid_t pid = options.fork_server != nullptr ? options.fork_server->fork_process(options)
                                                   : spawn_process(options);
  ProcessHandle process{pid, read_process_status(pid).start_stamp};
  try {
    write_pid_file(options.pid_path, process);
  } catch (const std::exception&) {
    stop_processes({process});
    throw;
  }
  return process;
}

void send_signal(const std::vector<ProcessHandle>& processes, int signal_number) {
  for (const ProcessHandle& process : processes) {
    if (is_running(process)) ::kill(process.pid, signal_number);
  }
}

FileDescriptor open_exit_descriptor(const ProcessHandle& process) {
  FileDescriptor descriptor(static_cast<int>(::syscall(SYS_pidfd_open, process.pid, 0)));
  const int error_number = errno;
  if (!is_running(process)) return {};
  if (descriptor.is_open()) return descriptor;
  throw std::system_error(error_number, std::generic_category(), "pidfd_open");
}

void stop_processes(const std::vector<ProcessHandle>& processes) {
  send_signal(processes, SIGTERM);
  send_signal(processes, SIGCONT);
  std::vector<ProcessHandle> remaining = wait_while(is_running, processes, kTerminateTimeout);
  send_signal(remaining, SIGKILL);
  remaining = wait_while(is_running, remaining, kKillTimeout);
  if (!remaining.empty()) {
    throw std::runtime_error(fmt::format("pid={} did not exit after SIGKILL", remaining[0].pid));
  }
}

void wait_until_reaped(const std::vector<ProcessHandle>& processes) {
  wait_while(is_listed, processes, kReapTimeout);
}

}  // namespace flowring
