#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/recent_counts.h"
#include "cluster/reports.h"
#include "packet/packet_kind.h"

namespace flowring {

/// The packets to which an interface card has given each verdict.
class VerdictCounts {
 public:
  void count_packets(Verdict verdict, std::uint64_t packet_mask) {
    counts_[static_cast<std::uint8_t>(verdict)] += std::popcount(packet_mask);
  }

  /// Returns the total without refusals and timeouts.
  std::uint64_t count_decided_packets() const {
    std::uint64_t count = 0;
    for (std::size_t value = 0; value < counts_.size(); ++value) {
      count += is_failure(static_cast<Verdict>(value)) ? 0 : counts_[value];
    }
    return count;
  }

  /// Call it for every heartbeat too.
  void fill_statistics(CardStatistics& statistics, TimePoint now) {
    std::map<Verdict, std::uint64_t> totals;
    statistics.packet_count = 0;
    for (std::size_t value = 0; value < counts_.size(); ++value) {
      statistics.packet_count += counts_[value];
      if (counts_[value] != 0) {
        totals[to_plain_verdict(static_cast<Verdict>(value))] += counts_[value];
      }
    }
    auto increments = recent_counts_.record_totals(totals, now);
    if (statistics.is_detailed ||
        std::ranges::any_of(increments, [](const auto& item) { return is_failure(item.first); })) {
      statistics.recent_verdict_counts = std::move(increments);
    }
    if (statistics.is_detailed) {
      statistics.verdict_counts = std::move(totals);
    }
  }

 private:
  std::array<std::uint64_t, 256> counts_{};
  RecentCounts<Verdict> recent_counts_;
};

}  // namespace flowring
