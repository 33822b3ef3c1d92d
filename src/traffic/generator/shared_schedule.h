#pragma once

#include "traffic/generator/overdue_packets.h"

namespace flowring::generator {

/// A stream's PacketSchedule, whose overdue packets another worker may send in its place. They keep
/// their due times, from which latency is measured. Not thread-safe.
class SharedSchedule {
 public:
  SharedSchedule() = default;
  /// `overdue_packets` must outlive the schedule. With nullptr, nothing is shared.
  SharedSchedule(const PacketSchedule& schedule, OverduePackets* overdue_packets)
      : own_(schedule), overdue_packets_(overdue_packets) {}

  /// Offers or takes a segment. Call before each burst.
  void exchange_segments(TimePoint now) {
    if (overdue_packets_ == nullptr) {
      return;
    }
    const Duration own_lag = now - own_.get_due_time(0, now);
    // If every worker lags, the offering one soon takes its segment back.
    if (taken_.packet_count == 0 &&
        now - overdue_packets_->get_due_time() > own_lag + kMinLag / 2) {
      taken_ = overdue_packets_->take_segment();
    } else if (own_lag > kMinLag && own_.get_due_count(now) > kMinDueCount &&
               overdue_packets_->offer_segment({own_, kSegmentSize}, now)) {
      own_.record_sent_packets(kSegmentSize);
    }
  }

  /// Returns the number of due packets that are consecutive in get_next_schedule().
  std::uint64_t get_next_due_count(TimePoint now) const {
    return taken_.packet_count != 0 ? taken_.packet_count : own_.get_due_count(now);
  }
  const PacketSchedule& get_next_schedule() const {
    return taken_.packet_count != 0 ? taken_.schedule : own_;
  }

  void record_sent_packets(std::uint32_t packet_count) {
    const std::uint32_t taken_count = std::min(packet_count, taken_.packet_count);
    taken_.packet_count -= taken_count;
    taken_.schedule.record_sent_packets(taken_count);
    own_.record_sent_packets(packet_count - taken_count);
  }

  /// Ends the load. Returns the number of due packets that no other worker has taken.
  std::uint64_t take_unsent_count(TimePoint now) {
    const std::uint32_t offered_count =
        overdue_packets_ != nullptr ? overdue_packets_->take_segment().packet_count : 0;
    return own_.is_closed_loop() ? 0
                                 : own_.get_due_count(now) + taken_.packet_count + offered_count;
  }

 private:
  static constexpr Duration kMinLag = std::chrono::milliseconds(1);
  static constexpr std::uint32_t kSegmentSize = 1024;
  static constexpr std::uint32_t kMinDueCount = 4 * kSegmentSize;

  PacketSchedule own_;
  ScheduleSegment taken_;
  OverduePackets* overdue_packets_ = nullptr;
};

}  // namespace flowring::generator
