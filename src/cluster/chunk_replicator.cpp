#include "cluster/chunk_replicator.h"

#include <algorithm>

namespace flowring {
namespace {

/// After a reply that the source does not have the chunk yet.
constexpr Duration kRetryDelay = std::chrono::milliseconds(2);

}  // namespace

void ChunkReplicator::handle_message(NodeId sender, proto::ControlMessage& message, TimePoint now) {
  if (SetChunkId id; message.chunk_request().id().size() == id.size()) {
    std::ranges::copy(message.chunk_request().id(), id.begin());
    if (std::ranges::count(requests_, sender, &decltype(requests_)::value_type::first) == 0) {
      requests_.emplace_back(sender, id);
    }
  } else if (message.has_chunk_data()) {
    if (cache_.add_chunk(std::move(*message.mutable_chunk_data()->mutable_content()))) {
      source_deadline_.reset();
      request_time_ = now;
    } else {
      request_time_ = std::min(request_time_, now + kRetryDelay);
    }
  }
}

TimePoint ChunkReplicator::process_timeouts(TimePoint now) {
  if (!requests_.empty()) {
    serve_request();
  }
  const TimePoint request_time = request_chunk(now);
  return requests_.empty() ? request_time : now;
}

void ChunkReplicator::serve_request() {
  const auto [peer, id] = requests_.front();
  requests_.pop_front();
  if (!channel_.is_blocked(peer)) {
    const auto bytes = cache_.find_bytes(id);
    proto::ControlMessage message;
    message.mutable_chunk_data()->set_content(bytes ? *bytes : "");
    channel_.send_message(peer, message);
  }
}

TimePoint ChunkReplicator::request_chunk(TimePoint now) {
  if (cache_.get_missing_ids().empty()) {
    failed_source_count_ = 0;
    source_deadline_.reset();
    request_time_ = TimePoint::min();
    return TimePoint::max();
  }
  // An entry may have replaced the source.
  if (std::exchange(state_version_, state_.get_version()) != state_.get_version() &&
      select_source() != source_) {
    request_time_ = now;
  }
  if (now < request_time_) {
    return request_time_;
  }
  if (!source_deadline_ || now >= *source_deadline_) {
    failed_source_count_ += source_deadline_ ? 1 : 0;
    source_deadline_ = now + state_.get_settings().heartbeat_interval;
  }
  source_ = select_source();
  if (source_ != kNoNode && !channel_.is_blocked(source_)) {
    const SetChunkId& id = *cache_.get_missing_ids().begin();
    proto::ControlMessage message;
    message.mutable_chunk_request()->set_id(id.data(), id.size());
    channel_.send_message(source_, message);
  }
  request_time_ = *source_deadline_;
  return request_time_;
}

// The parent in the tree comes first, then the leader, then every member that can have chunks.
NodeId ChunkReplicator::select_source() const {
  std::vector<NodeId> sources(2, controller_ != kNoNode ? controller_ : state_.get_leader());
  std::vector<NodeId> tree;
  for (const Member& member : state_.get_members()) {
    const bool is_service_card = member.role == MemberRole::kServiceCard;
    if (member.node_id == self_ && is_service_card && !tree.empty()) {
      sources[0] = tree[(tree.size() - 1) / 2];
    }
    if (is_service_card && member.is_reachable()) {
      tree.push_back(member.node_id);
    }
    if (member.role != MemberRole::kInterfaceCard && member.state != MemberState::kDead) {
      sources.push_back(member.node_id);
    }
  }
  std::erase(sources, self_);
  return sources.empty() ? kNoNode : sources[failed_source_count_ % sources.size()];
}

}  // namespace flowring
