#include "transport/shared_memory/handshake.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>

namespace flowring {
namespace {

constexpr std::size_t kMaxFileCount = 3;

FileDescriptor create_socket() {
  return FileDescriptor(check_system_call(
      ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket(AF_UNIX)"));
}

/// Calls `operation`, which is bind() or connect(), with the abstract address of `node_id`.
int call_with_address(decltype(::connect) operation, const FileDescriptor& socket,
                      const ClusterKey& key, NodeId node_id) {
  const std::string name = fmt::format(
      "flowring-{:02x}", fmt::join(derive_key(key, "socket name", to_bytes(node_id)), ""));
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  name.copy(&address.sun_path[1], name.size());
  return operation(socket.get(), reinterpret_cast<const sockaddr*>(&address),
                   offsetof(sockaddr_un, sun_path) + 1 + name.size());
}

/// The arguments of sendmsg() and recvmsg() for one LinkHello.
struct HelloMessage {
  HelloMessage(LinkHello& hello, std::size_t file_count) : buffer{&hello, sizeof(hello)} {
    header.msg_iov = &buffer;
    header.msg_iovlen = 1;
    header.msg_control = control.data();
    header.msg_controllen = CMSG_LEN(file_count * sizeof(int));
  }

  iovec buffer;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxFileCount * sizeof(int))> control{};
  msghdr header{};
};

}  // namespace

LinkHello make_hello(const ClusterKey& key, NodeId sender, NodeId receiver) {
  const std::array<std::uint64_t, 3> context{kTransportVersion, sender, receiver};
  return {.sender = sender, .proof = derive_key(key, "link hello", to_bytes(context))};
}

NodeId compute_address_node_id(const ClusterKey& cluster_key, const NodeAddress& address) {
  const std::string name = fmt::format("{} {}", address.ip_address, address.port);
  const DerivedKey key = derive_key(cluster_key, "relay node id", std::as_bytes(std::span(name)));
  NodeId node_id = kNoNode;
  std::memcpy(&node_id, key.data(), sizeof node_id);
  return node_id | 1U;
}

FileDescriptor listen_for_local_peers(const ClusterKey& key, NodeId node_id) {
  FileDescriptor socket = create_socket();
  check_system_call(call_with_address(::bind, socket, key, node_id), "bind(AF_UNIX)");
  check_system_call(::listen(socket.get(), SOMAXCONN), "listen(AF_UNIX)");
  return socket;
}

FileDescriptor connect_to_local_peer(const ClusterKey& key, NodeId peer) {
  FileDescriptor socket = create_socket();
  const int result = call_with_address(::connect, socket, key, peer);
  if (result < 0 && errno == ECONNREFUSED) {
    return {};
  }
  check_system_call(result, "connect(AF_UNIX)");
  return is_peer_same_user(socket) ? std::move(socket) : FileDescriptor();
}

bool probe_local_peer(const ClusterKey& key, NodeId peer, std::chrono::milliseconds timeout) {
  const FileDescriptor socket = connect_to_local_peer(key, peer);
  if (socket.is_open()) {
    ::shutdown(socket.get(), SHUT_WR);
  }
  pollfd request{socket.get(), POLLRDHUP, 0};  // poll() ignores a negative descriptor.
  return ::poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

bool is_peer_same_user(const FileDescriptor& socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         credentials.uid == ::geteuid();
}

bool is_closed_by_peer(const FileDescriptor& socket) {
  pollfd request{socket.get(), POLLRDHUP, 0};
  return ::poll(&request, 1, 0) > 0;
}

void send_hello(const FileDescriptor& socket, LinkHello hello, std::span<const int> files) {
  HelloMessage message(hello, files.size());
  auto* control = reinterpret_cast<cmsghdr*>(message.control.data());
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  control->cmsg_len = CMSG_LEN(files.size_bytes());
  std::memcpy(CMSG_DATA(control), files.data(), files.size_bytes());
  if (::sendmsg(socket.get(), &message.header, MSG_NOSIGNAL) < 0 && errno != EPIPE) {
    check_system_call(-1, "sendmsg(SCM_RIGHTS)");
  }
}

ReceivedHello receive_hello(const FileDescriptor& socket) {
  LinkHello hello;
  HelloMessage message(hello, kMaxFileCount);
  const ssize_t size = ::recvmsg(socket.get(), &message.header, MSG_CMSG_CLOEXEC);
  if (size <= 0) {
    return {size < 0 && errno == EAGAIN ? ReceivedHello::Status::kPending
                                        : ReceivedHello::Status::kClosed};
  }
  std::array<int, kMaxFileCount> files{-1, -1, -1};
  const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  if (control != nullptr && control->cmsg_type == SCM_RIGHTS) {
    std::memcpy(files.data(), CMSG_DATA(control), control->cmsg_len - CMSG_LEN(0));
  }
  return {ReceivedHello::Status::kReceived, hello, FileDescriptor(files[0]),
          FileDescriptor(files[1]), FileDescriptor(files[2])};
}

}  // namespace flowring
