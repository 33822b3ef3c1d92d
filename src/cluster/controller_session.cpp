#include "cluster/controller_session.h"

#include <algorithm>
#include <utility>

#include "cluster/log_codec.h"
#include "cluster/report_codec.h"

namespace flowring {
namespace {

constexpr std::uint32_t kMaxUnansweredHeartbeats = 2;
/// A controller without a store listens for only seconds before it starts a new cluster.
constexpr Duration kMaxHeartbeatInterval = std::chrono::milliseconds(750);

}  // namespace

ControllerSession::ControllerSession(const MemberConfig& config, const ClusterState& state,
                                     MessageSink& sink, ControlChannel& channel,
                                     StatisticsFiller fill_statistics)
    : config_(config),
      state_(state),
      sink_(sink),
      channel_(channel),
      fill_statistics_(std::move(fill_statistics)),
      discovered_controllers_(config.controller_addresses.size(), kNoNode) {}

void ControllerSession::handle_message(NodeId sender, const proto::ControlMessage& message,
                                       TimePoint /*now*/) {
  if (message.has_heartbeat_reply()) {
    if (observed_version_ == 0 && message.ring_version() != 0) {
      request_heartbeat();  // Completes the join request.
    }
    observed_version_ = std::max(observed_version_, message.ring_version());
    if (sender == leader_ && message.heartbeat_reply().is_leader()) {
      unanswered_heartbeat_count_ = 0;
      is_seeking_leader_ = false;
    }
  } else if (message.has_probe()) {
    proto::ControlMessage reply;
    reply.mutable_probe_reply()->set_id(message.probe().id());
    stopping_nodes_.insert(message.probe().stopping_nodes().begin(),
                           message.probe().stopping_nodes().end());
    std::erase_if(stopping_nodes_, [&](NodeId node) { return state_.is_confirmed_dead(node); });
    if (message.ring_version() == 0) {  // No controller needs them.
      reply.mutable_probe_reply()->mutable_stopping_nodes()->Add(stopping_nodes_.begin(),
                                                                 stopping_nodes_.end());
    }
    if (message.probe().requests_statistics()) {
      const CardStatistics statistics = collect_statistics(true);
      *reply.mutable_probe_reply()->mutable_statistics() = encode_statistics(statistics);
      if (message.probe().requests_rule_hits()) {
        *reply.mutable_probe_reply()->mutable_rule_hits() = rule_hit_encoder_.encode_increments(
            state_.get_active_policy().load_version, statistics.rule_hit_counts);
      }
    }
    channel_.send_message(sender, reply);
  }
}

void ControllerSession::handle_peer_event(const PeerEvent& event) {
  if (event.kind == PeerEvent::Kind::kDiscovered) {
    handle_discovery(event);
    return;
  }
  if (event.kind == PeerEvent::Kind::kExited) {
    std::replace(discovered_controllers_.begin(), discovered_controllers_.end(), event.peer,
                 kNoNode);
    if (!state_.is_confirmed_dead(event.peer)) {
      exited_nodes_.insert(event.peer);
      has_failure_to_report_ = true;
    }
    is_seeking_leader_ = is_seeking_leader_ || event.peer == leader_;
  }
  if (event.peer == leader_) {
    request_heartbeat();  // After a reset, the reply says whether this member was removed.
  }
}

void ControllerSession::handle_discovery(const PeerEvent& event) {
  for (std::size_t index = 0; index < discovered_controllers_.size(); ++index) {
    const NodeAddress& address = config_.controller_addresses[index];
    if (address.ip_address != event.address.ip_address || address.port != event.address.port ||
        discovered_controllers_[index] == event.peer) {
      continue;
    }
    const NodeId predecessor = std::exchange(discovered_controllers_[index], event.peer);
    if (predecessor != kNoNode && state_.is_confirmed_dead(predecessor)) {
      channel_.forget_peer(predecessor);
      sink_.remove_peer(predecessor);
    }
    request_heartbeat();
  }
}

void ControllerSession::handle_state_change(const StateChange& change) {
  if (change.has_member_change) {
    std::erase_if(exited_nodes_, [&](NodeId node) { return state_.is_confirmed_dead(node); });
    std::erase_if(overdue_report_times_,
                  [&](const auto& item) { return state_.is_confirmed_dead(item.first); });
  }
  if (leader_ != state_.get_leader()) {
    leader_ = state_.get_leader();
    unanswered_heartbeat_count_ = 0;
    is_seeking_leader_ = state_.find_member(config_.node_id) == nullptr;
    request_heartbeat();
  }
  if (change.has_policy_change || change.has_settings_change) {
    request_heartbeat();  // An admin command waits for this version.
  }
}

bool ControllerSession::report_overdue(NodeId peer, TimePoint now) {
  if (!state_.is_reachable(peer)) {
    return false;
  }
  const auto [position, is_new] = overdue_report_times_.try_emplace(peer, now);
  if (!is_new && now - position->second < state_.get_settings().suspicion_timeout / 8) {
    return false;
  }
  position->second = now;
  // A repair would add its copies to the congestion, and so cause further reports.
  if (sink_.is_congested(peer, state_.get_settings().suspicion_timeout)) {
    ++withheld_report_count_;
    return false;
  }
  overdue_nodes_.push_back(peer);
  has_failure_to_report_ = true;
  return true;
}

void ControllerSession::report_backlogs(std::span<const Backlog> backlogs) {
  proto::ControlMessage message;
  for (const Backlog& backlog : backlogs) {
    proto::Backlog& item = *message.mutable_failure_report()->add_backlogs();
    item.set_node(backlog.node);
    item.set_is_severe(backlog.is_severe);
    item.set_duration_ms(backlog.duration / std::chrono::milliseconds(1));
  }
  send_to_controllers(message);
}

void ControllerSession::set_has_policy_sets(bool has_policy_sets) {
  if (std::exchange(has_policy_sets_, has_policy_sets) != has_policy_sets) {
    request_heartbeat();
  }
}

TimePoint ControllerSession::process_timeouts(TimePoint now) {
  if (now >= heartbeat_time_ || is_heartbeat_requested_) {
    send_heartbeat(now);
  }
  if (has_failure_to_report_) {
    send_failure_report();
  }
  return heartbeat_time_;
}

void ControllerSession::send_heartbeat(TimePoint now) {
  // The members of a host share a clock. They send together, so that a relay can combine them.
  const Duration interval =
      std::min(state_.get_settings().heartbeat_interval, kMaxHeartbeatInterval);
  const Duration delay = heartbeat_time_ == TimePoint::min() ? Duration{} : now - heartbeat_time_;
  is_heartbeat_requested_ = false;
  heartbeat_time_ = now + interval * 3 / 2;
  heartbeat_time_ -= heartbeat_time_.time_since_epoch() % interval;
  if (leader_ == config_.node_id) {
    return;
  }
  if (unanswered_heartbeat_count_++ >= kMaxUnansweredHeartbeats) {
    is_seeking_leader_ = true;
  }
  if (is_seeking_leader_) {
    for (const NodeAddress& address : config_.controller_addresses) {
      if (address != config_.address) {
        sink_.discover_peer(address);
      }
    }
  }
  proto::ControlMessage message;
  proto::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_history_hash(state_.get_history_hash());
  heartbeat.set_is_seeking_leader(is_seeking_leader_);
  heartbeat.set_delay_us(std::max(delay, {}) / std::chrono::microseconds(1));
  if (is_seeking_leader_ && config_.role == MemberRole::kServiceCard) {
    heartbeat.set_service_card_host(config_.address.host);
  }
  if (state_.find_member(config_.node_id) == nullptr) {
    *heartbeat.mutable_join_request() = encode_member(make_member(config_));
    heartbeat.set_observed_version(observed_version_);
    heartbeat.set_is_restart(config_.is_restart);
    for (const auto& [name, value] : config_.min_start_settings) {
      proto::Setting& setting = *heartbeat.add_min_start_settings();
      setting.set_name(name);
      setting.set_value(value);
    }
    heartbeat.set_has_policy_sets(has_policy_sets_);
    heartbeat.set_expected_cluster_id(config_.expected_cluster_id);
    heartbeat.set_expected_generation(config_.expected_generation);
  } else {
    // A status request does not wait for an application, so it uses these statistics.
    CardStatistics statistics = collect_statistics(is_embedded_card(config_.card_id));
    // The card's own value may be the start of its previous cycle, before a stall.
    statistics.clock_seconds = to_seconds(now.time_since_epoch());
    *heartbeat.mutable_statistics() = encode_statistics(statistics);
  }
  send_to_controllers(message);
  has_failure_to_report_ = has_failure_to_report_ || !exited_nodes_.empty();
}

void ControllerSession::send_failure_report() {
  proto::ControlMessage message;
  proto::FailureReport& report = *message.mutable_failure_report();
  report.mutable_overdue_nodes()->Add(overdue_nodes_.begin(), overdue_nodes_.end());
  report.mutable_exited_nodes()->Add(exited_nodes_.begin(), exited_nodes_.end());
  send_to_controllers(message);
  overdue_nodes_.clear();
  has_failure_to_report_ = false;
}

std::vector<NodeId> ControllerSession::list_controllers() const {
  std::set<NodeId> controllers(discovered_controllers_.begin(), discovered_controllers_.end());
  for (const Member& member : state_.get_members()) {
    if (member.state == MemberState::kDead) {
      controllers.erase(member.node_id);
    } else if (member.role == MemberRole::kController) {
      controllers.insert(member.node_id);
    }
  }
  return {controllers.begin(), controllers.end()};
}

void ControllerSession::send_to_controllers(proto::ControlMessage& message) {
  std::vector<NodeId> controllers = is_seeking_leader_ ? list_controllers() : std::vector{leader_};
  std::erase_if(controllers, [&](NodeId node) {
    return node == kNoNode || node == config_.node_id || exited_nodes_.contains(node) ||
           channel_.is_blocked(node);
  });
  channel_.send_message(controllers, message);
}

CardStatistics ControllerSession::collect_statistics(bool is_detailed) const {
  CardStatistics statistics;
  statistics.is_detailed = is_detailed;
  if (state_.get_version() != 0) {
    fill_statistics_(statistics);
  }
  if (config_.fill_process_statistics) {
    config_.fill_process_statistics(statistics);
  }
  if (is_detailed) {
    statistics.counters["congested_overdue_count"] = withheld_report_count_;
    statistics.counters["malformed_control_message_count"] = channel_.get_malformed_count();
    statistics.counters["foreign_control_message_count"] = channel_.get_foreign_count();
    statistics.counters["discarded_control_message_count"] = channel_.get_discarded_count();
  }
  return statistics;
}

}  // namespace flowring
