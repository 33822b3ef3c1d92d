#pragma once

#include <limits>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "cluster/control_channel.h"

namespace flowring::test {

/// Keeps each peer's messages until the test takes them.
struct RecordingSink : MessageSink {
  using Bytes = std::vector<std::byte>;

  std::set<NodeId> peers;
  std::map<NodeId, std::vector<Bytes>> messages;
  std::size_t link_capacity = std::numeric_limits<std::size_t>::max();
  bool is_network_congested = false;

  bool is_congested(NodeId /*peer*/, Duration /*timeout*/) const override {
    return is_network_congested;
  }
  void add_peer(NodeId peer, const NodeAddress& /*address*/) override { peers.insert(peer); }
  void remove_peer(NodeId peer) override { peers.erase(peer); }
  void discover_peer(const NodeAddress& /*address*/) override {}

  bool send_message(NodeId peer, Channel /*channel*/,
                    std::initializer_list<ByteSpan> parts) override {
    if (messages[peer].size() >= link_capacity) {
      return false;
    }
    Bytes& bytes = messages[peer].emplace_back();
    for (const ByteSpan part : parts) {
      bytes.insert(bytes.end(), part.begin(), part.end());
    }
    return true;
  }

  /// Passes the segments sent to `peer` to its channel, and returns the messages that they
  /// complete.
  std::vector<proto::ControlMessage> deliver_segments(NodeId peer, ControlChannel& channel) {
    std::vector<proto::ControlMessage> received;
    for (const Bytes& bytes : std::exchange(messages[peer], {})) {
      if (auto message = channel.receive_segment({1, Channel::kControl, bytes})) {
        received.push_back(*message);
      }
    }
    return received;
  }
};

}  // namespace flowring::test
