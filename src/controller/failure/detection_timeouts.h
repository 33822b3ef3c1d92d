#pragma once

#include <algorithm>

#include "cluster/cluster_state.h"

namespace flowring {

/// The time from a fault to its suspicion. The examples have `suspicion_timeout` T = 150 ms, and
/// the other settings' defaults.
///
///   Cause               Time                                            Example
///   kUnansweredProbe    T until the report, and T/4 for the probe       188 ms
///   kFailedLink         T until the report, and T/2 after the probes    225 ms
///   kMissingHeartbeats  heartbeat_timeout, as for kLeaderLoss           1 s
///   kSlowness           get_max_lost_time() / the card's loss of speed  400 ms at a quarter speed
///                       or get_max_late_time()                          300 ms
///
/// A report comes up to T/4 late, and a rate up to one heartbeat_interval. The replicas answer one
/// commit and at most `lease_duration` after the suspicion, or get_extended_lease_duration() after
/// recurring stalls. Four terms lengthen the wait:
///
///   Term                When                                              At most
///   Stall allowance     Many members stall, or a host applies a failover  heartbeat_timeout
///   Runnable process    On the leader's host                              max_stall
///   Queueing delay      Of the link to the card                           T
///   Back-off            After a wrong suspicion                           4 * heartbeat_timeout
///
/// The waits of a host that was just cut off count only after get_recovery_timeout().
class DetectionTimeouts {
 public:
  /// `state` must outlive the object.
  explicit DetectionTimeouts(const ClusterState& state) : state_(state) {}

  /// A healthy card on an idle network answers within this time.
  Duration get_response_limit() const { return get_settings().suspicion_timeout / 4; }

  /// `report_time` is when a credible peer had waited `suspicion_timeout` for the card.
  TimePoint get_probe_deadline(TimePoint send_time, std::optional<TimePoint> report_time,
                               Duration queueing_delay) const {
    const Duration timeout = get_settings().suspicion_timeout;
    const TimePoint latest_time = send_time + timeout;
    return std::min(latest_time, report_time.value_or(latest_time) + get_response_limit()) +
           std::min(queueing_delay, timeout) + backoff_;
  }

  /// For how long the reports of a link must continue after both its ends have answered probes.
  /// A further link across a known cut confirms the earlier suspicions, so it has no back-off.
  Duration get_link_timeout(bool crosses_known_cut) const {
    return get_settings().suspicion_timeout / 2 + stall_allowance_ +
           (crosses_known_cut ? Duration{} : backoff_);
  }

  Duration get_heartbeat_timeout() const {
    return get_settings().heartbeat_timeout + stall_allowance_ + backoff_;
  }

  /// A backlogged card is slow once it is this far behind a healthy one.
  Duration get_max_lost_time() const { return 6 * get_settings().slow_delay + stall_allowance_; }
  /// The same, for a service card that has nearly stopped, whose packets must outlast its lease
  /// too.
  Duration get_max_urgent_lost_time() const {
    return 3 * get_settings().slow_delay + stall_allowance_;
  }

  /// A later reply to a probe is late. Both ends may have stalled.
  Duration get_max_round_trip(Duration queueing_delay) const {
    return get_settings().slow_delay + queueing_delay + stall_allowance_ / 2;
  }

  /// A host is distant once all its replies have been late for this long. A regulated queue gets
  /// short within it, unlike a path.
  Duration get_max_late_time() const {
    return std::max(6 * get_settings().slow_delay, 2 * get_response_limit()) + stall_allowance_;
  }

  /// For this long after a host's isolation, waits that began during it are still reported, and
  /// links whose retransmissions have backed off still deliver nothing.
  Duration get_recovery_timeout() const {
    return std::max(2 * get_settings().suspicion_timeout, get_settings().heartbeat_timeout / 2);
  }

  /// A card repeats a report at least four times per timeout, and after any progress waits a whole
  /// timeout. Two stalls of a peer with one answer between them must not look like one failed link.
  Duration get_report_lifetime() const { return get_settings().suspicion_timeout * 3 / 4; }

  /// The stall that a healthy card may have at present.
  Duration get_stall_allowance() const { return stall_allowance_; }
  /// A failover that waits this much longer still ends before packets time out.
  Duration get_failover_allowance() const { return get_settings().heartbeat_timeout / 2; }
  /// `common_stall` is the result of StallMonitor::measure_common_stall(). Stalls that need more
  /// than get_failover_allowance() make packets time out by themselves.
  void set_common_stall(Duration common_stall) {
    constexpr int kStallFactor = 4;
    const Duration limit =
        std::clamp(2 * common_stall, get_failover_allowance(), get_settings().heartbeat_timeout);
    stall_allowance_ = std::min(kStallFactor * common_stall, limit);
  }

  /// Doubles the back-off, once per round of suspicions. Call for a suspected service card that is
  /// heard again. Repairs stall cards and links, so with fixed timeouts they cause further repairs.
  void raise_backoff(RingVersion suspicion_version) {
    constexpr int kMaxHeartbeatTimeoutCount = 4;
    if (suspicion_version > backoff_version_) {
      backoff_version_ = state_.get_version();
      backoff_ = std::min(2 * (backoff_ + get_settings().suspicion_timeout),
                          kMaxHeartbeatTimeoutCount * get_settings().heartbeat_timeout);
    }
  }

  /// Call while no partition is degraded. The next failure is then a single one, whose failover
  /// must end before packets time out.
  void limit_backoff(bool is_settled) {
    backoff_ = std::min(backoff_, is_settled ? Duration{} : get_settings().max_stall);
  }

 private:
  const Settings& get_settings() const { return state_.get_settings(); }

  const ClusterState& state_;
  Duration stall_allowance_{};
  Duration backoff_{};
  /// Suspicions up to this version were made with a lower back-off.
  RingVersion backoff_version_ = 0;
};

}  // namespace flowring
