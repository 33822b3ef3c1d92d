#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "conntrack/record_timeout.h"

namespace flowring {

/// The idle timeouts that a card applied until recently. The sweep deletes a record some time after
/// it has expired, and a higher timeout must not revive it meanwhile.
class TimeoutHistory {
 public:
  /// Call after each change of the cluster state.
  void record_timeouts(const Timeouts& timeouts, std::uint32_t ring_version, std::uint32_t now_ms) {
    if (current_ && *current_ != timeouts) {
      periods_.insert(periods_.begin(), {*current_, ring_version_, now_ms});
      periods_.resize(std::min(periods_.size(), kMaxPeriodCount));
    }
    current_ = timeouts;
    ring_version_ = ring_version;
  }

  void drop_old_periods(std::uint32_t now_ms) {
    while (!periods_.empty() && now_ms - periods_.back().end_ms > kRetentionMs) {
      periods_.pop_back();
    }
  }

  bool is_empty() const { return periods_.empty(); }
  /// Calls `visit(const Timeouts&)` for each earlier period.
  template <typename Visitor>
  void visit_timeouts(const Visitor& visit) const {
    for (const Period& period : periods_) {
      visit(period.timeouts);
    }
  }

  /// Returns true if the record expired under earlier timeouts.
  /// `copy_version` is the `created_version` of its copy. A period does not apply to a newer copy:
  /// the card may have been paused, and have applied the change long after the records' owner.
  template <typename Address>
  bool has_expired(const FlowKey<Address>& key, const RecordValue& value,
                   std::uint32_t copy_version) const {
    return std::ranges::any_of(periods_, [&](const Period& period) {
      return copy_version <= period.last_ring_version &&
             is_expired(key, value, period.timeouts, period.end_ms);
    });
  }

  /// Returns the idle time below which has_expired() is false for a steady record of `protocol`.
  std::uint32_t get_min_steady_idle_ms(std::uint8_t protocol, std::uint32_t now_ms) const {
    std::uint32_t minimum_ms = UINT32_MAX;
    for (const Period& period : periods_) {
      minimum_ms = std::min(minimum_ms, get_min_steady_timeout_ms(period.timeouts, protocol) +
                                            (now_ms - period.end_ms));
    }
    return minimum_ms;
  }

 private:
  /// 30 passes of the slowest sweep.
  static constexpr std::uint32_t kRetentionMs = 300'000;
  static constexpr std::size_t kMaxPeriodCount = 64;

  struct Period {
    Timeouts timeouts;
    std::uint32_t last_ring_version;
    std::uint32_t end_ms;
  };

  std::optional<Timeouts> current_;
  std::uint32_t ring_version_ = 0;
  /// The newest is first.
  std::vector<Period> periods_;
};

}  // namespace flowring
