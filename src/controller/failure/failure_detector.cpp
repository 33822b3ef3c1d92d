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
  if (state_.is_confirmed_dead(sender)) {
    return;
  }
  const Member& member = *state_.find_member(sender);
  // An application's stalls and rate are no measure for the cards.
  if (message.heartbeat().has_statistics() && !member.is_embedded()) {
    stall_monitor_.record_stall(sender, std::chrono::microseconds(message.heartbeat().delay_us()),
                                now);
    if (member.role != MemberRole::kController) {
      backlogs_.record_heartbeat(member, message.heartbeat().statistics(), now);
    }
  }
  for (const proto::Backlog& backlog : message.failure_report().backlogs()) {
    // A distant host waits for all others, which would look like an overloaded cluster.
    const bool is_credible =
        !host_monitor_.was_cut_off(sender, now) && !host_monitor_.is_distant(sender, now);
    const Member* card = state_.find_member(backlog.node());
    if (member.is_reachable() && card != nullptr && card->role != MemberRole::kController &&
        (is_credible || card->address.host == member.address.host)) {
      backlogs_.record_report(sender, backlog, now);
    }
  }
  for (const NodeId node : message.failure_report().overdue_nodes()) {
    handle_overdue_report(sender, node, now);
  }
  // The id of a status poll is no send time.
  if (message.has_probe_reply() && !message.probe_reply().has_statistics()) {
    const TimePoint send_time{Duration(message.probe_reply().id())};
    host_monitor_.handle_probe_reply(sender, send_time, now);
    verifier_.handle_probe_reply(sender, send_time, now);
  }
}

std::string FailureDetector::describe_slowness(const Member& member, TimePoint now) const {
  if (is_suspected_for_slowness(member)) {
    return member.failure_reason;
  }
  if (member.is_reachable() && backlogs_.has_recurring_backlog(member.node_id, now)) {
    return fmt::format("packets keep waiting over {} ms for it",
                       to_milliseconds(state_.get_settings().slow_delay));
  }
  return {};
}

void FailureDetector::handle_overdue_report(NodeId reporter, NodeId peer, TimePoint now) {
  if (!state_.is_reachable(peer) || peer == self_ || peer == reporter) {
    return;
  }
  // A card of the side that serves must be able to return, and to replace `peer`.
  if (!verifier_.is_behind_cut(reporter, peer)) {
    rejoin_policy_.record_overdue_report(reporter, now);
  }
  if (state_.is_reachable(reporter)) {
    verifier_.handle_overdue_report(reporter, peer, now);
  }
}

void FailureDetector::handle_own_stall(Duration stall_duration, TimePoint now) {
  if (stall_duration > state_.get_settings().heartbeat_timeout / 4) {
    observation_time_ = now;
  }
  stall_monitor_.record_stall(self_, stall_duration, now);
  verifier_.handle_own_stall(stall_duration);
}

void FailureDetector::handle_rebalance_progress(bool is_degraded, bool is_rebalancing) {
  if (!is_degraded) {
    host_monitor_.record_repair_end();
    timeouts_.limit_backoff(!is_rebalancing && rejoin_policy_.get_refuted_suspicion_version() == 0);
  }
}

void FailureDetector::update_histories(TimePoint now) {
  std::erase_if(histories_, [&](const auto& item) { return state_.is_confirmed_dead(item.first); });
  for (const Member& member : state_.get_members()) {
    History& history =
        histories_.try_emplace(member.node_id, History{now, member.is_suspected}).first->second;
    if (!std::exchange(history.is_suspected, member.is_suspected) && member.is_suspected &&
        member.role == MemberRole::kServiceCard) {
      host_monitor_.record_failover(now);
      backlogs_.record_failover(member, now);
    }
  }
}

void FailureDetector::update_members(EntryBuilder& builder, TimePoint now) {
  update_histories(now);
  timeouts_.set_common_stall(stall_monitor_.measure_common_stall(now));
  verifier_.update_evidence(now);
  backlogs_.update_records(now);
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
  verifier_.find_failed_links(members, now, suspicions);
  return suspicions.empty() && members.get_members() == state_.get_members() ? find_slow_part(now)
                                                                             : suspicions;
}

Suspicions FailureDetector::find_slow_part(TimePoint now) {
  const SlowPartSelector selector{state_, backlogs_, host_monitor_, rejoin_policy_, timeouts_, now};
  Suspicions part = selector.select_slow_part();
  for (const Member& member : state_.get_members()) {
    if (!part.empty() && part.begin()->second.cause == SuspicionCause::kSlowness &&
        is_suspected_for_slowness(member) &&
        backlogs_.get_part(*state_.find_member(part.begin()->first)) !=
            backlogs_.get_part(member)) {
      rejoin_policy_.waive_backoff(member.node_id);
    }
  }
  return part;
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
