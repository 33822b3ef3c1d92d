#include "cluster/held_message_queue.h"

namespace flowring {

bool HeldMessageQueue::hold_message(const InboundMessage& message, RingVersion required_version) {
  if (byte_count_ + message.bytes.size() > kMaxHeldBytes) {
    return false;
  }
  byte_count_ += message.bytes.size();
  queues_[{message.sender, message.channel}].push_back(
      {required_version, {message.bytes.begin(), message.bytes.end()}});
  return true;
}

void HeldMessageQueue::discard_messages(NodeId sender) {
  for (const Channel channel : {Channel::kControl, Channel::kData}) {
    for (const HeldMessage& message : queues_[{sender, channel}]) {
      byte_count_ -= message.bytes.size();
    }
    queues_.erase({sender, channel});
  }
}

void HeldMessageQueue::release_messages(RingVersion version,
                                        const std::function<void(const InboundMessage&)>& deliver) {
  for (auto& [link, queue] : queues_) {
    while (!queue.empty() && queue.front().required_version <= version) {
      deliver({link.first, link.second, queue.front().bytes});
      byte_count_ -= queue.front().bytes.size();
      queue.pop_front();
    }
  }
  std::erase_if(queues_, [](const auto& item) { return item.second.empty(); });
}

}  // namespace flowring
