#pragma once

#include <algorithm>

#include "cluster/cluster_state.h"

namespace flowring {

/// Every timeout of the FailureDetector.
///
/// A card is suspected when a peer has waited `suspicion_timeout` for it and it then leaves a probe
/// unanswered until get_probe_deadline(), or for up to `max_stall` more if it seems to lack CPU
/// time.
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
    return get_settings().suspicion_timeout / 2 + (crosses_known_cut ? Duration{} : backoff_);
  }

  Duration get_heartbeat_timeout() const { return get_settings().heartbeat_timeout + backoff_; }

  /// For this long after a host's isolation, waits that began during it are still reported, and
  /// links whose retransmissions have backed off still deliver nothing.
  Duration get_recovery_timeout() const {
    return std::max(2 * get_settings().suspicion_timeout, get_settings().heartbeat_timeout / 2);
  }

  /// A card repeats a report at least four times per timeout, and after any progress waits a whole
  /// timeout. Two stalls of a peer with one answer between them must not look like one failed link.
  Duration get_report_lifetime() const { return get_settings().suspicion_timeout * 3 / 4; }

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
  Duration backoff_{};
  /// Suspicions up to this version were made with a lower back-off.
  RingVersion backoff_version_ = 0;
};

}  // namespace flowring
