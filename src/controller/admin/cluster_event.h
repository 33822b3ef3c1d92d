#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "wire/message.h"

namespace flowring {

/// A committed change of the cluster. Its times are those of log entries.
struct ClusterEvent {
  /// The metadata store has these values.
  enum class Kind : std::uint8_t { kChange = 0, kRebalance = 1, kFailure = 2, kLoss = 3 };

  Kind kind = Kind::kChange;
  std::int64_t unix_time_ms = 0;
  RingVersion ring_version = 0;
  std::string message;
  /// Empty except for failures and rebalances.
  std::string outcome;
  /// Absent while the repair or rebalance is in progress.
  std::optional<std::int64_t> end_unix_time_ms;
  /// Between the two times.
  std::uint64_t lost_partition_count = 0;

  bool is_routine() const { return kind < Kind::kFailure; }
  bool operator==(const ClusterEvent&) const = default;
};

}  // namespace flowring
