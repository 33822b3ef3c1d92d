#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster_state.h"
#include "controller/admin/cluster_event.h"

namespace flowring {

std::string describe_loss(std::uint64_t partition_count);

/// The recent events. They are a function of the log, so every controller derives the same ones,
/// also after a restart, and they cost no entry. See journal/decisions/health.md.
class EventHistory {
 public:
  /// Applies separately to routine events and to the others, so that those evict no failure.
  static constexpr std::ptrdiff_t kMaxEventCount = 100;

  /// `state` must outlive the history.
  explicit EventHistory(const ClusterState& state) : state_(state) {}

  // These describe the last entry of the state. Call finish_entry() last.
  void add_change(std::string message);
  void add_cluster_start();
  void add_failure(std::string message, const Member& old_member);
  void add_loss(std::uint64_t partition_count);
  void finish_entry();

  /// Returns the oldest first. The log does not show whether a rebalance has ended.
  std::vector<ClusterEvent> list_events(bool is_rebalancing) const;

  /// The state has skipped entries by a peer's snapshot, which has no events.
  bool has_gap() const { return has_gap_; }

  /// Returns the bytes to append to a snapshot of the state.
  std::string serialize_events() const;
  /// Call it after the state has applied `snapshot_bytes`.
  void restore_events(const std::string& snapshot_bytes);

 private:
  ClusterEvent& add_event(ClusterEvent::Kind kind, std::string message);
  void update_rebalance();
  void update_repairs();
  bool has_degraded_partition();

  const ClusterState& state_;
  std::vector<ClusterEvent> events_;
  RingVersion last_version_ = 0;
  bool has_gap_ = false;
  /// The last entry belongs to the last rebalance of `events_`.
  bool has_open_rebalance_ = false;
  /// Where has_degraded_partition() last found one.
  PartitionId degraded_partition_ = 0;
};

}  // namespace flowring
