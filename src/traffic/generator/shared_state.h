#pragma once

#include <array>
#include <atomic>

#include "traffic/generator/overdue_packets.h"
#include "traffic/generator/statistics.h"

namespace flowring::generator {

// These structures are in memory that the parent process shares with its workers.

/// Written by the parent.
struct RunControl {
  /// TimePoint() until every worker has opened its sessions.
  std::atomic<TimePoint> load_start{};
  std::atomic<bool> is_stop_requested = false;
  /// Of IPv4 and IPv6. Only the workers write these.
  mutable std::array<OverduePackets, 2> overdue_packets;
};
static_assert(std::atomic<TimePoint>::is_always_lock_free);

/// Written by one worker. The parent reads the non-atomic members only after that has exited.
struct alignas(64) WorkerOutput {
  std::atomic<Phase> phase = Phase::kOpening;
  std::atomic<bool> has_opened_sessions = false;
  std::array<std::atomic<std::uint64_t>, Counters::kIndexCount> totals{};
  std::atomic<std::uint64_t> timeout_count = 0;
  std::array<char, 1024> error_message{};
  Statistics statistics;
};

}  // namespace flowring::generator
