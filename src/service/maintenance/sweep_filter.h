#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "conntrack/timeout_history.h"
#include "table/table_view.h"

namespace flowring {

/// A record gets kExactAgeFlag once it has been idle for its timeout over this divisor, which
/// bounds how much a failover prolongs it. See journal/decisions/idle-timers.md.
inline constexpr std::uint32_t kExactAgeDivisor = 8;
/// The acknowledgement numbers of a TCP connection are replicated once it has been idle this long.
/// See journal/decisions/reset-validation.md.
inline constexpr std::uint32_t kAckReplicationAgeMs = 10'000;

/// Selects the slots that the ExpirySweeper may have to change, by their values alone.
/// See journal/decisions/replication-speed.md.
class SweepFilter {
 public:
  static constexpr std::size_t kMaxSlotCount = 64;

  /// Call before find_candidates(), and again after a timeout has changed.
  void set_timeouts(const Timeouts& timeouts, const TimeoutHistory& history);

  /// Returns a bit for each of at most kMaxSlotCount `slots` that may need work.
  /// `promotion_age_ms` is Partition::get_promotion_age_ms().
  std::uint64_t find_candidates(std::span<const Slot> slots, std::uint32_t promotion_age_ms,
                                std::uint32_t now_ms) const;

 private:
  /// By the state and five flags of a value: the idle time below which it needs no work.
  std::array<std::uint64_t, 1024> min_idle_ms_{};
};

}  // namespace flowring
