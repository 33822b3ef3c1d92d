#include "controller/failure_detector.h"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "controller/link_cover.h"

namespace flowring {
namespace {

/// The share of the cards that the controller must hear to act on other cards' reports, and to act
/// on silence alone. Below these, the controller is probably the one that is cut off.
constexpr double kMinHeardFractionForReports = 1.0 / 3;
constexpr double kMinHeardFractionForSilence = 0.5;
/// A controller that always runs late must still finish a failover.
constexpr int kMaxProbeExtensionCount = 2;
constexpr int kMaxBackoffExponent = 5;
/// This many entries may be in transit to a card that rejoins.
constexpr int kMaxMissingEntryCount = 4;
/// The back-off ends when a card stays unsuspected for this multiple of `rejoin_delay`.
constexpr int kBackoffResetFactor = 20;
/// The limit of the stall allowance, as a multiple of `heartbeat_timeout`.
constexpr int kMaxStallAllowanceFactor = 4;

std::int64_t to_milliseconds(Duration duration) { return duration / std::chrono::milliseconds(1); }

}  // namespace

FailureDetector::History& FailureDetector::get_history(NodeId node, TimePoint now) {
  return histories_.try_emplace(node, History{now}).first->second;
}

void FailureDetector::handle_overdue_report(NodeId reporter, NodeId peer, TimePoint now) {
  if (state_.is_confirmed_dead(reporter) || !state_.is_reachable(peer) || peer == self_ ||
      peer == reporter) {
    return;
  }
  get_history(reporter, now).overdue_report_time = now;
  OverdueLink& link = links_.try_emplace({reporter, peer}, OverdueLink{now}).first->second;
  if (is_stale(link, now)) {
    link = {now};
  }
  link.last_report_time = now;

  // The reporter has already waited one timeout, so a short probe suffices, unless the report comes
  // from a suspected card or is contradicted by a recent reply.
  const Duration timeout = state_.get_settings().suspicion_timeout;
  const bool is_credible =
      state_.is_reachable(reporter) && get_history(peer, now).probe_reply_time < now - timeout;
  start_probe(peer, is_credible ? timeout / 4 : timeout, now);
  if (is_credible && probes_.at(peer).send_time == now && !reports_many_hosts(reporter) &&
      !std::exchange(probes_.at(peer).includes_siblings, true)) {
    proto::ControlMessage message;
    message.mutable_probe();  // Any reply shows that the host is up.
    channel_.send_message(list_remote_siblings(peer), message);
  }
  start_probe(reporter, timeout, now);
}

std::vector<NodeId> FailureDetector::list_remote_siblings(NodeId node) const {
  const std::string& host = state_.find_member(node)->address.host;
  std::vector<NodeId> siblings;
  if (host != state_.find_member(self_)->address.host) {
    for (const Member& member : state_.get_members()) {
      if (member.address.host == host && member.node_id != node &&
          member.role != MemberRole::kController && member.is_reachable()) {
        siblings.push_back(member.node_id);
      }
    }
  }
  return siblings;
}

bool FailureDetector::reports_many_hosts(NodeId reporter) const {
  constexpr std::size_t kMaxCredibleHostCount = 2;
  std::set<std::string_view> hosts;
  for (auto link = links_.lower_bound({reporter, kNoNode});
       link != links_.end() && link->first.first == reporter &&
       hosts.size() <= kMaxCredibleHostCount;
       ++link) {
    if (const Member* peer = state_.find_member(link->first.second)) {
      hosts.insert(peer->address.host);
    }
  }
  return hosts.size() > kMaxCredibleHostCount;
}

void FailureDetector::start_probe(NodeId node, Duration timeout, TimePoint now) {
  const TimePoint deadline = now + stall_allowance_ + timeout;
  const auto [position, is_new] =
      probes_.try_emplace(node, Probe{last_probe_id_ + 1, now, deadline});
  position->second.deadline = std::min(position->second.deadline, deadline);
  if (is_new) {
    proto::ControlMessage message;
    message.mutable_probe()->set_id(++last_probe_id_);
    channel_.send_message(node, message);
  }
}

void FailureDetector::handle_probe_reply(NodeId sender, std::uint64_t probe_id, TimePoint now) {
  const auto probe = probes_.find(sender);
  if (probe == probes_.end() || probe->second.id != probe_id) {
    return;
  }
  if (now - probe->second.send_time > state_.get_settings().suspicion_timeout / 4) {
    get_history(sender, now).late_reply_time = now;
  }
  probes_.erase(probe);
  get_history(sender, now).probe_reply_time = now;
}

void FailureDetector::handle_own_stall(Duration stall_duration, TimePoint now) {
  const Settings& settings = state_.get_settings();
  if (stall_duration > settings.heartbeat_timeout / 4) {
    observation_time_ = now;
  }
  if (stall_duration > settings.suspicion_timeout / 8) {
    for (auto& [node, probe] : probes_) {
      if (probe.extension_count++ < kMaxProbeExtensionCount) {
        probe.deadline = std::max(probe.deadline, now + settings.suspicion_timeout / 4);
      }
    }
  }
}

void FailureDetector::handle_rebalance_progress(bool is_degraded, bool is_rebalancing) {
  if (!is_degraded) {
    // The next failure is a single one, whose failover must end before packets time out.
    const Duration limit =
        is_rebalancing || has_returned_card_ ? state_.get_settings().max_hold / 4 : Duration{};
    stall_allowance_ = std::min(stall_allowance_, limit);
    link_suspicion_round_count_ = 0;
  }
}

void FailureDetector::raise_stall_allowance(const History& history) {
  has_returned_card_ = true;
  if (history.transition_version > allowance_version_) {
    allowance_version_ = state_.get_version();
    const Settings& settings = state_.get_settings();
    stall_allowance_ = std::min(2 * (stall_allowance_ + settings.suspicion_timeout),
                                kMaxStallAllowanceFactor * settings.heartbeat_timeout);
  }
}

TimePoint FailureDetector::get_next_deadline(TimePoint now) const {
  TimePoint deadline = TimePoint::max();
  for (const auto& [node, probe] : probes_) {
    if (probe.deadline > now) {
      deadline = std::min(deadline, probe.deadline);
    }
  }
  return deadline;
}

void FailureDetector::update_members(EntryBuilder& builder, TimePoint now) {
  remove_stale_evidence(now);
  update_answer_times(now);
  extend_runnable_probes(now);
  add_deaths(builder);
  for (auto& [node, reason] : find_suspicions(builder.get_members(), now)) {
    Member member = *builder.get_members().find_member(node);
    member.is_suspected = true;
    member.failure_reason = std::move(reason);
    builder.update_member(std::move(member));
  }
  add_rejoins(builder, now);
}

void FailureDetector::extend_runnable_probes(TimePoint now) {
  const Settings& settings = state_.get_settings();
  for (auto& [node, probe] : probes_) {
    if (now >= probe.deadline && probe.runnable_extension < settings.max_hold / 4 &&
        state_.is_reachable(node) && is_runnable_(*state_.find_member(node))) {
      probe.deadline = now + settings.suspicion_timeout / 4;
      probe.runnable_extension += settings.suspicion_timeout / 4;
    }
  }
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

void FailureDetector::add_rejoins(EntryBuilder& builder, TimePoint now) {
  const std::vector<Member>& members = builder.get_members().get_members();
  const bool lacks_replica =
      std::count_if(members.begin(), members.end(), [](const Member& member) {
        return member.role == MemberRole::kServiceCard && member.is_reachable();
      }) < 2;
  has_returned_card_ = false;
  for (const Member& member : state_.get_members()) {
    if (member.state == MemberState::kDead) {
      continue;
    }
    track_suspicion(member, now);
    if (!member.is_suspected || !has_recovered(member, now)) {
      continue;
    }
    const History& history = get_history(member.node_id, now);
    if (member.role == MemberRole::kServiceCard && history.was_silent) {
      raise_stall_allowance(history);
    }
    // A back-off is not worth refusing every new connection.
    const bool is_needed = lacks_replica && member.role == MemberRole::kServiceCard;
    // A card that is still applying the entries that it missed would grant its leases late.
    const bool is_current =
        peers_.get_record(member.node_id).missing_entry_count <= kMaxMissingEntryCount;
    if (is_needed || (is_current && has_backoff_elapsed(member, now))) {
      Member rejoined_member = member;
      rejoined_member.is_suspected = false;
      rejoined_member.failure_reason.clear();
      builder.update_member(std::move(rejoined_member));
    }
  }
}

FailureDetector::Suspicions FailureDetector::find_suspicions(const MemberTable& members,
                                                             TimePoint now) {
  // When a cut heals, the cards are not all heard at once, and the old probes are still unanswered.
  const double heard_fraction = compute_heard_fraction(members, now);
  if (heard_fraction < kMinHeardFractionForSilence) {
    observation_time_ = now;
  }
  if (heard_fraction < kMinHeardFractionForReports ||
      (!links_.empty() && host_monitor_.detect_isolation(members, now))) {
    isolation_time_ = isolation_time_.value_or(now);
    report_acceptance_time_ =
        now + std::min(now - *isolation_time_, state_.get_settings().heartbeat_timeout / 2);
    return {};
  }
  isolation_time_.reset();

  Suspicions suspicions;
  find_missing_heartbeats(members, now, suspicions);
  const bool has_reports = now >= report_acceptance_time_ && !links_.empty();
  if (has_reports) {
    find_unanswered_probes(members, now, suspicions);
  }
  const Suspicions silent_members = suspicions;
  find_one_way_members(members, now, suspicions);
  if (has_reports) {
    find_failed_links(members, now, suspicions);
    link_suspicion_round_count_ += suspicions.size() > silent_members.size() ? 1 : 0;
  }
  for (const auto& [node, reason] : suspicions) {
    get_history(node, now).was_silent = silent_members.contains(node);
  }
  return suspicions;
}

void FailureDetector::update_answer_times(TimePoint now) {
  for (auto& [nodes, link] : links_) {
    const auto [first_reply_time, last_reply_time] =
        std::minmax(get_history(nodes.first, now).probe_reply_time,
                    get_history(nodes.second, now).probe_reply_time);
    if (!link.answer_time && first_reply_time >= link.first_report_time) {
      link.answer_time = last_reply_time;
    }
  }
}

bool FailureDetector::is_stale(const OverdueLink& link, TimePoint now) const {
  // A card repeats a report four times per timeout, and after any progress waits a whole timeout.
  // Two stalls of a peer with one answer between them must not look like one failed link.
  return now - link.last_report_time > state_.get_settings().suspicion_timeout * 3 / 4;
}

void FailureDetector::remove_stale_evidence(TimePoint now) {
  std::erase_if(links_, [&](const auto& item) {
    return is_stale(item.second, now) || state_.is_confirmed_dead(item.first.first) ||
           !state_.is_reachable(item.first.second);
  });
  std::set<NodeId> linked_nodes;
  for (const auto& [nodes, link] : links_) {
    linked_nodes.insert({nodes.first, nodes.second});
  }
  std::erase_if(probes_, [&](const auto& item) { return !linked_nodes.contains(item.first); });
  std::erase_if(histories_, [&](const auto& item) { return state_.is_confirmed_dead(item.first); });
}

void FailureDetector::track_suspicion(const Member& member, TimePoint now) {
  History& history = get_history(member.node_id, now);
  if (history.is_suspected == member.is_suspected) {
    return;
  }
  if (member.is_suspected) {
    const bool is_repeated =
        history.transition_time > now - kBackoffResetFactor * state_.get_settings().rejoin_delay;
    history.backoff_exponent =
        is_repeated ? std::min(history.backoff_exponent + 1, kMaxBackoffExponent) : 0;
  }
  history.is_suspected = member.is_suspected;
  history.transition_time = now;
  history.transition_version = state_.get_version();
}

bool FailureDetector::is_following(NodeId node, TimePoint now) const {
  return peers_.is_heard(node, now) && !peers_.get_record(node).is_seeking_leader;
}

bool FailureDetector::has_recovered(const Member& member, TimePoint now) {
  const PeerRecord& record = peers_.get_record(member.node_id);
  return is_following(member.node_id, now) &&
         record.heartbeat_version >= get_history(member.node_id, now).transition_version;
}

bool FailureDetector::has_backoff_elapsed(const Member& member, TimePoint now) {
  const History& history = get_history(member.node_id, now);
  const Duration delay = state_.get_settings().rejoin_delay;
  return history.overdue_report_time < now - delay &&
         now - history.transition_time >= delay * (1 << history.backoff_exponent);
}

double FailureDetector::compute_heard_fraction(const MemberTable& members, TimePoint now) const {
  const TimePoint recent_time = now - state_.get_settings().suspicion_timeout;
  int card_count = 0;
  int heard_count = 0;
  for (const Member& member : members.get_members()) {
    if (member.role != MemberRole::kController && member.is_reachable()) {
      const bool is_silent = probes_.contains(member.node_id) &&
                             peers_.get_record(member.node_id).last_message_time < recent_time;
      ++card_count;
      heard_count += peers_.is_heard(member.node_id, now) && !is_silent ? 1 : 0;
    }
  }
  return card_count == 0 ? 0 : static_cast<double>(heard_count) / card_count;
}

void FailureDetector::find_unanswered_probes(const MemberTable& members, TimePoint now,
                                             Suspicions& suspicions) const {
  const auto is_unanswered = [&](NodeId node) {
    const auto probe = probes_.find(node);
    return probe != probes_.end() && now >= probe->second.deadline && members.is_reachable(node) &&
           !suspicions.contains(node);
  };
  for (const auto& [nodes, link] : links_) {
    const auto [reporter, peer] = nodes;
    // Among hundreds of healthy cards, some always miss the short probe deadline.
    if (is_unanswered(peer) &&
        (now - probes_.at(peer).send_time >= state_.get_settings().suspicion_timeout ||
         !reports_many_hosts(reporter))) {
      suspicions[peer] =
          fmt::format("{} reported it overdue by {} ms, and it did not answer a probe",
                      format_member_name(*members.find_member(reporter)),
                      to_milliseconds(state_.get_settings().suspicion_timeout));
      find_silent_siblings(peer, members, suspicions);
    }
    if (is_unanswered(reporter)) {
      suspicions[reporter] =
          fmt::format("it reported {} overdue, but did not answer a probe itself",
                      format_member_name(*members.find_member(peer)));
    }
  }
}

// One entry for a whole host keeps the repair from placing new replicas on its other cards.
void FailureDetector::find_silent_siblings(NodeId node, const MemberTable& members,
                                           Suspicions& suspicions) const {
  const TimePoint failure_time =
      probes_.at(node).send_time - state_.get_settings().suspicion_timeout / 2;
  const std::vector<NodeId> siblings = list_remote_siblings(node);
  const auto is_silent = [&](NodeId sibling) {
    return peers_.get_record(sibling).last_message_time < failure_time;
  };
  if (!probes_.at(node).includes_siblings ||
      !std::all_of(siblings.begin(), siblings.end(), is_silent)) {
    return;
  }
  for (const NodeId sibling : siblings) {
    if (members.is_reachable(sibling)) {
      suspicions.emplace(sibling, "no card of its host answered a probe");
    }
  }
}

void FailureDetector::find_missing_heartbeats(const MemberTable& members, TimePoint now,
                                              Suspicions& suspicions) {
  for (const Member& member : members.get_members()) {
    if (!member.is_reachable() || member.node_id == self_) {
      continue;
    }
    const Duration silence =
        now - std::max({peers_.get_record(member.node_id).last_message_time,
                        get_history(member.node_id, now).first_seen_time, observation_time_});
    if (silence >= state_.get_settings().heartbeat_timeout + stall_allowance_) {
      suspicions[member.node_id] = fmt::format("no heartbeat for {} ms", to_milliseconds(silence));
    }
  }
}

// Such a member sends heartbeats but need not get new entries, for which commands would wait.
void FailureDetector::find_one_way_members(const MemberTable& members, TimePoint now,
                                           Suspicions& suspicions) {
  int follower_majority = 0;
  for (const Member& member : members.get_members()) {
    if (member.role != MemberRole::kController && member.is_reachable()) {
      follower_majority += is_following(member.node_id, now) ? 1 : -1;
    }
  }
  for (const Member& member : members.get_members()) {
    if (member.state == MemberState::kDead) {
      continue;
    }
    std::optional<TimePoint>& loss_time = get_history(member.node_id, now).leader_loss_time;
    if (follower_majority <= 0 || member.is_suspected ||
        !peers_.get_record(member.node_id).is_seeking_leader) {
      loss_time.reset();
      continue;
    }
    loss_time = std::max(loss_time.value_or(now), observation_time_);
    if (now - *loss_time >= state_.get_settings().heartbeat_timeout + stall_allowance_) {
      suspicions.emplace(member.node_id, fmt::format("it has not heard the leader for {} ms",
                                                     to_milliseconds(now - *loss_time)));
    }
  }
}

bool FailureDetector::has_stalled(NodeId node, TimePoint now) {
  const Duration timeout = state_.get_settings().suspicion_timeout;
  const auto probe = probes_.find(node);
  return get_history(node, now).late_reply_time > now - 2 * timeout ||
         (probe != probes_.end() && now - probe->second.send_time > timeout / 4);
}

// The copies of a repair congest links, which then look failed and cause further repairs.
Duration FailureDetector::compute_congestion_allowance() const {
  constexpr int kMaxExponent = 8;
  const Settings& settings = state_.get_settings();
  const int factor = (1 << 2 * std::clamp(link_suspicion_round_count_ - 1, 0, kMaxExponent)) - 1;
  return std::min(factor * settings.suspicion_timeout,
                  kMaxStallAllowanceFactor * settings.heartbeat_timeout);
}

void FailureDetector::find_failed_links(const MemberTable& members, TimePoint now,
                                        Suspicions& suspicions) {
  const auto is_unsuspected = [&](NodeId node) {
    return members.is_reachable(node) && !suspicions.contains(node);
  };
  const Duration confirmation_delay = state_.get_settings().suspicion_timeout / 2 +
                                      std::max(stall_allowance_, compute_congestion_allowance());
  std::vector<FailedLink> failed_links;
  for (const auto& [nodes, link] : links_) {
    if (is_unsuspected(nodes.first) && is_unsuspected(nodes.second)) {
      // A card that is short of CPU time explains its overdue links, but only for a while.
      const bool is_explained = now - link.first_report_time < state_.get_settings().max_hold / 4 &&
                                (has_stalled(nodes.first, now) || has_stalled(nodes.second, now));
      failed_links.push_back({nodes.first, nodes.second,
                              !is_explained && link.answer_time &&
                                  link.last_report_time >= *link.answer_time + confirmation_delay});
    }
  }
  for (const LinkSuspect& suspect : select_link_suspects(std::move(failed_links), members)) {
    suspicions[suspect.node] =
        fmt::format("it answers probes, but its links to {} card(s), such as {}, are overdue",
                    suspect.unreachable_peers.size(),
                    format_member_name(*members.find_member(suspect.unreachable_peers.front())));
  }
}

}  // namespace flowring
