#include "cluster/member_agent.h"

#include <algorithm>

#include "cluster/chunk_replicator.h"
#include "cluster/controller_session.h"
#include "cluster/held_message_queue.h"
#include "cluster/log_codec.h"
#include "cluster/log_replicator.h"
#include "cluster/report_codec.h"

namespace flowring {

/// The parts that need Protocol Buffers, which member_agent.h keeps from its includers.
class MemberAgent::Implementation {
 public:
  Implementation(MemberAgent& agent, MessageSink& sink, Listener& listener)
      : agent_(agent),
        sink_(sink),
        listener_(listener),
        channel_(sink, agent.state_, is_embedded_card(agent.config_.card_id)),
        replicator_(
            agent.config_.node_id, agent.state_, sink, channel_,
            [this](const StateChange& change, TimePoint now) { handle_state_change(change, now); }),
        session_(agent.config_, agent.state_, sink, channel_,
                 [this](CardStatistics& statistics) { fill_statistics(statistics); }) {
    if (is_service_card()) {
      replicator_.require_chunks(agent.chunk_cache_);
    }
  }

  ControllerSession& get_session() { return session_; }
  bool has_held_messages() const { return !held_messages_.is_empty(); }

  bool admit_message(const InboundMessage& message, TimePoint now) {
    const auto* header = ByteReader(message.bytes).read_value<MessageHeader>();
    if (header == nullptr || header->type == MessageType::kControl) {
      if (std::optional<proto::ControlMessage> control = channel_.receive_segment(message)) {
        handle_control_message(message.sender, *control, now);
      }
      return false;
    }
    if (header->ring_version <= agent_.state_.get_version() &&
        !held_messages_.has_predecessor(message)) {
      return true;
    }
    ++held_message_count_;
    replicator_.note_peer_version(message.sender, header->ring_version, now);
    if (!held_messages_.hold_message(message, header->ring_version)) {
      reset_link(message.sender);
    }
    return false;
  }

  void handle_peer_event(const PeerEvent& event) {
    if (event.kind != PeerEvent::Kind::kDiscovered) {
      replicator_.forget_peer(event.peer);
    }
    // A service card that removes an embedded card resets its link. The controller may be cut off.
    if (event.kind == PeerEvent::Kind::kReset && is_embedded_card(agent_.config_.card_id) &&
        agent_.is_joined()) {
      proto::ControlMessage request;
      request.mutable_log_request();
      channel_.send_message(event.peer, request);
    }
    session_.handle_peer_event(event);
  }

  TimePoint process_timeouts(TimePoint now) {
    return std::min({session_.process_timeouts(now), replicator_.process_timeouts(now),
                     chunk_replicator_.process_timeouts(now), channel_.process_timeouts(now)});
  }

 private:
  bool is_service_card() const { return agent_.config_.role == MemberRole::kServiceCard; }

  void handle_control_message(NodeId sender, proto::ControlMessage& message, TimePoint now) {
    if (!message.heartbeat_reply().removal_reason().empty()) {
      agent_.removal_reason_ = message.heartbeat_reply().removal_reason();
      return;
    }
    // Until the log lists this card, a fetch would return a state without it.
    if (agent_.is_joined() || message.heartbeat_reply().is_member()) {
      replicator_.note_peer_version(sender, message.ring_version(), now);
    }
    session_.handle_message(sender, message, now);
    replicator_.handle_message(sender, message, now);
    const bool is_chunk_unavailable =
        message.has_chunk_data() && message.chunk_data().content().empty();
    chunk_replicator_.handle_message(sender, message, now);
    const proto::HeartbeatReply& reply = message.heartbeat_reply();
    if (reply.is_leader() || reply.is_member() || !reply.policy_sets().empty()) {
      chunk_replicator_.set_controller(sender);
    }
    if (!agent_.is_joined()) {
      prepare_join(reply);
      if (is_chunk_unavailable) {
        refresh_pending_sets();
      }
    }
  }

  /// A load may have replaced the set of the missing chunk. Only a heartbeat reply says so.
  void refresh_pending_sets() {
    const auto& missing_ids = agent_.chunk_cache_.get_missing_ids();
    if (!missing_ids.empty() &&
        std::exchange(unavailable_chunk_id_, *missing_ids.begin()) != *missing_ids.begin()) {
      session_.request_heartbeat();
    }
  }

  void prepare_join(const proto::HeartbeatReply& reply) {
    ChunkCache& cache = agent_.chunk_cache_;
    if (!reply.policy_sets().empty()) {
      try {
        cache.set_pending_sets(decode_stored_sets(reply.policy_sets()));
      } catch (const LogError&) {
        return;
      }
    }
    session_.set_has_policy_sets(cache.get_change_count() != 0 && cache.has_pending_chunks());
  }

