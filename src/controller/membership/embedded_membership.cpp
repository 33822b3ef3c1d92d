#include "controller/membership/embedded_membership.h"

#include <algorithm>
#include <set>

#include "controller/membership/failure_domains.h"

namespace flowring {

void EmbeddedMembership::add_changes(EntryBuilder& builder, bool has_admin_command, TimePoint now) {
  const Settings& settings = state_.get_settings();
  if (std::exchange(last_call_time_, now) < now - settings.heartbeat_timeout) {
    observation_time_ = now;
  }
  // A command waits until every card has reported the latest version, so programs that keep
  // starting and exiting must leave time for that.
  if (!has_admin_command || last_change_time_ < now - 3 * settings.heartbeat_interval) {
    remove_members(builder, now);
    admit_joiners(builder, now);
  }
}

void EmbeddedMembership::remove_members(EntryBuilder& builder, TimePoint now) {
  const Settings& settings = state_.get_settings();
  const Duration max_silence = std::max(settings.dead_member_retention, settings.heartbeat_timeout);
  for (const Member& member : state_.get_embedded_members()) {
    const PeerRecord& record = peers_.get_record(member.node_id);
    if (record.has_exited ||
        now - std::max(record.last_message_time, observation_time_) >= max_silence) {
      builder.remove_member(member.node_id);
      last_change_time_ = now;
    }
  }
}

void EmbeddedMembership::admit_joiners(EntryBuilder& builder, TimePoint now) {
  // The leader sends each snapshot, and its heartbeat replies queue behind them.
  constexpr int kMaxSnapshotsInFlight = 8;
  std::set<CardId> used_ids;
  int snapshot_count = 0;
  for (const Member& member : state_.get_embedded_members()) {
    used_ids.insert(member.card_id);
    const bool awaits_snapshot =
        peers_.get_record(member.node_id).ring_version == 0 && peers_.is_heard(member.node_id, now);
    snapshot_count += awaits_snapshot ? 1 : 0;
  }
  for (Member member : peers_.list_embedded_joiners(now)) {
    if (!member.protocols.contains(builder.get_protocol_version())) {
      continue;
    }
    if (++snapshot_count > kMaxSnapshotsInFlight || used_ids.size() >= kMaxMemberCount) {
      return;
    }
    // The lowest free id bounds the number of metric series.
    member.card_id = kFirstEmbeddedCardId;
    while (!used_ids.insert(member.card_id).second) {
      ++member.card_id;
    }
    for (Member& update : list_join_updates(std::move(member), builder.get_members())) {
      builder.update_member(std::move(update));
    }
    last_change_time_ = now;
  }
}

}  // namespace flowring
