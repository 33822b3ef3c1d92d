#include "transport/relay/relay_link.h"

#include <cstring>

#include <fmt/core.h>

namespace flowring {

NodeId compute_relay_node_id(const ClusterKey& cluster_key, const NodeAddress& address) {
  const std::string name = fmt::format("{} {}", address.ip_address, address.port);
  const DerivedKey key = derive_key(cluster_key, "relay node id", std::as_bytes(std::span(name)));
  NodeId node_id = kNoNode;
  std::memcpy(&node_id, key.data(), sizeof node_id);
  return node_id | 1U;
}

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
