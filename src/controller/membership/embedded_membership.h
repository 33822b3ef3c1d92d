#pragma once

#include "cluster/entry_builder.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Admits embedded interface cards, and removes those that have exited or stay silent. Such a card
/// holds no record and joins again by itself, so a wrong removal is safe.
class EmbeddedMembership {
 public:
  /// Further clients use the standalone interface cards.
  static constexpr std::size_t kMaxMemberCount = 1024;

  /// The references must outlive this object.
  EmbeddedMembership(const ClusterState& state, const PeerRecordTable& peers)
      : state_(state), peers_(peers) {}

  /// Only the leader calls it, at least once per `heartbeat_interval` while its store is ready.
  void add_changes(EntryBuilder& builder, bool has_admin_command, TimePoint now);

 private:
  void remove_members(EntryBuilder& builder, TimePoint now);
  void admit_joiners(EntryBuilder& builder, TimePoint now);

  const ClusterState& state_;
  const PeerRecordTable& peers_;
  TimePoint last_call_time_ = TimePoint::min();
  /// Since this time the controller has led without a long stall.
  TimePoint observation_time_;
  TimePoint last_change_time_ = TimePoint::min();
};

}  // namespace flowring
