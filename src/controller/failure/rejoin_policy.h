#pragma once

#include <map>

#include "cluster/entry_builder.h"
#include "controller/failure/slow_card_monitor.h"
#include "controller/failure/suspicions.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// The limit of the stall allowance, as a multiple of `heartbeat_timeout`.
inline constexpr int kMaxStallAllowanceFactor = 4;

/// Decides when a suspected member rejoins, and derives the stall allowance from the suspicions
/// that proved wrong. Not thread-safe.
class RejoinPolicy {
 public:
  /// The references must outlive the policy.
  RejoinPolicy(const ClusterState& state, const PeerRecordTable& peers,
               const SlowCardMonitor& slow_card_monitor)
      : state_(state), peers_(peers), slow_card_monitor_(slow_card_monitor) {}

  void record_overdue_report(NodeId reporter, TimePoint now) {
    histories_[reporter].overdue_report_time = now;
  }
  void record_suspicion(NodeId node, bool was_silent) { histories_[node].was_silent = was_silent; }
  /// Lowers the stall allowance. Call while no partition is degraded, before add_rejoins().
  void limit_stall_allowance(bool is_rebalancing);

  /// Adds the rejoins that are due. Until the log has them, each call adds them again.
  void add_rejoins(EntryBuilder& builder, TimePoint now);

  /// Added to every timeout after a silent service card has returned. Repairs stall the cards, and
  /// more so with each retired copy, so with fixed timeouts wrong suspicions cause further ones.
  Duration get_stall_allowance() const { return stall_allowance_; }

 private:
  struct History {
    TimePoint overdue_report_time = TimePoint::min();
    bool is_suspected = false;
    /// The last change of `is_suspected`.
    TimePoint transition_time = TimePoint::min();
    RingVersion transition_version = 0;
    /// The minimum duration of the latest suspicion.
    Duration backoff{};
    /// Its latest suspicion was for silence, not for a failed link.
    bool was_silent = false;
  };

  const History& track_suspicion(const Member& member, TimePoint now);
  bool has_backoff_elapsed(const History& history, TimePoint now) const;
  void raise_stall_allowance(const History& history);

  const ClusterState& state_;
  const PeerRecordTable& peers_;
  const SlowCardMonitor& slow_card_monitor_;
  Duration stall_allowance_{};
  /// Suspicions up to this version were made with a lower allowance.
  RingVersion allowance_version_ = 0;
  /// A service card that was silent waits for the end of its back-off.
  bool has_returned_card_ = false;
  std::map<NodeId, History> histories_;
};

}  // namespace flowring
