#include "controller/membership/peer_record_table.h"

#include <algorithm>

#include "cluster/log_codec.h"
#include "cluster/report_codec.h"

namespace flowring {
namespace {

bool is_joining(const PeerRecord& record, TimePoint now) {
  // A process that has no state yet sends heartbeats at the default interval.
  return record.join_request && record.is_heard_within(3 * Settings{}.heartbeat_interval, now);
}

}  // namespace

const PeerRecord& PeerRecordTable::get_record(NodeId node) const {
  const auto found = records_.find(node);
  return found == records_.end() ? empty_record_ : found->second;
}

bool PeerRecordTable::is_heard(const PeerRecord& record, TimePoint now) const {
  return record.is_heard_within(3 * state_.get_settings().heartbeat_interval, now);
}

bool PeerRecordTable::is_heard(NodeId node, TimePoint now) const {
  return is_heard(get_record(node), now);
}

bool PeerRecordTable::has_newer_peer(TimePoint now) const {
  return std::any_of(records_.begin(), records_.end(), [&](const auto& item) {
    return item.second.ring_version > state_.get_version() &&
           item.second.is_heard_within(state_.get_settings().heartbeat_timeout, now);
  });
}

std::vector<const PeerRecord*> PeerRecordTable::list_joiners(TimePoint now) const {
  std::map<CardId, const PeerRecord*> records_by_card;
  for (const auto& [node, record] : records_) {
    if (is_joining(record, now) && !record.join_request->is_embedded()) {
      const PeerRecord*& selected = records_by_card[record.join_request->card_id];
      if (selected == nullptr || record.last_message_time > selected->last_message_time) {
        selected = &record;
      }
    }
  }
  std::vector<const PeerRecord*> joiners;
  joiners.reserve(records_by_card.size());
  for (const auto& [card_id, record] : records_by_card) {
    joiners.push_back(record);
  }
  return joiners;
}

std::vector<Member> PeerRecordTable::list_embedded_joiners(TimePoint now) const {
  std::vector<Member> joiners;
  for (const auto& [node, record] : records_) {
    if (is_joining(record, now) && record.join_request->is_embedded()) {
      joiners.push_back(*record.join_request);
    }
  }
  return joiners;
}

std::uint64_t PeerRecordTable::count_connections() const {
  std::uint64_t count = 0;
  for (const auto& [node, record] : records_) {
    count += state_.is_reachable(node) ? record.statistics.owned_record_count : 0;
  }
  return count;
}

void PeerRecordTable::record_message(NodeId sender, const proto::ControlMessage& message,
                                     TimePoint now) {
  PeerRecord& record = records_[sender];
  record.first_message_time = std::min(record.first_message_time, now);
  record.last_message_time = now;
  record.ring_version = message.ring_version();
  if (message.has_heartbeat()) {
    record_heartbeat(sender, message.heartbeat(), record);
  } else if (message.has_probe_reply()) {
    record.last_probe_reply_time = now;
  }
}

void PeerRecordTable::record_heartbeat(NodeId sender, const proto::Heartbeat& heartbeat,
                                       PeerRecord& record) {
  CardStatistics statistics = decode_statistics(heartbeat.statistics());
  if (record.heartbeat_version != 0) {
    copied_record_count_ += statistics.copied_record_count - record.statistics.copied_record_count;
  }
  record.statistics = std::move(statistics);
  record.last_heartbeat_time = record.last_message_time;
  record.heartbeat_version = record.ring_version;
  record.missing_entry_count = std::int64_t{state_.get_version()} - record.heartbeat_version;
  record.is_seeking_leader = heartbeat.is_seeking_leader();
  record.observed_version = heartbeat.observed_version();
  record.has_policy_sets = heartbeat.has_policy_sets();
  record.is_restart = heartbeat.is_restart();
  record.join_request.reset();
  if (heartbeat.has_join_request() && state_.find_member(sender) == nullptr &&
      !last_listed_versions_.contains(sender)) {
    check_log_field(heartbeat.join_request().node_id() == sender, "node_id");
    record.join_request = decode_member(heartbeat.join_request());
    for (const proto::Setting& setting : heartbeat.min_start_settings()) {
      record.min_start_settings[setting.name()] = setting.value();
    }
  }
}

void PeerRecordTable::record_exit(NodeId node) {
  if (records_.contains(node) || !state_.is_confirmed_dead(node)) {
    records_[node].has_exited = true;
  }
}

void PeerRecordTable::handle_member_change() {
  constexpr RingVersion kRememberedEntryCount = 16384;
  for (const Member& member : state_.get_members()) {
    if (member.role != MemberRole::kController) {
      last_listed_versions_[member.node_id] = state_.get_version();
    }
  }
  std::erase_if(last_listed_versions_, [&](const auto& item) {
    return state_.get_version() - item.second > kRememberedEntryCount;
  });
  for (auto& [node, record] : records_) {
    if (record.join_request && state_.find_member(node) != nullptr) {
      record.join_request.reset();
    }
  }
}

std::vector<NodeId> PeerRecordTable::remove_expired_records(TimePoint now) {
  const Duration max_silence =
      std::max(state_.get_settings().heartbeat_timeout, Settings{}.heartbeat_timeout);
  std::vector<NodeId> expired_nodes;
  for (const auto& [node, record] : records_) {
    if (record.last_message_time < now - max_silence && state_.is_confirmed_dead(node)) {
      expired_nodes.push_back(node);
    }
  }
  for (const NodeId node : expired_nodes) {
    records_.erase(node);
  }
  return expired_nodes;
}

}  // namespace flowring
