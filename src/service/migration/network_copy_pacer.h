#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace flowring {

/// Spaces the entries that a card copies to other hosts, or requests from them, so that they use
/// only the bandwidth that packets leave. Not thread-safe.
///
/// The rate starts at 15,600 entries a second. It doubles every 250 ms while no link queues, and
/// halves in each unused second. It settles where the links' mean queueing delay is the
/// target.
class NetworkCopyPacer {
 public:
  /// Call before the other methods.
  void advance_time(TimePoint now) { now_ = now; }

  bool may_copy() const { return now_ >= next_copy_time_; }
  TimePoint get_next_copy_time() const { return next_copy_time_; }
  /// Returns the present time between two entries.
  Duration get_entry_interval() const;

  /// `queueing_delay` is that of the link for the `entry_count` entries, and absent within a host.
  /// With `is_repair` they restore a second copy, and may cause a longer queue.
  void record_copy(std::uint32_t entry_count, std::optional<Duration> queueing_delay,
                   bool is_repair = false);

 private:
  double get_rate_exponent() const;

  TimePoint now_{};
  TimePoint next_copy_time_{};
  /// The binary logarithm of the rate over its minimum, as of `next_copy_time_`.
  double rate_exponent_ = 0;
  /// By how many targets the last queueing delay exceeded the target. Each halves the rate at once.
  double excess_delay_ratio_ = 0;
  /// The queueing delay at the minimum rate. Copies do not cause it, so it raises the
  /// target.
  Duration base_delay_{};
};

/// Returns how long the sender of `entry_count` entries lets its link's queue drain. It never
/// makes the sender slower than the minimum rate.
Duration compute_congestion_pause(std::uint32_t entry_count,
                                  std::optional<Duration> queueing_delay);

}  // namespace flowring
