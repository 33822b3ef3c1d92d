#include "transport/relay/relay_link.h"

namespace flowring {

bool RelayMessageWriter::write_message(Channel channel, MessageParts parts) {
  Backlog& backlog = backlogs_[to_index(channel)];
  if (backlog.size == 0 && link_->send_message(channel, parts)) {
    return true;
  }
  if (backlog.size >= kMaxRelayBacklogSize) {
    return false;
  }
  backlog.size += backlog.messages.emplace_back(concatenate_bytes(parts)).size();
  return true;
}

void RelayMessageWriter::flush_backlog() {
  for (const Channel channel : kChannels) {
    Backlog& backlog = backlogs_[to_index(channel)];
    while (backlog.size != 0 && link_->send_message(channel, {backlog.messages.front()})) {
      backlog.size -= backlog.messages.front().size();
      backlog.messages.pop_front();
    }
  }
}

}  // namespace flowring
