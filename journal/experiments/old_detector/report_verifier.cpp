#include "controller/failure/report_verifier.h"

#include <algorithm>
#include <array>
#include <set>

#include <fmt/core.h>

namespace flowring {

void ReportVerifier::handle_overdue_report(NodeId reporter, NodeId peer, bool is_peer_slow,
                                           TimePoint now) {
  OverdueLink& link = links_.try_emplace({reporter, peer}, OverdueLink{now}).first->second;
  if (is_stale(link, now)) {
    link = {now};
  }
  link.last_report_time = now;

  start_probe(reporter, now);
  Probe& probe = start_probe(peer, now);
  const bool is_credible =
      !is_peer_slow && replies_[peer].last_time < now - state_.get_settings().suspicion_timeout;
  if (!is_credible || probe.report_time) {
    return;
  }
  probe.report_time = now;
  // The probe wakes a sleeping card.
  probe.has_seen_stall |= read_process_state_(*state_.find_member(peer)) != ProcessState::kUnknown;
  probe.includes_siblings = probe.send_time == now && !reports_many_hosts(reporter);
  if (probe.includes_siblings) {
    proto::ControlMessage message;
    message.mutable_probe();  // Any reply shows that the host is up.
    channel_.send_message(list_probed_siblings(peer), message);
  }
}

std::vector<NodeId> ReportVerifier::list_remote_siblings(NodeId node,
                                                         Separation max_separation) const {
  const Member& card = *state_.find_member(node);
  std::vector<NodeId> siblings;
  if (get_separation(card, *state_.find_member(self_)) > max_separation) {
    for (const Member& member : state_.get_members()) {
      if (get_separation(card, member) <= max_separation && member.node_id != node &&
          member.role != MemberRole::kController && member.is_reachable()) {
        siblings.push_back(member.node_id);
      }
    }
  }
  return siblings;
}

/// Of each other host in the domain of `node`, it has only the card that was heard last.
std::vector<NodeId> ReportVerifier::list_probed_siblings(NodeId node) const {
  std::map<std::string_view, std::pair<TimePoint, NodeId>> last_heard_cards;
  for (const NodeId sibling : list_remote_siblings(node, Separation::kOtherHost)) {
    const std::pair card(peers_.get_record(sibling).last_message_time, sibling);
    const auto entry = last_heard_cards.emplace(state_.find_member(sibling)->address.host, card);
    entry.first->second = std::max(entry.first->second, card);
  }
  last_heard_cards.erase(state_.find_member(node)->address.host);
  std::vector<NodeId> siblings = list_remote_siblings(node, Separation::kSameHost);
  for (const auto& [host, card] : last_heard_cards) {
    siblings.push_back(card.second);
  }
  return siblings;
}

bool ReportVerifier::reports_many_hosts(NodeId reporter) const {
  constexpr std::size_t kMaxCredibleHostCount = 2;
  std::set<std::string_view> hosts;
  for (auto link = links_.lower_bound({reporter, kNoNode});
       link != links_.end() && link->first.first == reporter &&
       hosts.size() <= kMaxCredibleHostCount;
       ++link) {
    if (const Member* peer = state_.find_member(link->first.second)) {
      hosts.insert(get_side_name(*peer, *state_.find_member(reporter)));
    }
  }
  return hosts.size() > kMaxCredibleHostCount;
}

ReportVerifier::Probe& ReportVerifier::start_probe(NodeId node, TimePoint now) {
  const auto [position, is_new] = probes_.try_emplace(node, Probe{last_probe_id_ + 1, now});
  if (is_new) {
    proto::ControlMessage message;
    message.mutable_probe()->set_id(++last_probe_id_);
    channel_.send_message(node, message);
  }
  return position->second;
}

void ReportVerifier::handle_probe_reply(NodeId sender, std::uint64_t probe_id, TimePoint now) {
  const auto probe = probes_.find(sender);
  if (probe == probes_.end() || probe->second.id != probe_id) {
    return;
  }
  if (now - probe->second.send_time > timeouts_.get_response_limit()) {
    replies_[sender].last_late_time = now;
  }
  probes_.erase(probe);
  replies_[sender].last_time = now;
}

void ReportVerifier::handle_own_stall(Duration stall_duration) {
  has_long_own_stall_ |= stall_duration > state_.get_settings().max_stall;
  if (stall_duration > timeouts_.get_response_limit() / 2) {
    for (auto& [node, probe] : probes_) {
      probe.has_seen_stall = true;
    }
  }
}

TimePoint ReportVerifier::get_next_deadline(TimePoint now) const {
  TimePoint deadline = TimePoint::max();
  for (const auto& [node, probe] : probes_) {
    if (probe.deadline > now) {
      deadline = std::min(deadline, probe.deadline);
    }
  }
  return deadline;
}

void ReportVerifier::update_evidence(TimePoint now) {
  remove_stale_evidence(now);
  update_answer_times();
  update_stall_limit(now);
  for (auto& [node, probe] : probes_) {
    update_deadline(node, probe, now);
  }
}

bool ReportVerifier::is_stale(const OverdueLink& link, TimePoint now) const {
  return now - link.last_report_time > timeouts_.get_report_lifetime();
}

void ReportVerifier::remove_stale_evidence(TimePoint now) {
  std::erase_if(links_, [&](const auto& item) {
    return is_stale(item.second, now) || !state_.is_reachable(item.first.first) ||
           !state_.is_reachable(item.first.second);
  });
  std::set<NodeId> linked_nodes;
  for (const auto& [nodes, link] : links_) {
    linked_nodes.insert({nodes.first, nodes.second});
  }
  std::erase_if(probes_, [&](const auto& item) { return !linked_nodes.contains(item.first); });
  std::erase_if(cuts_, [&](const auto& item) {
    return item.second.time < now - kBackoffResetFactor * state_.get_settings().rejoin_delay;
  });
  std::erase_if(replies_, [&](const auto& item) { return state_.is_confirmed_dead(item.first); });
}

void ReportVerifier::update_answer_times() {
  for (auto& [nodes, link] : links_) {
    const auto [first_reply_time, last_reply_time] =
        std::minmax(replies_[nodes.first].last_time, replies_[nodes.second].last_time);
    if (!link.answer_time && first_reply_time >= link.first_report_time) {
      link.answer_time = last_reply_time;
    }
  }
}

/// A card that does not run at all, as in a paused virtual machine, reports no wait for a CPU.
bool ReportVerifier::is_starved(NodeId node, double min_wait_fraction, TimePoint now) const {
  const TimePoint start_time = now - state_.get_settings().heartbeat_timeout;
  const auto replies = replies_.find(node);
  return std::ranges::any_of(peers_.get_record(node).cpu_waits,
                             [&](const auto& wait) {
                               return wait.first > start_time && wait.second >= min_wait_fraction;
                             }) ||
         (replies != replies_.end() && replies->second.last_silence_time > start_time);
}

/// A failover helps only if the cards that take over have CPU time: those outside `host`, or all if
/// there is no other host.
bool ReportVerifier::are_successors_starved(const std::string& host, double min_wait_fraction,
                                            TimePoint now) const {
  constexpr int kMaxStarvedDivisor = 4;
  std::array<int, 2> card_counts{};
  std::array<int, 2> starved_counts{};
  for (const Member& card : state_.get_members()) {
    if (card.role != MemberRole::kController && card.is_reachable() &&
        peers_.get_record(card.node_id).last_message_time != TimePoint::min()) {
      const std::size_t index = card.address.host == host ? 0 : 1;
      ++card_counts[index];
      starved_counts[index] += is_starved(card.node_id, min_wait_fraction, now) ? 1 : 0;
    }
  }
  const std::size_t index = card_counts[1] == 0 ? 0 : 1;
  return kMaxStarvedDivisor * (starved_counts[index] - 1) > card_counts[index];
}

bool ReportVerifier::shares_cpu_shortage(const Member& card, double wait_fraction,
                                         TimePoint now) const {
  // A card that waits less keeps most of its rate.
  constexpr double kMinWaitFraction = 0.2;
  // Successors that have always had this many times the card's CPU time can take its load.
  constexpr double kMinShareFactor = 3;
  const double min_wait_fraction =
      std::max(kMinWaitFraction, 1 - kMinShareFactor * (1 - wait_fraction));
  return is_starved(card.node_id, kMinWaitFraction, now) &&
         are_successors_starved(card.address.host, min_wait_fraction, now);
}

void ReportVerifier::update_stall_limit(TimePoint now) {
  const Settings& settings = state_.get_settings();
  const std::string& own_host = state_.find_member(self_)->address.host;
  bool has_other_host = false;
  for (const Member& card : state_.get_members()) {
    const TimePoint message_time = peers_.get_record(card.node_id).last_message_time;
    if (card.role == MemberRole::kController || !card.is_reachable() ||
        message_time == TimePoint::min()) {
      continue;
    }
    if (message_time < now - 2 * settings.heartbeat_interval) {
      replies_[card.node_id].last_silence_time = now;
    }
    has_other_host |= card.address.host != own_host;
  }
  // The controller sees no missed heartbeat while it lacks CPU time itself.
  own_stall_time_ = std::exchange(has_long_own_stall_, false) ? now : own_stall_time_;
  const bool has_own_stall = !has_other_host && own_stall_time_ > now - settings.heartbeat_timeout;
  // Only the cards of `own_host` are known to be runnable.
  stall_limit_ = has_own_stall || (!links_.empty() &&
                                   are_successors_starved(own_host, /*min_wait_fraction=*/1, now))
                     ? std::max(settings.max_stall, settings.heartbeat_timeout)
                     : settings.max_stall;
}

void ReportVerifier::update_deadline(NodeId node, Probe& probe, TimePoint now) {
  probe.queueing_delay = std::max(probe.queueing_delay, channel_.get_queueing_delay(node));
  const TimePoint due_time =
      timeouts_.get_probe_deadline(probe.send_time, probe.report_time, probe.queueing_delay);
  probe.deadline = std::max(due_time, probe.stall_end_time);
  if (now < probe.deadline || now >= due_time + stall_limit_ || !state_.is_reachable(node)) {
    return;
  }
  const bool is_runnable =
      read_process_state_(*state_.find_member(node)) == ProcessState::kRunnable;
  if (std::exchange(probe.has_seen_stall, is_runnable) || is_runnable) {
    probe.deadline = probe.stall_end_time = now + timeouts_.get_response_limit();
  }
}

void ReportVerifier::find_unanswered_probes(const MemberTable& members, TimePoint now,
                                            Suspicions& suspicions) const {
  const auto is_unanswered = [&](NodeId node) {
    const auto probe = probes_.find(node);
    return probe != probes_.end() && now >= probe->second.deadline && members.is_reachable(node) &&
           !suspicions.contains(node);
  };
  for (const auto& [nodes, link] : links_) {
    const auto [reporter, peer] = nodes;
    // A cut of the leader's host or domain explains any unanswered probe, unless a card outside it
    // confirms the failure.
    if (host_monitor_.was_cut_off(self_, now) &&
        ((get_separation(*state_.find_member(reporter), *state_.find_member(self_)) !=
              Separation::kOtherDomain &&
          host_monitor_.was_cut_off(reporter, now)) ||
         replies_.at(reporter).last_time < link.first_report_time || is_unanswered(reporter))) {
      continue;
    }
    // Among hundreds of healthy cards, some always miss the short probe deadline.
    if (is_unanswered(peer) &&
        (now - probes_.at(peer).send_time >= state_.get_settings().suspicion_timeout ||
         !reports_many_hosts(reporter))) {
      suspicions[peer] = {
          SuspicionCause::kUnansweredProbe,
          fmt::format("{} reported it overdue by {} ms, and it did not answer a probe",
                      format_member_name(*members.find_member(reporter)),
                      state_.get_settings().suspicion_timeout / std::chrono::milliseconds(1))};
      find_silent_siblings(peer, members, suspicions);
    }
    if (is_unanswered(reporter)) {
      suspicions[reporter] = {
          SuspicionCause::kUnansweredProbe,
          fmt::format("it reported {} overdue, but did not answer a probe itself",
                      format_member_name(*members.find_member(peer)))};
    }
  }
}

// One entry for a whole host or domain keeps the repair from placing new replicas on its other
// cards.
void ReportVerifier::find_silent_siblings(NodeId node, const MemberTable& members,
                                          Suspicions& suspicions) const {
  const TimePoint failure_time =
      probes_.at(node).send_time - state_.get_settings().suspicion_timeout / 2;
  const auto is_silent = [&](NodeId sibling) {
    return peers_.get_record(sibling).last_message_time < failure_time;
  };
  for (const auto& [separation, reason] :
       {std::pair(Separation::kSameHost, "no card of its host answered a probe"),
        {Separation::kOtherHost, "no host of its failure domain answered a probe"}}) {
    const std::vector<NodeId> siblings = list_remote_siblings(node, separation);
    if (!probes_.at(node).includes_siblings || !std::ranges::all_of(siblings, is_silent)) {
      return;
    }
    for (const NodeId sibling : siblings) {
      if (members.is_reachable(sibling)) {
        suspicions.try_emplace(sibling, Suspicion{SuspicionCause::kUnansweredProbe, reason});
      }
    }
  }
}

bool ReportVerifier::has_stalled(NodeId node, TimePoint now) {
  const Duration timeout = state_.get_settings().suspicion_timeout;
  const auto probe = probes_.find(node);
  return replies_[node].last_late_time > now - 2 * timeout ||
         (probe != probes_.end() && now - probe->second.send_time > timeouts_.get_response_limit());
}

ReportVerifier::SidePair ReportVerifier::get_side_pair(NodeId first, NodeId second) const {
  return std::minmax(get_node_side(first, second), get_node_side(second, first));
}

const std::string& ReportVerifier::get_node_side(NodeId node, NodeId peer) const {
  return get_side_name(*state_.find_member(node), *state_.find_member(peer));
}

bool ReportVerifier::is_behind_cut(NodeId reporter, NodeId peer) const {
  const auto cut = cuts_.find(get_side_pair(reporter, peer));
  return cut != cuts_.end() && cut->second.suspected_side == get_node_side(peer, reporter);
}

void ReportVerifier::record_cut(const LinkSuspect& suspect, TimePoint now) {
  const SidePair sides = get_side_pair(suspect.node, suspect.unreachable_peers.front());
  if (sides.first != sides.second && !state_.find_member(suspect.node)->is_embedded() &&
      std::ranges::all_of(suspect.unreachable_peers, [&](NodeId peer) {
        return get_side_pair(suspect.node, peer) == sides;
      })) {
    cuts_[sides] = {now, get_node_side(suspect.node, suspect.unreachable_peers.front())};
  }
}

void ReportVerifier::find_failed_links(const MemberTable& members, TimePoint now,
                                       const std::function<bool(NodeId)>& is_slow,
                                       Suspicions& suspicions) {
  const auto is_unsuspected = [&](NodeId node) {
    return members.is_reachable(node) && !suspicions.contains(node);
  };
  std::vector<FailedLink> failed_links;
  for (const auto& [nodes, link] : links_) {
    if (is_unsuspected(nodes.first) && is_unsuspected(nodes.second)) {
      // A card that is short of CPU time explains its overdue links, but only for a while.
      const bool is_explained = now - link.first_report_time < stall_limit_ &&
                                (has_stalled(nodes.first, now) || has_stalled(nodes.second, now) ||
                                 is_slow(nodes.second));
      Duration timeout =
          timeouts_.get_link_timeout(cuts_.contains(get_side_pair(nodes.first, nodes.second)));
      // An overloaded service card must not move all embedded cards' packets to a few standalone
      // ones. See journal/decisions/embedded-steering.md.
      if (members.find_member(nodes.first)->is_embedded()) {
        timeout += state_.get_settings().max_stall;
      }
      if (host_monitor_.was_cut_off(nodes.first, link.last_report_time) ||
          host_monitor_.was_cut_off(nodes.second, link.last_report_time)) {
        timeout += timeouts_.get_recovery_timeout();
      }
      failed_links.push_back(
          {nodes.first, nodes.second,
           !is_explained && link.answer_time &&
               link.last_report_time >= *link.answer_time + timeout,
           now - link.first_report_time >= state_.get_settings().heartbeat_timeout,
           has_stalled(nodes.second, now)});
    }
  }
  for (const LinkSuspect& suspect :
       select_link_suspects(std::move(failed_links), members, state_.get_assignments())) {
    record_cut(suspect, now);
    suspicions[suspect.node] = {
        SuspicionCause::kFailedLink,
        fmt::format("it answers probes, but its links to {} card(s), such as {}, are overdue",
                    suspect.unreachable_peers.size(),
                    format_member_name(*members.find_member(suspect.unreachable_peers.front())))};
  }
}

}  // namespace flowring
