#pragma once

#include <optional>
#include <vector>

#include "transport/relay/relay_link.h"
#include "transport/shared_memory/shared_memory_endpoint.h"

namespace flowring {

/// A node's side of the link to its host's relay. Frames are dropped while the relay is down, and
/// the link reopens when it returns. Not thread-safe.
class RelayClient {
 public:
  /// Both arguments must outlive the client. Requires `context.config.relay_port` != 0.
  RelayClient(LinkContext& context, SharedMemoryEndpoint& shared_memory);

  void send_frame(const SocketAddress& destination, ByteSpan frame);

  /// Takes the relay's events from the context. Call after SharedMemoryEndpoint::poll_sockets().
  void consume_events();

  /// Removes the relay's messages from `messages`, and returns their frames. These are valid as
  /// long as the messages were, and until the next call.
  std::span<const ReceivedDatagram> extract_frames(std::vector<InboundMessage>& messages);

  /// Opens the link if that is due, and retries buffered frames.
  void flush_output();
  /// Returns when flush_output() next has work.
  TimePoint get_deadline() const;

 private:
  void open_link();

  LinkContext& context_;
  SharedMemoryEndpoint& shared_memory_;
  NodeId relay_node_id_;
  /// Present while the link is open.
  std::optional<RelayMessageWriter> writer_;
  TimePoint next_open_time_{};
  std::vector<ReceivedDatagram> frames_;
};

}  // namespace flowring
