#include "cli/launcher/etcd.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

namespace flowring {
namespace {

/// Returns a loopback port that refuses connections until the process exits.
std::uint16_t reserve_closed_port() {
  sockaddr_in address{
      .sin_family = AF_INET, .sin_port = 0, .sin_addr = {htonl(INADDR_LOOPBACK)}, .sin_zero = {}};
  socklen_t size = sizeof address;
  const int socket = ::socket(AF_INET, SOCK_STREAM, 0);
  if (::bind(socket, reinterpret_cast<sockaddr*>(&address), size) != 0 ||
      ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    std::abort();
  }
  return ntohs(address.sin_port);
}

/// As in a process without a Launch, which ignores the signal.
void restore_default_pipe_signal() {
  std::signal(SIGPIPE, SIG_DFL);
  sigset_t signals;
  sigemptyset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
}

/// Writes as the HTTP library does after a member has closed the connection. Returns `errno`.
int write_to_closed_connection() {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) != 0) return errno;
  ::close(sockets[1]);
  return ::write(sockets[0], "x", 1) < 0 ? errno : 0;
}

TEST(EtcdDeathTest, request_protects_its_thread_from_sigpipe) {
  for (const auto send_request : {is_etcd_healthy, is_etcd_started}) {
    const auto run_child = [&] {
      restore_default_pipe_signal();
      const std::uint16_t port = reserve_closed_port();
      send_request(ClusterDirectory(testing::TempDir() + "absent"), {"127.0.0.1", port, port});
      ::_exit(write_to_closed_connection());
    };
    EXPECT_EXIT(run_child(), testing::ExitedWithCode(EPIPE), "");
  }
}

}  // namespace
}  // namespace flowring
