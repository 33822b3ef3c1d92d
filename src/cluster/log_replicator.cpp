#include "cluster/log_replicator.h"

#include <algorithm>

#include "cluster/relay_groups.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxRecentEntryCount = 4096;
constexpr std::size_t kMaxRecentBytes = std::size_t{2} << 20U;
constexpr std::size_t kMaxDirectEntryCount = 96;
constexpr std::size_t kMaxDirectSnapshotCount = 8;

/// A missing entry is usually already in flight from the controller, whose broadcast takes longer
/// in a larger cluster. A snapshot costs the polling thread of its source milliseconds.
Duration compute_fetch_delay(const ClusterState& state) {
  using namespace std::chrono_literals;
  if (state.get_version() == 0) {
    return state.get_settings().heartbeat_timeout / 4;
  }
  return std::max<Duration>(1ms, 30us * std::ssize(state.get_members()));
}

/// Returns true for a card that has joined at `first_version` or later.
bool is_new_card(const Member& member, RingVersion first_version) {
  return member.joined_version >= first_version && member.role != MemberRole::kController &&
         member.state != MemberState::kDead;
}

class MissingChunkError : public std::exception {};

}  // namespace

LogReplicator::LogReplicator(NodeId self, ClusterState& state, MessageSink& sink,
                             ControlChannel& channel, ChangeHandler change_handler)
    : self_(self),
      state_(state),
      sink_(sink),
      channel_(channel),
      change_handler_(std::move(change_handler)) {}

void LogReplicator::apply_entry(std::string entry_bytes, TimePoint now) {
  const std::uint64_t previous_history_hash = state_.get_history_hash();
  const StateChange change =
      state_.apply_entry(entry_bytes, std::bind_front(&LogReplicator::check_activation, this));
  while (recent_entries_.size() >= kMaxRecentEntryCount || recent_byte_count_ > kMaxRecentBytes) {
    recent_byte_count_ -= recent_entries_.front().bytes.size();
    recent_entries_.pop_front();
  }
  recent_byte_count_ += entry_bytes.size();
  recent_entries_.push_back({std::move(entry_bytes), previous_history_hash});
  finish_change(change, now);
  if (change.has_member_change && state_.get_leader() != self_) {
    send_first_snapshots(now);
  }
}

void LogReplicator::apply_snapshot(std::string_view snapshot_bytes, TimePoint now) {
  const StateChange change = state_.apply_snapshot(
      snapshot_bytes, std::bind_front(&LogReplicator::check_activation, this));
  recent_entries_.clear();
  recent_byte_count_ = 0;
  if (fetch_) {
    fetch_->request_time = now;  // Entries that overtook the snapshot have been discarded.
  }
  finish_change(change, now);
}

void LogReplicator::check_activation(const StoredSets& sets) {
  if (chunk_cache_ != nullptr && !chunk_cache_->has_chunks(sets)) {
    chunk_cache_->set_pending_sets(sets);
    throw MissingChunkError();
  }
}

void LogReplicator::finish_change(const StateChange& change, TimePoint now) {
  snapshot_bytes_.reset();
  if (state_.get_leader() != self_) {
    first_unpublished_version_ = state_.get_version();
  }
  if (const VersionedPolicy& policy = state_.get_active_policy();
      std::exchange(active_policy_version_, policy.version) != policy.version) {
    if (set_activation_version_ != 0) {
      min_replay_version_ = set_activation_version_;
      responses_.clear();
    }
    set_activation_version_ = policy.sets.empty() ? 0 : state_.get_version();
  }
  if (fetch_ && fetch_->version <= state_.get_version()) {
    fetch_.reset();
  }
  if (change.has_member_change) {
    synchronize_peers();
    std::erase_if(responses_, [&](const auto& item) { return item.second.expiry_time <= now; });
  }
  change_handler_(change, now);
}

void LogReplicator::synchronize_peers() {
  for (const NodeId peer : std::vector(peers_.begin(), peers_.end())) {
    if (state_.is_confirmed_dead(peer)) {
      peers_.erase(peer);
      forget_peer(peer);
      sink_.remove_peer(peer);
    }
  }
  const Member* self = state_.find_member(self_);
  for (const Member& member : state_.get_all_members()) {
    // The client protocol owns the link between an embedded and a standalone interface card.
    const bool is_client_link = self != nullptr && self->role == member.role &&
                                (self->is_embedded() || member.is_embedded());
    // An embedded card opens its links, because only it knows whether its host has a relay.
    if (member.state != MemberState::kDead && member.node_id != self_ && !is_client_link &&
        peers_.insert(member.node_id).second && !member.is_embedded()) {
      sink_.add_peer(member.node_id, member.address);
    }
  }
}

