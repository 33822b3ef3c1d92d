#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "cluster/control_channel.h"
#include "controller/failure/slow_path_monitor.h"

namespace flowring {

/// Returns whether `card` owns fewer partitions than a balanced ring can give its weight.
bool is_below_share(const ClusterState& state, const Member& card);

/// Tells a slow card from an overloaded one. Not thread-safe.
///
/// A card is **backlogged** while some card reports that packets wait `slow_delay` for it.
/// It is **slow** if its load does not explain that: it is saturated but decides far fewer packets
/// than healthy cards can, or it answers probes, which never queue behind packets, `slow_delay`
/// later than they do.
/// See journal/decisions/slow-parts.md.
class SlowCardMonitor {
 public:
  /// The references must outlive the monitor.
  SlowCardMonitor(NodeId self, const ClusterState& state, ControlChannel& channel)
      : self_(self), state_(state), channel_(channel) {}

  /// Reads heartbeats, backlog reports and the replies to its own probes. With `was_cut_off`, it
  /// ignores the sender's waits for other hosts.
  void handle_message(NodeId sender, const proto::ControlMessage& message, bool was_cut_off,
                      TimePoint now);
  /// Probes the backlogged cards and the suspected ones. Call before the methods below.
  void send_probes(TimePoint now);

  /// Returns only unsuspected cards, in ascending order.
  std::vector<NodeId> list_backlogged_cards(TimePoint now) const;
  std::optional<SlowPathMonitor::Path> find_slow_path(TimePoint now) const {
    return path_monitor_.find_slow_path(now);
  }
  /// Returns why the backlogged card `node` is slow, or an empty string.
  std::string find_slowness(NodeId node, TimePoint now) const;
  /// Returns the embedded cards whose own link can explain the backlog of `node`: it is mostly
  /// idle and answers promptly, and only clients of one host wait for it.
  std::vector<NodeId> list_clients_with_slow_link(NodeId node, TimePoint now) const;
  /// Returns whether the backlogged or suspected card `node` answers probes `slow_delay` late.
  bool answers_late(NodeId node) const;
  /// As answers_late(), without the part of the delay that a queue on its link explains.
  bool has_longer_path(NodeId node) const {
    return compute_excess_response_time(node, Duration::max()) > state_.get_settings().slow_delay;
  }
  /// Returns the fraction of its backlog in which `node` has waited for a CPU.
  double measure_cpu_wait_fraction(NodeId node) const;
  /// As answers_late(), without the part of the delay that its waits for a CPU explain.
  bool answers_late_with_cpu(NodeId node) const;
  /// Returns whether the slow card `node` replaces `suspect` as the one part that is out for
  /// slowness.
  bool displaces_card(NodeId node, NodeId suspect, TimePoint now) const;
  /// Returns whether its backlog has recurred for over a second, unlike that of a failover.
  bool has_recurring_backlog(NodeId node, TimePoint now) const;
  /// Returns whether it had a lasting backlog within the last second. With `is_extended`, short
  /// backlogs prolong that. One that has recurred for several seconds then counts for as long
  /// again, or until a second has passed without a backlog of any card.
  bool has_recent_backlog(NodeId node, bool is_extended, TimePoint now) const;
  /// Returns whether it has had no backlog for several times `slow_delay`.
  bool has_kept_up(NodeId node, TimePoint now) const;
  /// Returns whether it has returned from a failover for slowness, and its back-off has not ended.
  bool was_recently_slow(NodeId node, TimePoint now) const;

 private:
  /// The fields of CardStatistics, and when they arrived.
  struct LoadSample {
    TimePoint time = TimePoint::min();
    double clock_seconds = 0;
    double busy_seconds = 0;
    double cpu_wait_seconds = 0;
    double packet_count = 0;
    /// Of a probe.
    Duration response_time{};
  };

  using ReplyIterator = std::deque<LoadSample>::const_iterator;

  struct CardRecord {
    /// Only of a card that has joined under this leader.
    TimePoint first_heartbeat_time = TimePoint::min();
    LoadSample heartbeat;
    // Packets per unit of weight.
    double rate = 0;
    /// The highest recent rate.
    double peak_rate = 0;
    /// The latest rate per busy second, which is infinite without packets.
    double busy_rate = 0;

