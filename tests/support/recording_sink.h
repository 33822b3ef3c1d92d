#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "wire/message.h"

namespace flowring {

using MessageBytes = std::vector<std::byte>;

inline MessageBytes join_parts(std::initializer_list<ByteSpan> parts) {
  MessageBytes bytes;
  for (const ByteSpan part : parts) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  return bytes;
}

/// Stores the output of a state machine for a test to inspect.
class RecordingSink final : public MessageSink {
 public:
  void add_peer(NodeId /*peer*/, const NodeAddress& /*address*/) override {}
  void remove_peer(NodeId peer) override {
    removed_peers.insert(peer);
    messages_.erase(peer);
  }
  void discover_peer(const NodeAddress& address) override {
    discovered_addresses.push_back(address);
  }
  bool send_message(NodeId peer, Channel /*channel*/,
                    std::initializer_list<ByteSpan> parts) override {
    if (blocked_peers.contains(peer)) {
      return false;
    }
    messages_[peer].push_back(join_parts(parts));
    if (nearly_full_peers.erase(peer) != 0) {
      blocked_peers.insert(peer);
    }
    return true;
  }

  std::vector<MessageBytes> take_messages(NodeId peer) {
    return std::exchange(messages_[peer], {});
  }

  std::set<NodeId> blocked_peers;
  /// These become blocked after one more message.
  std::set<NodeId> nearly_full_peers;
  std::set<NodeId> removed_peers;
  std::vector<NodeAddress> discovered_addresses;

 private:
  std::map<NodeId, std::vector<MessageBytes>> messages_;
};

}  // namespace flowring