void LogReplicator::publish_last_entry(TimePoint now) {
  std::vector<const Member*> recipients;
  for (const Member& member : state_.get_members()) {
    if (member.state != MemberState::kDead && member.node_id != self_ &&
        !is_new_card(member, state_.get_version())) {
      recipients.push_back(&member);
    }
  }
  proto::ControlMessage message = make_entries_message(recent_entries_.empty() ? 0 : 1);
  broadcast_message(recipients, kMaxDirectEntryCount, message);
  // An application may not be polling, so an embedded card is in no relay group.
  std::vector<NodeId> embedded_cards;
  for (const Member& member : state_.get_embedded_members()) {
    if (is_new_card(member, state_.get_version())) {
      responses_.erase(member.node_id);
      send_missing_entries(member.node_id, 0, now);
    } else {
      embedded_cards.push_back(member.node_id);
    }
  }
  if (!embedded_cards.empty()) {
    channel_.send_message(embedded_cards, message);
  }
  send_first_snapshots(now);
  first_unpublished_version_ = state_.get_version() + 1;
}

// The snapshots of a mass join would saturate the network of the leader's host.
NodeId LogReplicator::select_snapshot_source(const Member& card) const {
  const Member* leader = state_.find_member(state_.get_leader());
  const bool prefers_leader = state_.get_members().size() <= kMaxDirectEntryCount ||

                              (leader != nullptr && leader->address.host == card.address.host);
  const NodeId source =
      prefers_leader ? kNoNode : find_local_snapshot_source(card, state_.get_members());
  return source != kNoNode ? source : state_.get_leader();
}

void LogReplicator::send_first_snapshots(TimePoint now) {
  std::vector<const Member*> cards;
  for (const Member& member : state_.get_members()) {
    if (is_new_card(member, first_unpublished_version_) &&
        select_snapshot_source(member) == self_) {
      cards.push_back(&member);
      record_response(member.node_id, now);
    }
  }
  if (!cards.empty()) {
    const bool is_large = state_.get_members().size() > kMaxDirectEntryCount;
    broadcast_message(cards, is_large ? kMaxDirectSnapshotCount : kMaxDirectEntryCount,
                      make_snapshot_message());
  }
}

void LogReplicator::broadcast_message(const std::vector<const Member*>& recipients,
                                      std::size_t max_direct_count, proto::ControlMessage message) {
  for (const RelayGroup& group : make_relay_groups(recipients, max_direct_count)) {
    message.mutable_log_data()->mutable_relay_targets()->Assign(group.targets.begin(),
                                                                group.targets.end());
    channel_.send_message(group.relays, message);
  }
}

void LogReplicator::handle_message(NodeId sender, proto::ControlMessage& message, TimePoint now) {
  if (message.has_log_request()) {
    if (message.log_request().has_dropped_entries()) {
      responses_.erase(sender);
    }
    send_missing_entries(sender, message.ring_version(), now);
  } else if (message.has_log_data()) {
    try {
      handle_log_data(sender, message, now);
    } catch (const MissingChunkError&) {
      deferred_data_.emplace(sender, message);
    } catch (const LogError&) {
      ++rejected_count_;
    }
  }
}

void LogReplicator::handle_log_data(NodeId sender, proto::ControlMessage& message, TimePoint now) {
  proto::LogData& data = *message.mutable_log_data();
  // Older data must not replace the deferred data.
  const auto is_new = [&] {
    return data.last_version() > state_.get_version() &&
           (!deferred_data_ ||
            data.last_version() >= deferred_data_->second.log_data().last_version());
  };
  // A new card needs the snapshot's member list to relay it.
  if (!data.snapshot().empty() && is_new()) {
    apply_snapshot(data.snapshot(), now);
  }
  if (!data.relay_targets().empty()) {
    std::vector<NodeId> targets(data.relay_targets().begin(), data.relay_targets().end());
    std::erase_if(targets, [&](NodeId target) { return !peers_.contains(target); });
    data.clear_relay_targets();
    channel_.send_message(targets, message);
  }
  if (!is_new()) {
    return;
  }
  const std::int64_t missing_count = data.last_version() - state_.get_version();
  if (missing_count > data.entries_size()) {
    note_peer_version(sender, data.last_version(), now);
  } else {
    for (auto entry = data.mutable_entries()->end() - missing_count;
         entry != data.mutable_entries()->end(); ++entry) {
      apply_entry(*entry, now);
    }
  }
}