    /// Of the reports that were at most a second apart.
    TimePoint first_report_time = TimePoint::min();
    TimePoint last_report_time = TimePoint::min();
    /// Of a backlog that had outlasted the stalls of a healthy link.
    TimePoint last_long_report_time = TimePoint::min();
    NodeId long_backlog_reporter = kNoNode;
    /// The start of the first such backlog since `first_report_time` in which it was saturated.
    TimePoint first_saturation_time = TimePoint::max();
    /// See has_recent_backlog().
    TimePoint extended_backlog_end_time = TimePoint::min();
    /// The reporter with the longest uninterrupted backlog, and the start of that.
    NodeId reporter = kNoNode;
    TimePoint backlog_start_time;
    TimePoint severe_report_time = TimePoint::min();
    TimePoint standalone_report_time = TimePoint::min();
    /// The last report of each embedded card.
    std::map<NodeId, TimePoint> client_report_times;
    /// Of its latest suspicion for slowness. The end advances while that lasts.
    TimePoint slow_suspicion_start_time = TimePoint::min();
    TimePoint slow_suspicion_end_time = TimePoint::min();
    bool is_out_for_slowness = false;
    /// The healthy card that is probed for comparison.
    NodeId reference = kNoNode;

    TimePoint probe_time = TimePoint::min();
    bool is_reply_awaited = false;
    Duration last_response_time{};
    /// The shortest of the recent ones, or 0 while they are too few.
    Duration response_time{};
    std::deque<LoadSample> replies;
  };

  /// The medians of the CardRecord fields, over the cards without a backlog.
  struct HealthyRates {
    double rate = 0;
    double peak_rate = 0;
    double busy_rate = 0;
  };

  static LoadSample make_sample(const proto::CardStatistics& statistics, TimePoint now);
  void record_heartbeat(const Member& card, const LoadSample& sample);
  void record_report(NodeId reporter, const proto::Backlog& backlog, TimePoint now);
  void record_reply(NodeId sender, LoadSample sample);
  bool is_backlogged(NodeId node, TimePoint now) const;
  bool is_distant_reporter(NodeId reporter, NodeId node, TimePoint now) const;
  bool is_saturated(const CardRecord& record, TimePoint now) const;
  NodeId select_reference(const Member& card, NodeId reporter, TimePoint now) const;
  void send_probe(NodeId node, TimePoint now);
  void update_host_response_times(TimePoint now);
  /// Deducts the queueing delay of the path, up to `max_queueing_delay`.
  Duration compute_excess_response_time(NodeId node, Duration max_queueing_delay) const;
  double compute_healthy_rate(const Member& card) const;
  double measure_rate(const Member& card, const ReplyIterator& first, TimePoint now) const;
  bool has_nearly_stopped(NodeId node, TimePoint now) const;
  bool follows_failover(TimePoint backlog_start_time) const;
  bool is_card_starting_beside(const Member& card, TimePoint now) const;
  bool is_rest_saturated(const Member& card, TimePoint now) const;
  double find_healthy_median(double CardRecord::*field, MemberRole role, TimePoint now) const;

  NodeId self_;
  const ClusterState& state_;
  ControlChannel& channel_;
  RingVersion initial_version_ = state_.get_version();
  std::map<NodeId, CardRecord> records_;
  SlowPathMonitor path_monitor_{state_};
  std::ptrdiff_t suspected_count_ = 0;
  /// When `suspected_count_` last grew.
  TimePoint failover_time_ = TimePoint::min();
  /// The service cards that are suspected for another reason than slowness.
  std::ptrdiff_t silent_count_ = 0;
  /// When the lease of the latest such card ends.
  TimePoint lease_end_time_ = TimePoint::min();
  /// Of any card's backlog.
  TimePoint last_report_time_ = TimePoint::min();
  // send_probes() computes these once for all cards.
  std::map<MemberRole, HealthyRates> healthy_rates_;
  /// Over the recently probed hosts, except the slowest.
  Duration median_response_time_{};
  Duration min_remote_response_time_{};
};

}  // namespace flowring
