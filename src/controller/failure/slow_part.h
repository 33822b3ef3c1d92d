#pragma once

#include <set>

#include "controller/failure/backlog_table.h"
#include "controller/failure/host_monitor.h"
#include "controller/failure/rejoin_policy.h"

namespace flowring {

/// Selects the cards to fail over for slowness. It lives for one decision at `now`.
///
/// A card is **backlogged** while packets or writes wait `slow_delay` for it. It is **slow** if its
/// host is distant, or if it is saturated and has fallen get_max_lost_time() behind healthy cards.
/// At most one part is out for slowness. See journal/decisions/detector-redesign.md.
struct SlowPartSelector {
  /// Returns the backlogged cards of the part with the slowest card, or one end of the only path on
  /// which writes wait, or the embedded cards whose own link is slow.
  Suspicions select_slow_part() const;

  const ClusterState& state;
  const BacklogTable& backlogs;
  const HostMonitor& hosts;
  const RejoinPolicy& rejoins;
  const DetectionTimeouts& timeouts;
  TimePoint now;

 private:
  /// The medians over the cards of one role that have no backlog.
  struct HealthyRates {
    double present_rate = 0;
    double peak_rate = 0;
    /// What they would decide without idle time.
    double max_rate = 0;
    /// Includes the backlogged cards.
    int card_count = 0;
  };
  struct Slowness {
    Duration lost_time{};
    /// The part of `lost_time` since its last stall, if it has nearly stopped.
    Duration urgent_lost_time{};
    bool has_stall = false;
    double busy_fraction = 0;
    std::string evidence = {};
  };

  Duration get_slow_delay() const { return state.get_settings().slow_delay; }
  bool share_part(const Member& first, const Member& second) const {
    return backlogs.get_part(first) == backlogs.get_part(second);
  }
  bool is_current(TimePoint report_time) const { return report_time > now - get_slow_delay(); }
  bool is_saturated(const Member& card, const Slowness& slowness) const;
  bool is_slow(const Member& card, const Slowness& slowness) const;
  HealthyRates measure_healthy_rates(MemberRole role) const;
  Slowness measure_slowness(const Member& card, const HealthyRates& healthy) const;
  Suspicions list_clients_with_slow_link(const Member& card) const;
  Suspicions select_slow_path_end() const;
  bool allows_failover(const Suspicions& part, TimePoint first_report_time) const;
  Suspicion make_suspicion(const std::string& evidence) const;
};

}  // namespace flowring