void LogReplicator::send_missing_entries(NodeId peer, RingVersion peer_version, TimePoint now) {
  if (const auto found = responses_.find(peer);
      found != responses_.end() && now < found->second.expiry_time) {
    peer_version = std::max(peer_version, found->second.version);
  }
  if (peer_version >= state_.get_version() || channel_.is_blocked(peer)) {
    return;
  }
  const std::size_t missing_count = state_.get_version() - peer_version;
  const bool needs_snapshot =
      peer_version < min_replay_version_ || missing_count > recent_entries_.size();
  proto::ControlMessage message =
      needs_snapshot ? make_snapshot_message() : make_entries_message(missing_count);
  channel_.send_message(peer, message);
  record_response(peer, now);
}

void LogReplicator::record_response(NodeId peer, TimePoint now) {
  responses_[peer] = {state_.get_version(), now + state_.get_settings().heartbeat_timeout};
}

proto::ControlMessage LogReplicator::make_snapshot_message() {
  if (!snapshot_bytes_) {
    snapshot_bytes_ = state_.serialize_snapshot();
  }
  proto::ControlMessage message = make_entries_message(0);
  message.mutable_log_data()->set_snapshot(*snapshot_bytes_);
  return message;
}

proto::ControlMessage LogReplicator::make_entries_message(std::size_t entry_count) const {
  proto::ControlMessage message;
  message.mutable_log_data()->set_last_version(state_.get_version());
  for (std::size_t index = recent_entries_.size() - entry_count; index < recent_entries_.size();
       ++index) {
    message.mutable_log_data()->add_entries(recent_entries_[index].bytes);
  }
  return message;
}

void LogReplicator::note_peer_version(NodeId peer, RingVersion version, TimePoint now) {
  if (version <= state_.get_version()) {
    return;
  }
  const Settings& settings = state_.get_settings();
  if (!fetch_) {
    fetch_ = Fetch{};
    fetch_->request_time = now + compute_fetch_delay(state_);
  }
  fetch_->version = std::max(fetch_->version, version);
  fetch_->source = peer;
  fetch_->has_dropped_entries |= deferred_data_.has_value();
  fetch_->expiry_time = now + settings.heartbeat_timeout;
}

void LogReplicator::forget_peer(NodeId peer) {
  responses_.erase(peer);
  channel_.forget_peer(peer);
}

TimePoint LogReplicator::process_timeouts(TimePoint now) {
  if (deferred_data_ && chunk_cache_->has_pending_chunks()) {
    auto [sender, message] = *std::exchange(deferred_data_, std::nullopt);
    handle_message(sender, message, now);
    return now;
  }
  if (!fetch_) {
    return TimePoint::max();
  }
  if (now >= fetch_->request_time) {
    proto::ControlMessage message;
    message.mutable_log_request()->set_has_dropped_entries(fetch_->has_dropped_entries &&
                                                           !deferred_data_);
    const bool asks_leader =
        fetch_->attempt_count++ % 2 == 1 && peers_.contains(state_.get_leader());
    const NodeId source = asks_leader ? state_.get_leader() : fetch_->source;
    if (!channel_.is_blocked(source)) {
      channel_.send_message(source, message);
    }
    if (now >= fetch_->expiry_time) {
      fetch_.reset();
      return TimePoint::max();
    }
    fetch_->request_time =
        now + std::max(state_.get_settings().suspicion_timeout / 4, compute_fetch_delay(state_));
  }
  return fetch_->request_time;
}

std::optional<std::uint64_t> LogReplicator::find_history_hash(RingVersion version) const {
  if (version > state_.get_version() || state_.get_version() - version > recent_entries_.size()) {
    return std::nullopt;
  }
  const std::size_t age = state_.get_version() - version;
  return age == 0 ? state_.get_history_hash()
                  : recent_entries_[recent_entries_.size() - age].previous_history_hash;
}

}  // namespace flowring
