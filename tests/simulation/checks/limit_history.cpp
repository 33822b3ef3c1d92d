#include "simulation/checks/limit_history.h"

#include <algorithm>

namespace flowring::simulation {
namespace {

constexpr Duration kMaxStaleness = 300ms;

/// Pairs of a time and the change of a count.
using Changes = std::vector<std::pair<TimePoint, int>>;

/// `intervals` are the sorted, disjoint times in which the subscriber may have been at its limit.
void check_drop(const SubscriberPacket& packet,
                const std::vector<std::pair<TimePoint, TimePoint>>& intervals) {
  const auto first = std::ranges::lower_bound(intervals, packet.submit_time - kMaxStaleness, {},
                                              &std::pair<TimePoint, TimePoint>::second);
  if (first == intervals.end() || first->first > packet.verdict_time) {
    throw Violation("subscriber {} was below its limit for 300 ms, but was dropped at {:.1f} ms",
                    packet.subscriber, to_milliseconds(packet.submit_time));
  }
}

}  // namespace

CountSummary check_count_history(std::span<const SubscriberPacket> packets, std::int64_t limit) {
  Changes possible_changes;
  Changes certain_changes;
  for (const SubscriberPacket& packet : packets) {
    const bool is_accepted = packet.has_action(Action::kAccept);
    if (packet.kind == PacketKind::kTcpRstAck && is_accepted) {
      possible_changes.emplace_back(packet.verdict_time, -1);
      certain_changes.emplace_back(packet.submit_time, -1);
    } else if (!packet.is_reply && (is_accepted || packet.has_action(Action::kTimeout))) {
      possible_changes.emplace_back(packet.submit_time, 1);
      certain_changes.emplace_back(packet.verdict_time, is_accepted ? 1 : 0);
    }
  }
  std::ranges::sort(possible_changes);
  std::ranges::sort(certain_changes);

  std::vector<std::pair<TimePoint, TimePoint>> intervals;
  std::int64_t count = 0;
  for (const auto& [time, change] : possible_changes) {
    count += change;
    if (change > 0 && count == limit) {
      intervals.emplace_back(time, TimePoint::max());
    } else if (change < 0 && count == limit - 1) {
      intervals.back().second = time;
    }
  }
  CountSummary summary;
  count = 0;
  for (const auto& [time, change] : certain_changes) {
    summary.max_open_count = std::max(summary.max_open_count, count += change);
  }
  for (const SubscriberPacket& packet : packets) {
    if (!packet.is_reply && packet.has_action(Action::kDrop)) {
      ++summary.dropped_count;
      check_drop(packet, intervals);
    }
  }
  return summary;
}

RateSummary check_rate_history(std::span<const SubscriberPacket> packets, double rate,
                               double burst) {
  RateSummary summary;
  std::vector<std::pair<TimePoint, TimePoint>> intervals;
  double token_count = burst;
  TimePoint time{};
  for (const SubscriberPacket& packet : packets) {
    token_count = std::min(token_count + rate * to_seconds(packet.submit_time - time), burst);
    time = packet.submit_time;
    if (token_count >= 1) {
      --token_count;
      ++summary.expected_count;
    }
    if (token_count < 1) {
      intervals.emplace_back(time,
                             time + std::chrono::ceil<Duration>(1.0s * (1 - token_count) / rate));
    }
  }
  std::deque<TimePoint> window;
  for (const SubscriberPacket& packet : packets) {
    if (packet.has_action(Action::kDrop)) {
      check_drop(packet, intervals);
    } else if (packet.has_action(Action::kAccept)) {
      ++summary.accepted_count;
      window.push_back(packet.submit_time);
      while (window.front() <= packet.submit_time - 10s) {
        window.pop_front();
      }
      summary.max_window_count = std::max(summary.max_window_count, std::ssize(window));
    }
  }
  return summary;
}

}  // namespace flowring::simulation
