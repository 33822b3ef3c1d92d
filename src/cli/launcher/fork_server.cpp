#include "cli/launcher/fork_server.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <sstream>

// A request is a sequence of null-terminated fields: the session flag, the log's path and the
// arguments. Its reply is the child's pid, or a negative errno.

namespace flowring {
namespace {

constexpr std::string_view kServerArgument = "--fork-server";
constexpr std::size_t kMaxRequestSize = 16384;
/// By how much a later command line may exceed the first before `ps` shows it truncated.
constexpr std::size_t kSpareTitleSize = 16;

std::string join_fields(std::span<const std::string> fields) {
  std::string text;
  for (const std::string& field : fields) (text += field) += '\0';
  return text;
}

/// Returns no fields once the launcher has closed the socket.
std::vector<std::string> receive_request() {
  std::string request(kMaxRequestSize, '\0');
  request.resize(std::max<ssize_t>(::recv(STDIN_FILENO, request.data(), request.size(), 0), 0));
  std::vector<std::string> fields;
  std::istringstream input(request);
  for (std::string field; std::getline(input, field, '\0');) fields.push_back(field);
  return fields;
}

/// Overwrites the contiguous strings of `arguments`, which the kernel reports as the command line.
void set_process_title(std::span<char*> arguments, std::string title) {
  title.resize(arguments.back() + std::strlen(arguments.back()) - arguments.front());
  std::ranges::copy(title, arguments.front());
}

void detach_child(const FileDescriptor& log, bool has_own_session) {
  const FileDescriptor input(check_system_call(::open("/dev/null", O_RDONLY), "open /dev/null"));
  ::dup2(input.get(), STDIN_FILENO);
  ::dup2(log.get(), STDOUT_FILENO);
  ::dup2(log.get(), STDERR_FILENO);
  check_system_call(has_own_session ? ::setsid() : ::setpgid(0, 0), "setsid or setpgid");
}

}  // namespace

ForkServer::~ForkServer() {
  socket_ = {};
  if (server_pid_ != 0) ::waitpid(server_pid_, nullptr, 0);
}

void ForkServer::start_server(const ProcessOptions& options) {
  std::array<int, 2> sockets{};
  check_system_call(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()),
                    "socketpair");
  socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor server_socket(sockets[1]);
  const std::size_t padding_size =
      join_fields(std::span(options.arguments).subspan(1)).size() + kSpareTitleSize;
  ProcessOptions server = options;
  server.arguments = {options.arguments.front(), std::string(kServerArgument)};
  server.arguments.back().resize(std::max(padding_size, kServerArgument.size()), ' ');
  server.has_own_session = false;
  server_pid_ = spawn_process(server, server_socket);
}

pid_t ForkServer::fork_process(const ProcessOptions& options) {
  if (server_pid_ == 0) start_server(options);
  const std::string operation = "cannot start " + options.arguments.front();
  const std::string request = join_fields(std::array<std::string, 2>{
                                  options.has_own_session ? "1" : "0", options.log_path}) +
                              join_fields(options.arguments);
  check_system_call(::send(socket_.get(), request.data(), request.size(), MSG_NOSIGNAL), operation);
  pid_t pid = -EPIPE;
  check_system_call(TEMP_FAILURE_RETRY(::recv(socket_.get(), &pid, sizeof pid, 0)), operation);
  if (pid < 0) throw std::system_error(-pid, std::generic_category(), operation);
  return pid;
}

std::vector<std::string> serve_fork_requests(std::span<char*> arguments) {
  if (arguments.size() != 2 || !std::string_view(arguments[1]).starts_with(kServerArgument)) {
    return {arguments.begin(), arguments.end()};
  }
  for (std::vector<std::string> fields; (fields = receive_request()).size() > 2;) {
    const FileDescriptor log(
        ::open(fields[1].c_str(), O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR));
    const pid_t pid = log.is_open() ? ::fork() : -1;
    if (pid == 0) {
      detach_child(log, fields[0] == "1");
      fields.erase(fields.begin(), fields.begin() + 2);
      set_process_title(arguments, join_fields(fields));
      return fields;
    }
    const pid_t reply = pid > 0 ? pid : -errno;
    ::send(STDIN_FILENO, &reply, sizeof reply, MSG_NOSIGNAL);
  }
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace flowring
