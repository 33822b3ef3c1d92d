#include "daemon/exit_prober.h"

#include <sys/socket.h>

#include <boost/asio/ip/udp.hpp>
#include <csignal>

namespace flowring {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(250);

/// Returns a closed descriptor while there is no route to `address`.
FileDescriptor connect_udp_socket(const NodeAddress& address) {
  boost::system::error_code error;
  const boost::asio::ip::udp::endpoint endpoint(
      boost::asio::ip::make_address(address.ip_address, error), address.port);
  FileDescriptor socket(
      ::socket(endpoint.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (error || ::connect(socket.get(), endpoint.data(), endpoint.size()) != 0) return {};
  return socket;
}

}  // namespace

bool ExitProber::poll_exit(const Member& member, TimePoint now) {
  if (member.address.host == local_host_ && ::kill(static_cast<pid_t>(member.pid), 0) != 0 &&
      errno == ESRCH) {
    return true;
  }
  Probe& probe = probes_[member.node_id];
  if (!probe.is_refused && now >= probe.send_time) {
    probe.send_time = now + kProbeInterval;
    if (!probe.socket.is_open()) probe.socket = connect_udp_socket(member.address);
    // A connected socket returns the ICMP error of an earlier datagram.
    probe.is_refused = ::send(probe.socket.get(), "", 1, 0) < 0 && errno == ECONNREFUSED;
    if (probe.is_refused) probe.socket = {};
  }
  return probe.is_refused;
}

}  // namespace flowring
