#pragma once

#include <optional>

#include "transport/relay/relay_link.h"
#include "transport/shared_memory/shared_memory_endpoint.h"

namespace flowring {

/// A node's side of the link to one of its host's relays. The link reopens when the relay returns.
/// Not thread-safe.
class RelayClient {
 public:
  /// `context` and `shared_memory` must outlive the client. Requires `context.config.relay_port` !=
  /// 0.
  RelayClient(LinkContext& context, SharedMemoryEndpoint& shared_memory, std::uint32_t relay_index);

  NodeId get_relay_node_id() const { return relay_node_id_; }

  /// Returns false, and queues nothing, if the relay is down or overloaded.
  bool send_message(Channel channel, MessageParts parts);

  /// Takes the relay's events from the context. Call after SharedMemoryEndpoint::poll_sockets().
  /// Returns whether the link has closed.
  bool consume_events();

  /// Retries buffered messages, or opens the link if that is due. Returns whether it opened.
  bool flush_output();
  /// Returns when flush_output() next has work.
  TimePoint get_deadline() const;

 private:
  void open_link();

  LinkContext& context_;
  SharedMemoryEndpoint& shared_memory_;
  std::uint16_t relay_port_;
  NodeId relay_node_id_;
  /// Present while the link is open.
  std::optional<RelayMessageWriter> writer_;
  TimePoint next_open_time_{};
};

}  // namespace flowring
