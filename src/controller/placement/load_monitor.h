#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "base/clock.h"
#include "cluster/reports.h"
#include "ring/load_shift.h"

namespace flowring {

/// Decides from the heartbeats of the service cards when the ring should follow their load.
/// Not thread-safe. See journal/decisions/load-aware-ring.md.
class LoadMonitor {
 public:
  struct CardReport {
    double weight = 1;
    std::uint32_t owned_partition_count = 0;
    /// From the card's last heartbeat.
    const CardStatistics* statistics = nullptr;
  };

  /// See the setting `min_slowdown_percent`.
  void set_min_slowdown_percent(std::uint32_t percent) { min_slowdown_ = percent / 100.0; }
  bool is_sample_due(TimePoint now) const { return now >= next_sample_time_; }

  /// `reports` lists the same cards, in the same order, in every call since discard_samples().
  /// Returns the traffic of each card if a load shift should be planned, and otherwise nothing.
  std::vector<CardTraffic> add_sample(std::span<const CardReport> reports, TimePoint now);

  /// Call it whenever partitions move or a card is unreachable.
  void discard_samples(TimePoint now);
  /// Call it with the outcome of each plan that add_sample() requested.
  void handle_plan_result(bool has_shifted_load, TimePoint now);

 private:
  /// One card's traffic between two samples.
  struct Interval {
    double packet_rate = 0;
    double busy_fraction = 0;
    double utilization = 0;
    /// Relative to the load of every card under a perfect placement.
    double load = 0;
    /// As `load`, but without ignoring small differences in speed.
    double max_load = 0;
    bool is_resizing = false;
    bool is_slow = false;
    bool is_short_of_time = false;
    bool has_shed_records = false;
    std::vector<PartitionLoad> hot_partitions;
  };
  struct CardHistory {
    CardStatistics last_statistics;
    /// The newest is last.
    std::deque<Interval> intervals;
    std::uint32_t overloaded_interval_count = 0;
    std::uint32_t underloaded_interval_count = 0;
  };

  static Interval measure_interval(const CardStatistics& start, const CardStatistics& end);
  bool is_slow_card(const Interval& interval, double rate_ratio) const;
  void compute_loads(std::span<const CardReport> reports, std::span<Interval> intervals) const;
  static CardTraffic summarize_history(const CardHistory& history);
  /// Returns whether a card has been overloaded, or underloaded, for long enough.
  bool record_intervals(std::span<const CardReport> reports, std::vector<Interval> intervals);

  double min_slowdown_ = 0;
  std::vector<CardHistory> histories_;
  TimePoint next_sample_time_ = TimePoint::min();
  /// The shifts since the load was last even for a while. Each delays the next for longer.
  std::uint32_t recent_shift_count_ = 0;
  bool has_shifted_load_ = false;
  /// The highest load of the last interval, and the one that the last plan could not reduce, or 0.
  double max_load_ = 0;
  double irreducible_load_ = 0;
  std::uint32_t even_interval_count_ = 0;
};

}  // namespace flowring
