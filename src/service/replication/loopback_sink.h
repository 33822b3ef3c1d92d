#pragma once

#include <utility>
#include <vector>

#include "wire/message.h"

namespace flowring {

/// Keeps the messages that a node sends to itself, and passes on all others. A card that recovers
/// from its own retired copy thus uses the same stream as for any other source.
class LoopbackSink final : public MessageSink {
 public:
  LoopbackSink(NodeId node_id, MessageSink& sink) : node_id_(node_id), sink_(sink) {}

  void add_peer(NodeId peer, const NodeAddress& address) override { sink_.add_peer(peer, address); }
  void remove_peer(NodeId peer) override { sink_.remove_peer(peer); }
  void discover_peer(const NodeAddress& address) override { sink_.discover_peer(address); }
  Duration get_queueing_delay(NodeId peer) const override { return sink_.get_queueing_delay(peer); }

  bool send_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts) override {
    if (peer != node_id_) {
      return sink_.send_message(peer, channel, parts);
    }
    messages_.push_back(concatenate_bytes(parts));
    return true;
  }

  bool has_messages() const { return !messages_.empty(); }
  std::vector<std::vector<std::byte>> take_messages() { return std::exchange(messages_, {}); }

 private:
  NodeId node_id_;
  MessageSink& sink_;
  std::vector<std::vector<std::byte>> messages_;
};

}  // namespace flowring
