#include "daemon/exit_prober.h"

#include <linux/errqueue.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/ip/udp.hpp>
#include <csignal>
#include <cstring>

namespace flowring {
namespace {

using Endpoint = boost::asio::ip::udp::endpoint;

constexpr Duration kProbeInterval = std::chrono::milliseconds(250);
constexpr Duration kConnectTimeout = std::chrono::seconds(2);

/// The socket queues its ICMP errors. Returns a closed one while there is no route to `endpoint`.
FileDescriptor connect_socket(const Endpoint& endpoint, int type) {
  const int family = endpoint.protocol().family();
  FileDescriptor socket(::socket(family, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const int is_enabled = 1;
  if (::setsockopt(socket.get(), family == AF_INET ? IPPROTO_IP : IPPROTO_IPV6,
                   family == AF_INET ? IP_RECVERR : IPV6_RECVERR, &is_enabled,
                   sizeof is_enabled) != 0 ||
      (::connect(socket.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS)) {
    return {};
  }
  return socket;
}

/// Empties the error queue, and returns whether it had a "port unreachable" from `endpoint`'s host.
bool receive_port_unreachable(const FileDescriptor& socket, const Endpoint& endpoint) {
  bool is_unreachable = false;
  while (true) {
    alignas(cmsghdr) std::array<char, 256> control{};
    msghdr message{};
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    if (::recvmsg(socket.get(), &message, MSG_ERRQUEUE) < 0) return is_unreachable;
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    if (header == nullptr) continue;
    sock_extended_err error{};
    Endpoint sender;
    std::memcpy(&error, CMSG_DATA(header), sizeof error);
    std::memcpy(sender.data(), CMSG_DATA(header) + sizeof error, endpoint.size());
    is_unreachable |= error.ee_errno == ECONNREFUSED && sender.address() == endpoint.address();
  }
}

/// Returns whether the SYN of `socket` got an RST, and not a SYN-ACK or an ICMP error.
bool is_syn_reset(const FileDescriptor& socket) {
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  msghdr message{};
  return error == ECONNREFUSED && ::recvmsg(socket.get(), &message, MSG_ERRQUEUE) < 0;
}

bool is_connect_finished(const FileDescriptor& socket) {
  pollfd request{socket.get(), POLLOUT, 0};
  return ::poll(&request, 1, 0) == 1;
}

}  // namespace

// The kernel answers also while the card is paused. Once the accept queue is full, it drops each
// SYN, which proves no exit either.
FileDescriptor listen_for_exit_probes(const NodeAddress& address) {
  boost::system::error_code error;
  const Endpoint endpoint(boost::asio::ip::make_address(address.ip_address, error), address.port);
  FileDescriptor socket(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  if (error ||
      ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) != 0 ||
      ::bind(socket.get(), endpoint.data(), endpoint.size()) != 0 ||
      ::listen(socket.get(), 1) != 0) {
    return {};
  }
  return socket;
}

bool ExitProber::poll_exit(const Member& member, TimePoint now) {
  if (member.address.host == local_host_ && ::kill(static_cast<pid_t>(member.pid), 0) != 0 &&
      errno == ESRCH) {
    return true;
  }
  Probe& probe = probes_[member.node_id];
  boost::system::error_code error;
  const Endpoint endpoint(boost::asio::ip::make_address(member.address.ip_address, error),
                          member.address.port);
  if (error || probe.step == Step::kConfirmed) return probe.step == Step::kConfirmed;
  if (probe.step == Step::kStream) {
    const bool is_finished = is_connect_finished(probe.socket);
    if (is_finished && is_syn_reset(probe.socket)) {
      probe = {.step = Step::kConfirmed};
    } else if (is_finished || now >= probe.send_time + kConnectTimeout) {
      probe = {.send_time = now};
    }
  } else if (receive_port_unreachable(probe.socket, endpoint)) {
    probe = {
        .socket = connect_socket(endpoint, SOCK_STREAM), .send_time = now, .step = Step::kStream};
  } else if (now >= probe.send_time + kProbeInterval) {
    probe.send_time = now;
    if (!probe.socket.is_open()) probe.socket = connect_socket(endpoint, SOCK_DGRAM);
    ::send(probe.socket.get(), "", 1, 0);
  }
  return probe.step == Step::kConfirmed;
}

}  // namespace flowring
