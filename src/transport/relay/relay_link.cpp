#include "transport/relay/relay_link.h"

#include <cstring>

#include <fmt/core.h>

namespace flowring {
namespace {

constexpr std::size_t kMaxBacklogSize = std::size_t{16} << 20U;

}  // namespace

NodeId compute_relay_node_id(const ClusterKey& cluster_key, const NodeAddress& address) {
  const std::string name = fmt::format("{} {}", address.ip_address, address.port);
  const DerivedKey key = derive_key(cluster_key, "relay node id", std::as_bytes(std::span(name)));
  NodeId node_id = kNoNode;
  std::memcpy(&node_id, key.data(), sizeof node_id);
  return node_id | 1U;
}

bool RelayMessageWriter::write_message(const RelayMessageHeader& header, ByteSpan frame) {
  const ByteSpan prefix = std::as_bytes(std::span(&header, 1));
  if (backlog_.empty() && link_->send_message(Channel::kData, {prefix, frame})) {
    return true;
  }
  if (backlog_size_ >= kMaxBacklogSize) {
    return false;
  }
  std::vector<std::byte>& bytes = backlog_.emplace_back(prefix.begin(), prefix.end());
  bytes.insert(bytes.end(), frame.begin(), frame.end());
  backlog_size_ += bytes.size();
  return true;
}

void RelayMessageWriter::flush_backlog() {
  while (!backlog_.empty() && link_->send_message(Channel::kData, {backlog_.front()})) {
    backlog_size_ -= backlog_.front().size();
    backlog_.pop_front();
  }
}

}  // namespace flowring
