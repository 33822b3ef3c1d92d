#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/settings.h"
#include "wire/node.h"

namespace flowring {

/// Measures how long packets queue for a service card: the age of a batch, minus the baseline of
/// its link, which is the lowest recent age. Not thread-safe.
class QueueDelayMonitor {
 public:
  /// `settings` must outlive the monitor.
  explicit QueueDelayMonitor(const Settings& settings) : settings_(settings) {}

  /// Records one batch of a duty cycle, and returns its queueing delay.
  Duration record_batch(NodeId sender, TimePoint deadline, TimePoint now) {
    const Duration age = std::max(settings_.max_hold - (std::max(deadline, now) - now), Duration{});
    Duration& baseline = baselines_.try_emplace(sender, get_max_baseline()).first->second;
    baseline = std::min(baseline, age);
    const bool is_delayed = age - baseline > kYieldDelay + kJitterFactor * baseline;
    delayed_cycle_mask_ = 2 * delayed_cycle_mask_ + (is_delayed ? 1 : 0);
    if (std::popcount(delayed_cycle_mask_) >= kMinDelayedCycleCount) {
      record_standing_queue(now);
    }
    long_delay_time_ =
        age - baseline > kLongDelay + kJitterFactor * baseline ? now : long_delay_time_;
    batch_time_ = now;
    return age - baseline;
  }
  /// Also call it for a queue ahead of an interface card, which no batch's age includes.
  void record_standing_queue(TimePoint now) { queue_time_ = now; }

  /// Lets the baselines follow a path that has become longer, and forgets silent senders.
  void raise_baselines(Duration elapsed) {
    for (auto& [sender, baseline] : baselines_) {
      baseline += elapsed / kBaselineRiseDivisor;
    }
    erase_if(baselines_, [&](const auto& item) { return item.second > get_max_baseline(); });
  }

  bool are_packets_delayed(TimePoint now) const { return now < queue_time_ + kSignalTimeout; }
  /// Returns true if they queue at this card itself, for longer than a shared core explains.
  bool has_long_queue(TimePoint now) const { return now < long_delay_time_ + kSignalTimeout; }
  bool has_traffic(TimePoint now) const { return now < batch_time_ + kSignalTimeout; }

 private:
  /// Background work yields to packets that queue for longer than this and the link's jitter.
  static constexpr Duration kYieldDelay = std::chrono::milliseconds(1);
  static constexpr Duration kLongDelay = std::chrono::milliseconds(5);
  /// The jitter of a link, relative to its baseline.
  static constexpr int kJitterFactor = 2;
  /// Of the last 16 cycles.
  static constexpr int kMinDelayedCycleCount = 4;
  static constexpr Duration kSignalTimeout = std::chrono::milliseconds(2);
  static constexpr int kBaselineRiseDivisor = 2000;

  /// No lease could be held across a longer path.
  Duration get_max_baseline() const { return settings_.lease_duration / 2; }

  const Settings& settings_;
  boost::unordered_flat_map<NodeId, Duration> baselines_;
  std::uint16_t delayed_cycle_mask_ = 0;
  TimePoint queue_time_ = TimePoint::min();
  TimePoint long_delay_time_ = TimePoint::min();
  TimePoint batch_time_ = TimePoint::min();
};

}  // namespace flowring
