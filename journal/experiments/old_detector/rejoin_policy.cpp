#include "controller/failure/rejoin_policy.h"

#include <algorithm>

#include "controller/failure/slow_part.h"

namespace flowring {
namespace {

constexpr int kMaxBackoffFactor = 32;
/// This many entries may be in transit to a card that rejoins.
constexpr int kMaxMissingEntryCount = 4;

}  // namespace

void RejoinPolicy::add_rejoins(EntryBuilder& builder, TimePoint now) {
  std::erase_if(histories_, [&](const auto& item) { return state_.is_confirmed_dead(item.first); });
  const bool lacks_replica = count_reachable_service_cards(builder.get_members().get_members()) < 2;
  refuted_suspicion_version_ = 0;
  for (const Member& member : state_.get_all_members()) {
    if (member.state == MemberState::kDead) {
      continue;
    }
    const History& history = track_suspicion(member, now);
    if (!member.is_suspected || !peers_.is_following(member.node_id, now) ||
        peers_.get_record(member.node_id).heartbeat_version < history.transition_version) {
      continue;
    }
    if (member.role == MemberRole::kServiceCard && !is_suspected_for_slowness(member)) {
      refuted_suspicion_version_ = std::max(refuted_suspicion_version_, history.transition_version);
    }
    if (slow_card_monitor_.answers_late(member.node_id)) {
      histories_[member.node_id].symptom_time = now;
    }
    // A back-off is not worth refusing every new connection.
    const bool is_needed = lacks_replica && member.role == MemberRole::kServiceCard;
    // A card that is still applying the entries that it missed would grant its leases late.
    const bool is_current =
        peers_.get_record(member.node_id).missing_entry_count <= kMaxMissingEntryCount;
    const bool is_displaced = has_later_slow_part(member, builder.get_members());
    if (is_needed || (is_current && (is_displaced || has_backoff_elapsed(history, now)))) {
      Member rejoined_member = member;
      rejoined_member.is_suspected = false;
      rejoined_member.suspicion_cause = SuspicionCause::kUnspecified;
      rejoined_member.failure_reason.clear();
      builder.update_member(std::move(rejoined_member));
    }
  }
}

const RejoinPolicy::History& RejoinPolicy::track_suspicion(const Member& member, TimePoint now) {
  History& history = histories_[member.node_id];
  if (history.is_suspected == member.is_suspected) {
    return history;
  }
  if (member.is_suspected) {
    const Settings& settings = state_.get_settings();
    const Duration delay =
        is_suspected_for_slowness(member) ? settings.slow_rejoin_delay : settings.rejoin_delay;
    const bool is_repeated = history.transition_time > now - kBackoffResetFactor * delay;
    history.backoff =
        is_repeated ? std::clamp(2 * history.backoff, delay, kMaxBackoffFactor * delay) : delay;
  }
  history.is_suspected = member.is_suspected;
  history.transition_time = now;
  history.transition_version = state_.get_version();
  return history;
}

/// Returns whether `member` is out for slowness, and another part has since replaced it.
bool RejoinPolicy::has_later_slow_part(const Member& member, const MemberTable& members) const {
  const auto is_later_part = [&](const Member& other) {
    if (!is_suspected_for_slowness(other) ||
        (other.address.host == member.address.host && is_host_a_part(state_, other.address.host))) {
      return false;
    }
    const auto history = histories_.find(other.node_id);
    return state_.is_reachable(other.node_id) ||
           (history != histories_.end() &&
            history->second.transition_version > histories_.at(member.node_id).transition_version);
  };
  return is_suspected_for_slowness(member) &&
         std::ranges::any_of(members.get_members(), is_later_part);
}

bool RejoinPolicy::has_backoff_elapsed(const History& history, TimePoint now) const {
  const Duration delay = state_.get_settings().rejoin_delay;
  return history.symptom_time < now - delay && now - history.transition_time >= history.backoff;
}

}  // namespace flowring
