#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/launcher/process.h"

namespace flowring {

/// Starts commands of this executable by forking one new instance of it. Their address space layout
/// is random, but the same, so those that share a core also share its branch predictions. See
/// journal/decisions/crowded-hosts.md. Not thread-safe.
class ForkServer {
 public:
  ForkServer() = default;
  /// Ends the server, whose children keep running.
  ~ForkServer();

  /// As spawn_process(), for the `options.program` of the first call. Throws std::system_error.
  pid_t fork_process(const ProcessOptions& options);

 private:
  void start_server(const ProcessOptions& options);

  FileDescriptor socket_;
  pid_t server_pid_ = 0;
};

/// Call with the arguments of main(), before any thread is started. In a ForkServer's process, it
/// returns only in each child, with that child's arguments. Otherwise it returns `arguments`.
std::vector<std::string> serve_fork_requests(std::span<char*> arguments);

}  // namespace flowring
