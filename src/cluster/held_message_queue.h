#pragma once

#include <deque>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "wire/message.h"

namespace flowring {

/// Copies of the messages that wait for a ring version (rule 1), in order per link and channel.
class HeldMessageQueue {
 public:
  /// Senders' windows keep a healthy card far below this limit.
  static constexpr std::size_t kMaxHeldBytes = std::size_t{256} << 20U;

  bool is_empty() const { return queues_.empty(); }
  /// Returns whether an earlier message of the same link and channel is held.
  bool has_predecessor(const InboundMessage& message) const {
    return queues_.contains({message.sender, message.channel});
  }

  /// Returns false, and holds nothing, if the total would exceed kMaxHeldBytes.
  bool hold_message(const InboundMessage& message, RingVersion required_version);
  void discard_messages(NodeId sender);
  /// Passes to `deliver` each message that `version` unblocks. `deliver` must not use the queue.
  void release_messages(RingVersion version,
                        const std::function<void(const InboundMessage&)>& deliver);

 private:
  struct HeldMessage {
    RingVersion required_version = 0;
    std::vector<std::byte> bytes;
  };

  std::map<std::pair<NodeId, Channel>, std::deque<HeldMessage>> queues_;
  std::size_t byte_count_ = 0;
};

}  // namespace flowring
