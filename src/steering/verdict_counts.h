#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "cluster/reports.h"

namespace flowring {

/// The packets to which an interface card has given each verdict.
class VerdictCounts {
 public:
  void count_packets(Verdict verdict, std::uint64_t packet_mask) {
    counts_[static_cast<std::uint8_t>(verdict)] += std::popcount(packet_mask);
  }

  void fill_statistics(CardStatistics& statistics) const {
    statistics.packet_count = 0;
    for (std::size_t value = 0; value < counts_.size(); ++value) {
      statistics.packet_count += counts_[value];
      if (statistics.is_detailed && counts_[value] != 0) {
        statistics.verdict_counts[static_cast<Verdict>(value)] = counts_[value];
      }
    }
  }

 private:
  std::array<std::uint64_t, 256> counts_{};
};

}  // namespace flowring
