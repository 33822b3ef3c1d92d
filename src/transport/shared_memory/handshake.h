#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <span>

#include "transport/cluster_key.h"
#include "transport/file_descriptor.h"
#include "wire/message.h"

// The non-blocking Unix sockets over which two nodes of a host exchange their memory files.
// A node listens on an abstract name that is derived from the cluster key and its NodeId.

namespace flowring {

/// The first bytes in each direction of a connection.
struct LinkHello {
  std::uint16_t version = kTransportVersion;
  std::array<std::uint16_t, 3> reserved{};
  NodeId sender = kNoNode;
  DerivedKey proof{};

  bool operator==(const LinkHello&) const = default;
};

struct ReceivedHello {
  enum class Status : std::uint8_t { kPending, kClosed, kReceived };

  Status status = Status::kPending;
  LinkHello hello{};
  FileDescriptor status_file{};
  FileDescriptor wakeup_event{};
  FileDescriptor link_file{};  ///< Only from the node that connected.
};

LinkHello make_hello(const ClusterKey& key, NodeId sender, NodeId receiver);

/// Returns the id under which the relay or controller at `address` listens in every incarnation.
NodeId compute_address_node_id(const ClusterKey& cluster_key, const NodeAddress& address);

/// Throws std::system_error.
FileDescriptor listen_for_local_peers(const ClusterKey& key, NodeId node_id);

/// Returns no descriptor if `peer` does not listen in this network namespace as this user.
/// Throws std::system_error for a temporary failure, such as a full backlog.
FileDescriptor connect_to_local_peer(const ClusterKey& key, NodeId peer);

/// Opens a connection and ends it without a hello. Returns true if the polling thread of `peer`
/// closes it too, and otherwise false after `timeout`. Throws as connect_to_local_peer() does.
bool probe_local_peer(const ClusterKey& key, NodeId peer, std::chrono::milliseconds timeout);

bool is_peer_same_user(const FileDescriptor& socket);
bool is_closed_by_peer(const FileDescriptor& socket);

/// Sends `hello` with `files`, in the order of ReceivedHello's members. A closed connection is not
/// an error, since the socket reports it later. Throws std::system_error.
void send_hello(const FileDescriptor& socket, LinkHello hello, std::span<const int> files);

/// Does not validate the result.
ReceivedHello receive_hello(const FileDescriptor& socket);

}  // namespace flowring