  void handle_state_change(const StateChange& change, TimePoint now) {
    const Member* self = agent_.state_.find_member(agent_.config_.node_id);
    if (self == nullptr || self->state == MemberState::kDead) {
      agent_.removal_reason_ = format_removal_reason(self);
    }
    if (change.has_policy_change && is_service_card()) {
      agent_.chunk_cache_.set_pending_sets({});
      agent_.chunk_cache_.handle_policy_change();
    }
    session_.handle_state_change(change);
    listener_.handle_state_change(change, now);
    if (!agent_.is_removed()) {
      held_messages_.release_messages(
          agent_.state_.get_version(),
          [&](const InboundMessage& message) { listener_.handle_held_message(message, now); });
    }
  }

  /// Discards the link's messages in the way that the peer can detect: it gets kReset.
  void reset_link(NodeId peer) {
    ++held_overflow_count_;
    held_messages_.discard_messages(peer);
    replicator_.forget_peer(peer);
    sink_.remove_peer(peer);
    if (!agent_.state_.is_confirmed_dead(peer)) {
      sink_.add_peer(peer, agent_.state_.find_member(peer)->address);
    }
    listener_.handle_link_reset(peer);
  }

  void fill_statistics(CardStatistics& statistics) {
    listener_.fill_statistics(statistics);
    if (statistics.is_detailed) {
      statistics.counters["held_message_count"] = held_message_count_;
      statistics.counters["held_message_overflow_count"] = held_overflow_count_;
      statistics.counters["rejected_log_message_count"] = replicator_.get_rejected_count();
    }
  }

  MemberAgent& agent_;
  MessageSink& sink_;
  Listener& listener_;
  ControlChannel channel_;
  LogReplicator replicator_;
  /// The last chunk for which refresh_pending_sets() has requested a heartbeat.
  SetChunkId unavailable_chunk_id_{};
  ControllerSession session_;
  ChunkReplicator chunk_replicator_{agent_.config_.node_id, agent_.state_, agent_.chunk_cache_,
                                    channel_};
  HeldMessageQueue held_messages_;
  std::uint64_t held_message_count_ = 0;
  std::uint64_t held_overflow_count_ = 0;
};

MemberAgent::MemberAgent(MemberConfig config, MessageSink& sink, Listener& listener)
    : state_(config.protocols),
      config_(std::move(config)),
      implementation_(std::make_unique<Implementation>(*this, sink, listener)) {}

MemberAgent::~MemberAgent() = default;

bool MemberAgent::admit_exceptional_message(const InboundMessage& message, TimePoint now) {
  if (is_removed()) {
    return false;
  }
  if (implementation_->admit_message(message, now)) {
    return true;
  }
  needs_slow_path_ = is_removed() || implementation_->has_held_messages();
  next_timeout_ = TimePoint::min();
  return false;
}

void MemberAgent::handle_peer_event(const PeerEvent& event, TimePoint now) {
  implementation_->handle_peer_event(event);
  next_timeout_ = now;
}

TimePoint MemberAgent::process_due_timeouts(TimePoint now) {
  next_timeout_ =
      is_removed() ? TimePoint::max() : std::max(now, implementation_->process_timeouts(now));
  return next_timeout_;
}

bool MemberAgent::is_seeking_leader() const {
  return implementation_->get_session().is_seeking_leader();
}

void MemberAgent::report_overdue(NodeId peer, TimePoint now) {
  if (implementation_->get_session().report_overdue(peer, now)) {
    next_timeout_ = TimePoint::min();
  }
}

void MemberAgent::report_backlogs(std::span<const Backlog> backlogs) {
  if (!backlogs.empty()) {
    implementation_->get_session().report_backlogs(backlogs);
    next_timeout_ = TimePoint::min();
  }
}

void MemberAgent::send_report(const PartitionReport& report) {
  proto::ControlMessage message;
  *message.mutable_partition_report() = encode_partition_report(report);
  implementation_->get_session().send_to_controllers(message);
  next_timeout_ = TimePoint::min();
}

void MemberAgent::request_device_path(const DevicePath& path) {
  proto::ControlMessage message;
  *message.mutable_device_path_request() = encode_device_path(path);
  implementation_->get_session().send_to_controllers(message);
  next_timeout_ = TimePoint::min();
}

void MemberAgent::request_heartbeat() {
  implementation_->get_session().request_heartbeat();
  next_timeout_ = TimePoint::min();
}

}  // namespace flowring
