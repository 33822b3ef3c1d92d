#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "cluster/cluster_state.h"
#include "cluster/control.pb.h"
#include "cluster/reports.h"

namespace flowring {

/// What a controller has heard from one process. None of it is in the log.
struct PeerRecord {
  TimePoint first_message_time = TimePoint::max();
  TimePoint last_message_time = TimePoint::min();
  /// Unlike other messages, a reply shows that the process also hears this controller.
  TimePoint last_probe_reply_time = TimePoint::min();
  RingVersion ring_version = 0;
  /// A process exit was observed, here or by a member.
  bool has_exited = false;

  // From the last heartbeat.
  TimePoint last_heartbeat_time = TimePoint::min();
  RingVersion heartbeat_version = 0;
  /// How many entries the controller had beyond `heartbeat_version` when it arrived.
  std::int64_t missing_entry_count = 0;
  bool is_seeking_leader = false;
  std::optional<Member> join_request;
  RingVersion observed_version = 0;
  bool has_policy_sets = false;
  bool is_restart = false;
  SettingValues min_start_settings;
  CardStatistics statistics;

  /// A service card would get partitions that it cannot serve until it has fetched `policy_sets`.
  bool is_ready_to_join(const StoredSets& policy_sets, RingVersion policy_version = 0) const {
    return join_request &&
           (policy_sets.empty() || (has_policy_sets && observed_version >= policy_version) ||
            join_request->role != MemberRole::kServiceCard);
  }

  bool is_heard_within(Duration duration, TimePoint now) const {
    return !has_exited && last_message_time >= now - duration;
  }
};

/// The PeerRecord of every member, and of every other process that was heard recently.
class PeerRecordTable {
 public:
  /// `state` must outlive the table.
  explicit PeerRecordTable(const ClusterState& state) : state_(state) {}

  /// Returns an empty record for a process that was never heard.
  const PeerRecord& get_record(NodeId node) const;
  /// Returns whether `node` was heard within the last few heartbeat intervals.
  bool is_heard(NodeId node, TimePoint now) const;
  /// Returns whether `node` and this controller, which must be the leader, hear each other.
  bool is_following(NodeId node, TimePoint now) const {
    return is_heard(node, now) && !get_record(node).is_seeking_leader;
  }
  /// Returns whether a process that is heard has a later ring version than this controller.
  bool has_newer_peer(TimePoint now) const;
  /// Returns the processes that ask to join: the most recently heard one of each card id. It
  /// omits embedded cards.
  std::vector<const PeerRecord*> list_joiners(TimePoint now) const;
  std::vector<Member> list_embedded_joiners(TimePoint now) const;
  /// Sums the owned records in the last heartbeats of the reachable cards.
  std::uint64_t count_connections() const;
  /// The records that cards have copied while this controller heard their heartbeats.
  std::uint64_t get_copied_record_count() const { return copied_record_count_; }

  /// Throws LogError if `message` has an invalid join request.
  void record_message(NodeId sender, const proto::ControlMessage& message, TimePoint now);
  void record_exit(NodeId node);
  void handle_member_change();
  /// Forgets the silent processes that are not live members, and returns them.
  std::vector<NodeId> remove_expired_records(TimePoint now);

 private:
  void record_heartbeat(NodeId sender, const proto::Heartbeat& heartbeat, PeerRecord& record);
  bool is_heard(const PeerRecord& record, TimePoint now) const;

  const ClusterState& state_;
  std::map<NodeId, PeerRecord> records_;
  /// Of the listed and recently removed cards. A card that was removed before it received its first
  /// snapshot still asks to join, but its peers have discarded their streams to it.
  std::map<NodeId, RingVersion> last_listed_versions_;
  PeerRecord empty_record_;
  std::uint64_t copied_record_count_ = 0;
};

}  // namespace flowring
