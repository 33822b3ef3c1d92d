#pragma once

#include <deque>
#include <vector>

#include "transport/udp/frame.h"
#include "transport/udp/udp_socket.h"

// The shared memory link between a node and its host's relay. A message is a RelayMessageHeader
// and one UDP frame. A node's first message has no frame, and registers its port.

namespace flowring {

struct RelayMessageHeader {
  /// The frame's destination in a message to the relay, and its source in a message from it.
  SocketAddress remote_address;
  std::uint32_t local_port = 0;
};

inline constexpr std::size_t kMaxRelayedFrameSize = kMaxMessageSize - sizeof(RelayMessageHeader);

/// A datagram between two relays is a sequence of these headers, each followed by its frame.
struct BundleItemHeader {
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint16_t frame_size = 0;
};

/// Returns the node id under which the relay at `address` accepts shared memory links.
NodeId compute_relay_node_id(const ClusterKey& cluster_key, const NodeAddress& address);

/// Writes messages to a link in order, and buffers a bounded burst while the link is full.
class RelayMessageWriter {
 public:
  /// `link` must stay valid until the last call.
  explicit RelayMessageWriter(Link& link) : link_(&link) {}

  /// Returns false if the message was dropped.
  bool write_message(const RelayMessageHeader& header, ByteSpan frame);
  void flush_backlog();
  bool has_backlog() const { return !backlog_.empty(); }

 private:
  Link* link_;
  std::deque<std::vector<std::byte>> backlog_;
  std::size_t backlog_size_ = 0;
};

}  // namespace flowring
