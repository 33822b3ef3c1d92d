#include "controller/membership/membership.h"

#include <algorithm>
#include <map>

#include <fmt/core.h>

#include "controller/membership/failure_domains.h"
#include "controller/membership/record_limits.h"

namespace flowring {
namespace {

/// An id names one card. It may move to another host only once its death is confirmed, because a
/// silent card may hold the last copy of a partition. A controller holds none.
bool is_same_card(const Member& predecessor, const Member& joiner) {
  return joiner.role == predecessor.role &&
         (joiner.address.host == predecessor.address.host ||
          predecessor.state == MemberState::kDead || predecessor.role == MemberRole::kController);
}

/// An operator's command names a card, so it also applies to the card's next process.
void inherit_commands(const Member& predecessor, bool is_restart, Member& member) {
  if (predecessor.is_leaving && !is_restart) {
    return;  // The operator adds the card again.
  }
  member.weight = predecessor.weight;
  member.is_leaving = predecessor.is_leaving;
  member.is_drained_by_operator = predecessor.is_drained_by_operator;
  if (member.is_leaving || member.is_drained_by_operator) {
    member.state = MemberState::kDraining;
  }
}

bool is_restart_of_removed_card(const PeerRecord& joiner, const ClusterState& state) {
  const Member& member = *joiner.join_request;
  return joiner.is_restart &&
         state.get_removed_cards().contains({member.card_id, member.address.host});
}

}  // namespace

void Membership::handle_member_change(TimePoint now) {
  std::erase_if(transitions_, [&](const auto& item) {
    const Member* member = state_.find_member(item.first);
    return member == nullptr || member->state != item.second.state;
  });
  std::erase_if(restarting_cards_, [&](NodeId node) {
    const Member* member = state_.find_member(node);
    return member == nullptr || member->state == MemberState::kActive || member->is_leaving;
  });
  for (const Member& member : state_.get_members()) {
    if (member.state != MemberState::kActive) {
      transitions_.try_emplace(member.node_id, Transition{member.state, now});
    }
    if (member.role == MemberRole::kServiceCard && member.state == MemberState::kDraining &&
        !member.is_leaving) {
      restarting_cards_.insert(member.node_id);
    }
  }
}

bool Membership::is_awaiting_restart(const MemberTable& members, TimePoint now) const {
  // The other half of `max_hold` covers the detection of the fault, and the repair.
  const auto has_just_stopped = [&](NodeId node) {
    const PeerRecord& record = peers_.get_record(node);
    // A card that is heard but does not hear the leader would extend the wait without limit.
    return !members.is_reachable(node) && !record.is_seeking_leader &&
           record.last_message_time > now - state_.get_settings().max_hold / 2;
  };
  return std::any_of(restarting_cards_.begin(), restarting_cards_.end(), has_just_stopped) &&
         count_reachable_service_cards(members.get_members()) < 2;
}

void Membership::admit_joiners(EntryBuilder& builder, TimePoint now) const {
  // Each new member gets a snapshot of up to a megabyte, and heartbeat replies queue behind them.
  constexpr std::ptrdiff_t kMaxSnapshotsInFlight = 32;
  std::ptrdiff_t snapshot_count = 0;
  std::map<std::string_view, std::size_t> counts_by_host;
  for (const Member& member : state_.get_members()) {
    if (member.is_reachable() && peers_.get_record(member.node_id).ring_version == 0 &&
        peers_.is_heard(member.node_id, now)) {
      ++snapshot_count;
      ++counts_by_host[member.address.host];
    }
  }
  // Admission alternates between hosts, because loading a snapshot takes CPU time from its host.
  std::multimap<std::size_t, const PeerRecord*> joiners_by_rank;
  for (const PeerRecord* joiner : peers_.list_joiners(now)) {
    joiners_by_rank.emplace(counts_by_host[joiner->join_request->address.host]++, joiner);
  }
  for (const auto& item : joiners_by_rank) {
    const PeerRecord* joiner = item.second;
    if (snapshot_count >= kMaxSnapshotsInFlight) {
      return;
    }
    const auto has_sets = [&](const VersionedPolicy& policy) {
      return joiner->is_ready_to_join(policy.sets, policy.version);
    };
    if (!has_sets(state_.get_active_policy()) || !has_sets(state_.get_staged_policy()) ||
        is_restart_of_removed_card(*joiner, state_) ||
        !joiner->join_request->protocols.contains(builder.get_protocol_version())) {
      continue;
    }
    Member member = *joiner->join_request;
    if (const Member* predecessor = state_.find_card(member.card_id)) {
      if (!can_replace(*predecessor, *joiner, now)) {
        continue;
      }
      inherit_commands(*predecessor, joiner->is_restart, member);
      member.replaces_lost_card = predecessor->state != MemberState::kDead;
    }
    inherit_record_limit(builder, state_.find_card(member.card_id), joiner->is_restart, member);
    for (Member& update : list_join_updates(std::move(member), builder.get_members())) {
      builder.update_member(std::move(update));
    }
    ++snapshot_count;
  }
}

// Admission confirms the predecessor's death, which ends the wait for its leases. So it must not
// follow from the delayed request of an earlier incarnation, or from a card id that is used twice.
bool Membership::can_replace(const Member& predecessor, const PeerRecord& joiner,
                             TimePoint now) const {
  if (!is_same_card(predecessor, *joiner.join_request)) {
    return false;
  }
  if (predecessor.state == MemberState::kDead) {
    return true;
  }
  return joiner.observed_version >= predecessor.joined_version &&
         predecessor.node_id != state_.get_leader() &&
         (joiner.join_request->address == predecessor.address ||
          (predecessor.is_suspected && !peers_.is_heard(predecessor.node_id, now)));
}

std::string Membership::find_join_refusal(const PeerRecord& joiner) const {
  if (const ProtocolRange protocols = joiner.join_request->protocols;
      !protocols.contains(state_.get_protocol_version())) {
    return format_protocol_mismatch(state_.get_protocol_version(), protocols);
  }
  if (is_restart_of_removed_card(joiner, state_)) {
    return format_removal_reason(nullptr);
  }
  const Member* predecessor = state_.find_card(joiner.join_request->card_id);
  if (predecessor != nullptr && !is_same_card(*predecessor, *joiner.join_request)) {
    return fmt::format(
        "card_id={} is in use by the {} on host {}: choose another id, or remove that card first",
        predecessor->card_id, to_string(predecessor->role), predecessor->address.host);
  }
  if (predecessor == nullptr || predecessor->state == MemberState::kDead) {
    return {};
  }
  const TimePoint alive_time = predecessor->node_id == state_.get_leader()
                                   ? joiner.last_message_time
                                   : peers_.get_record(predecessor->node_id).last_message_time;
  if (joiner.join_request->address == predecessor->address ||
      alive_time < joiner.first_message_time + state_.get_settings().heartbeat_timeout) {
    return {};
  }
  return fmt::format("card_id={} is in use by the running {} with pid={} on host {}",
                     predecessor->card_id, to_string(predecessor->role), predecessor->pid,
                     predecessor->address.host);
}

bool Membership::is_drained(const Member& member, const AssignmentSummary& summary,
                            TimePoint now) const {
  if (member.state != MemberState::kDraining) {
    return false;
  }
  if (member.role == MemberRole::kServiceCard) {
    return !summary.usage_by_node.contains(member.node_id);
  }
  // Its clients learn of the drain from the interface cards, and collect their last verdicts.
  const Settings& settings = state_.get_settings();
  return now - transitions_.at(member.node_id).time >=
         2 * (settings.heartbeat_interval + settings.suspicion_timeout);
}

bool Membership::has_draining_member() const {
  return std::ranges::any_of(
      transitions_, [](const auto& item) { return item.second.state == MemberState::kDraining; });
}

void Membership::remove_unused_members(const AssignmentSummary& summary, EntryBuilder& builder,
                                       TimePoint now) const {
  for (const auto& [node, transition] : transitions_) {
    const Member& member = *state_.find_member(node);
    const bool is_unused =
        member.state == MemberState::kDead
            ? !summary.usage_by_node.contains(node) &&
                  (member.is_leaving || state_.find_card(member.card_id) != &member ||
                   now - transition.time >= state_.get_settings().dead_member_retention)
            : member.is_leaving && is_drained(member, summary, now);
    // This entry may have resumed the member.
    if (is_unused && builder.get_members().find_member(node)->state == member.state) {
      builder.remove_member(node);
    }
  }
}

}  // namespace flowring
