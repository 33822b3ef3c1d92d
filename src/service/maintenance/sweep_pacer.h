#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.h"

namespace flowring {

/// Sets the speed of the expiry sweep. A pass takes 1 s on a small card, and up to 10 s on a large
/// one, where memory bandwidth counts. Not thread-safe.
///
/// Expired records count towards a card's share, and a partition that moves can wait for two
/// passes. So while the sweep finds many, it runs as much faster as about 5% of a core allows.
/// See journal/idle-timers.md.
class SweepPacer {
 public:
  /// A record is deleted up to this long after it has expired.
  static constexpr std::chrono::seconds kMaxPassDuration{10};

  void record_deletion() {
    ++step_deleted_count_;
    expiry_excess_ += kMinEntriesPerExpiredRecord;
  }

  void finish_table(std::uint32_t entry_count) {
    expiry_excess_ =
        std::clamp(expiry_excess_ - std::max(entry_count, 1U), -kMaxExpiryExcess, kMaxExpiryExcess);
  }

  /// Returns the time until the next step, after one that scanned `slot_count` slots of a pass.
  Duration finish_step(double slot_count, double pass_slot_count) {
    const auto compute_scan_s = [&](double slot_rate) {
      return slot_count /
             std::clamp(slot_rate, pass_slot_count / to_seconds(kMaxPassDuration), pass_slot_count);
    };
    const double normal_s = compute_scan_s(kPreferredSlotRate);
    const double fast_s =
        compute_scan_s(kFastSlotRate) + std::exchange(step_deleted_count_, 0) / kFastDeletionRate;
    return std::chrono::ceil<Duration>(
        std::chrono::duration<double>(expiry_excess_ > 0 ? std::min(normal_s, fast_s) : normal_s));
  }

 private:
  static constexpr double kPreferredSlotRate = 500'000;
  static constexpr double kFastSlotRate = 10'000'000;
  static constexpr double kFastDeletionRate = 200'000;
  static constexpr std::int64_t kMinEntriesPerExpiredRecord = 8;
  /// About how many entries the sweep examines before it changes its speed.
  static constexpr std::int64_t kMaxExpiryExcess = 4096;

  /// Positive while the tables that were swept last held too many expired records.
  std::int64_t expiry_excess_ = 0;
  std::uint32_t step_deleted_count_ = 0;
};

}  // namespace flowring
