#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "cluster/control_channel.h"

namespace flowring {

/// The reports of one card that its packets or writes wait over `slow_delay` for another.
struct BacklogReports {
  TimePoint last_time;
  /// Since this time all have been severe.
  std::optional<TimePoint> severe_time = std::nullopt;
};

/// What a card did between two heartbeats. Its rate is in packets per second and unit of weight.
struct RateSample {
  TimePoint end_time;
  double seconds = 0;
  double rate = 0;
  /// Includes the waits for a CPU.
  double busy_fraction = 0;
};

struct CardBacklog {
  /// By reporter, within the last second.
  std::map<NodeId, BacklogReports> reports;
  /// Of the reports that were at most a second apart.
  TimePoint first_report_time;
  TimePoint last_report_time = TimePoint::min();
  TimePoint severe_report_time = TimePoint::min();
  /// Of a backlog that had outlasted the retransmissions and stalls of a healthy link.
  TimePoint long_report_time = TimePoint::min();
  /// It is an interface card whose backlog has lasted since an overload of the interface cards.
  /// Such a queue can keep its rate low for many seconds.
  bool shares_overload = false;
  /// Of the latest uninterrupted backlog.
  TimePoint start_time;
  /// Until this time its packets may have waited for the lease of a suspected card.
  TimePoint lease_end_time = TimePoint::min();
  /// Those of the last seconds, newest first.
  std::deque<RateSample> samples;
  /// The highest recent rate.
  double peak_rate = 0;
  /// Of the last sample.
  proto::CardStatistics totals;
};

/// The recent backlogs and rates of the unsuspected cards. Not thread-safe.
class BacklogTable {
 public:
  /// `state` must outlive the table.
  explicit BacklogTable(const ClusterState& state) : state_(state) {}

  void record_report(NodeId reporter, const proto::Backlog& backlog, TimePoint now);
  void record_heartbeat(const Member& card, const proto::CardStatistics& totals, TimePoint now);
  /// Call when the service card `card` has been suspected.
  void record_failover(const Member& card, TimePoint now);
  /// Call before the methods below. All cards and reporters are then unsuspected members.
  void update_records(TimePoint now);

  /// A **part** is a host with under half of the service cards, or else a single card.
  using PartId = std::pair<std::string_view, NodeId>;
  PartId get_part(const Member& card) const {
    return {card.address.host, is_host_a_part(card) ? kNoNode : card.node_id};
  }
  bool is_host_a_part(const Member& card) const {
    return !large_hosts_.contains(card.address.host);
  }
  /// An overload starts with long backlogs at a quarter of the cards, beyond those of one part. The
  /// clients' windows then gather at one card, so it lasts until only one part has any backlog.
  bool is_overloaded() const { return is_overloaded_; }
  const std::map<NodeId, CardBacklog>& get_cards() const { return cards_; }
  /// Returns whether a backlog of `node` has recurred for over a second, unlike that of a failover.
  bool has_recurring_backlog(NodeId node, TimePoint now) const;

 private:
  /// Returns the fraction of the cards that have a `field` after `start_time`, without the part
  /// that has the most of them. It counts only the cards with `role`, if that is given.
  double measure_spread(TimePoint CardBacklog::*field, TimePoint start_time,
                        std::optional<MemberRole> role = std::nullopt) const;

  const ClusterState& state_;
  std::map<NodeId, CardBacklog> cards_;
  std::set<std::string> large_hosts_;
  bool is_overloaded_ = false;
};

}  // namespace flowring
