#include "controller/failure/failure_detector.h"

#include <algorithm>

#include <fmt/core.h>

#include "controller/failure/quorum.h"
#include "controller/failure/slow_part.h"

namespace flowring {
namespace {

/// The share of the cards that the controller must hear to act on other cards' reports, and to act
/// on silence alone. Below these, the controller is probably the one that is cut off.
constexpr double kMinHeardFractionForReports = 1.0 / 3;
constexpr double kMinHeardFractionForSilence = 0.5;

std::int64_t to_milliseconds(Duration duration) { return duration / std::chrono::milliseconds(1); }

}  // namespace

void FailureDetector::handle_message(NodeId sender, const proto::ControlMessage& message,
                                     TimePoint now) {
  // An application's rate is no measure for a standalone interface card.
  const Member* member = state_.find_member(sender);
  if (member != nullptr && !(member->is_embedded() && message.has_heartbeat())) {
    slow_card_monitor_.handle_message(sender, message, host_monitor_.was_cut_off(sender, now), now);
  }
  for (const NodeId node : message.failure_report().overdue_nodes()) {
    handle_overdue_report(sender, node, now);
  }
  // The ids of status polls are independent of the verifier's.
  if (message.has_probe_reply() && !message.probe_reply().has_statistics()) {
    verifier_.handle_probe_reply(sender, message.probe_reply().id(), now);
  }
}

std::string FailureDetector::describe_slowness(const Member& member, TimePoint now) const {
  if (is_suspected_for_slowness(member)) {
    return member.failure_reason;
  }
  if (member.is_reachable() && slow_card_monitor_.has_recurring_backlog(member.node_id, now)) {
    return fmt::format("packets keep waiting over {} ms for it",
                       to_milliseconds(state_.get_settings().slow_delay));
  }
  return {};
}

void FailureDetector::handle_overdue_report(NodeId reporter, NodeId peer, TimePoint now) {
  if (state_.is_confirmed_dead(reporter) || !state_.is_reachable(peer) || peer == self_ ||
      peer == reporter) {
    return;
  }
  // A card of the side that serves must be able to return, and to replace `peer`.
  if (!verifier_.is_behind_cut(reporter, peer)) {
    rejoin_policy_.record_overdue_report(reporter, now);
  }
  if (!state_.is_reachable(reporter)) {
    return;
  }
  // While one slow part is out, another keeps its load, and so its long duty cycles.
  const bool is_peer_slow = slow_card_monitor_.has_recurring_backlog(peer, now) &&
                            std::ranges::any_of(state_.get_members(), is_suspected_for_slowness);
  verifier_.handle_overdue_report(reporter, peer, is_peer_slow, now);
}

void FailureDetector::handle_own_stall(Duration stall_duration, TimePoint now) {
  if (stall_duration > state_.get_settings().heartbeat_timeout / 4) {
    observation_time_ = now;
  }
  verifier_.handle_own_stall(stall_duration);
}

void FailureDetector::handle_rebalance_progress(bool is_degraded, bool is_rebalancing) {
  if (!is_degraded) {
    timeouts_.limit_backoff(!is_rebalancing && rejoin_policy_.get_refuted_suspicion_version() == 0);
  }
}

void FailureDetector::update_histories(TimePoint now) {
  std::erase_if(histories_, [&](const auto& item) { return state_.is_confirmed_dead(item.first); });
  for (const Member& member : state_.get_members()) {
    histories_.try_emplace(member.node_id, History{now});
  }
}

void FailureDetector::update_members(EntryBuilder& builder, TimePoint now) {
  update_histories(now);
  verifier_.update_evidence(now);
  slow_card_monitor_.send_probes(now);
  add_deaths(builder);
  for (auto& [node, suspicion] : find_suspicions(builder.get_members(), now)) {
    Member member = *builder.get_members().find_member(node);
    member.is_suspected = true;
    member.suspicion_cause = suspicion.cause;
    member.failure_reason = std::move(suspicion.reason);
    builder.update_member(std::move(member));
  }
  rejoin_policy_.add_rejoins(builder, now);
  timeouts_.raise_backoff(rejoin_policy_.get_refuted_suspicion_version());
}

void FailureDetector::add_deaths(EntryBuilder& builder) const {
  for (const Member& member : state_.get_members()) {
    if (member.state != MemberState::kDead && member.node_id != self_ &&
        peers_.get_record(member.node_id).has_exited) {
      Member dead_member = member;
      dead_member.state = MemberState::kDead;
      dead_member.failure_reason = "its process exited";
      builder.update_member(std::move(dead_member));
    }
  }
}

Suspicions FailureDetector::find_suspicions(const MemberTable& members, TimePoint now) {
  const double heard_fraction = compute_heard_fraction(members, now);
  if (heard_fraction < kMinHeardFractionForSilence) {
    observation_time_ = now;
  }
  if (heard_fraction < kMinHeardFractionForReports) {
    host_monitor_.record_own_isolation(now);
    return {};
  }
  Suspicions suspicions;
  find_missing_heartbeats(members, now, suspicions);
  find_one_way_members(members, now, suspicions);
  verifier_.find_unanswered_probes(members, now, suspicions);
  const auto is_slow = [&](NodeId node) { return slow_card_monitor_.was_recently_slow(node, now); };
  verifier_.find_failed_links(members, now, is_slow, suspicions);
  if (suspicions.empty() && members.get_members() == state_.get_members()) {
    suspicions = select_slow_part(state_, slow_card_monitor_, verifier_, now);
    if (suspicions.empty()) {
      suspicions = select_slow_path_end(state_, slow_card_monitor_, now);
    }
  }
  return suspicions;
}

double FailureDetector::compute_heard_fraction(const MemberTable& members, TimePoint now) const {
  const std::set<NodeId> drained_cards = list_drained_cards(state_);
  const TimePoint recent_time = now - state_.get_settings().suspicion_timeout;
  HostTally hosts(state_, peers_, *members.find_member(self_));
  // Heartbeats cross a cut that stops only the leader's own messages.
  HostTally answering_hosts = hosts;
  for (const Member& member : members.get_members()) {
    if (!member.is_reachable() || member.node_id == self_) {
      continue;
    }
    const auto add_to_tally =
        drained_cards.contains(member.node_id) ? &HostTally::add_witness : &HostTally::add_member;
    (hosts.*add_to_tally)(member, peers_.is_heard(member.node_id, now));
    (answering_hosts.*add_to_tally)(
        member, std::max(peers_.get_record(member.node_id).last_probe_reply_time,
                         leadership_time_) >= recent_time);
  }
  if (answering_hosts.is_cut_off()) {
    return 0;
  }
  if (hosts.has_single_failure()) {
    return 1;
  }
  // A drain on another host must not give a cut-off controller its quorum.
  const bool counts_drained_cards = hosts.may_be_cut_off();
  int card_count = 0;
  int heard_count = 0;
  for (const Member& member : members.get_members()) {
    if (member.is_reachable() && member.role != MemberRole::kController &&
        (counts_drained_cards || !drained_cards.contains(member.node_id))) {
      const bool is_silent = verifier_.has_unanswered_probe(member.node_id) &&
                             peers_.get_record(member.node_id).last_message_time < recent_time;
      ++card_count;
      heard_count += peers_.is_heard(member.node_id, now) && !is_silent ? 1 : 0;
    }
  }
  return card_count == 0 ? 0 : static_cast<double>(heard_count) / card_count;
}

void FailureDetector::find_missing_heartbeats(const MemberTable& members, TimePoint now,
                                              Suspicions& suspicions) {
  for (const Member& member : members.get_members()) {
    if (!member.is_reachable() || member.node_id == self_) {
      continue;
    }
    const Duration silence =
        now - std::max({peers_.get_record(member.node_id).last_message_time,
                        histories_.at(member.node_id).first_seen_time, observation_time_});
    if (silence >= timeouts_.get_heartbeat_timeout()) {
      suspicions[member.node_id] = {
          SuspicionCause::kMissingHeartbeats,
          fmt::format("no heartbeat for {} ms", to_milliseconds(silence))};
    }
  }
}

// Such a member sends heartbeats but need not get new entries, for which commands would wait.
void FailureDetector::find_one_way_members(const MemberTable& members, TimePoint now,
                                           Suspicions& suspicions) {
  int follower_majority = 0;
  for (const Member& member : members.get_members()) {
    if (member.role != MemberRole::kController && member.is_reachable()) {
      follower_majority += peers_.is_following(member.node_id, now) ? 1 : -1;
    }
  }
  for (const Member& member : members.get_members()) {
    if (member.state == MemberState::kDead) {
      continue;
    }
    std::optional<TimePoint>& loss_time = histories_.at(member.node_id).leader_loss_time;
    if (follower_majority <= 0 || member.is_suspected ||
        !peers_.get_record(member.node_id).is_seeking_leader) {
      loss_time.reset();
      continue;
    }
    loss_time = std::max(loss_time.value_or(now), observation_time_);
    if (now - *loss_time >= timeouts_.get_heartbeat_timeout()) {
      suspicions.insert(
          {member.node_id,
           {SuspicionCause::kLeaderLoss, fmt::format("it has not heard the leader for {} ms",
                                                     to_milliseconds(now - *loss_time))}});
    }
  }
}

}  // namespace flowring
