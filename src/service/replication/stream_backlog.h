#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/fifo.h"
#include "service/replication/outbound_stream.h"

namespace flowring {

/// Detects a standing queue in an OutboundStream: one that stays old although the peer keeps
/// acknowledging. A peer that was stalled acknowledges everything at once, and a silent one awaits
/// its failover.
class StreamBacklog {
 public:
  /// Call before the stream's new items are sent.
  void record_items(const OutboundStream& stream, TimePoint now) {
    if (now >= next_mark_time_) [[unlikely]] {
      add_mark(stream, now);
    }
  }
  /// Call after the peer acknowledges items. No round trip may exceed `max_round_trip` without a
  /// queue.
  void record_acknowledgement(const OutboundStream& stream, Duration max_round_trip,
                              TimePoint now) {
    if (!marks_.is_empty()) [[unlikely]] {
      remove_marks(stream, max_round_trip, now);
    }
  }

  bool has_standing_queue() const { return has_standing_queue_; }

  /// Records that the last `byte_count` bytes of the stream open a connection.
  void record_opening(std::uint64_t byte_count) { opening_byte_count_ += byte_count; }
  /// Returns true if those are at least a third of a standing queue.
  bool is_queue_caused_by_openings(const OutboundStream& stream) const {
    return has_standing_queue_ && 3 * (opening_byte_count_ - acknowledged_opening_byte_count_) >=
                                      stream.get_byte_count() - acknowledged_byte_count_;
  }

  /// Behind a standing queue, background work gets about an eighth of the stream.
  bool admits_background_item() const { return !has_standing_queue_ || background_credit_ > 0; }
  void record_background_item() { background_credit_ -= std::int64_t{sizeof(EntryItem)}; }

 private:
  /// The end of the stream at one time.
  struct Mark {
    WriteNumber write_number;
    std::uint64_t byte_count;
    std::uint64_t opening_byte_count;
    TimePoint time;
  };

  void add_mark(const OutboundStream& stream, TimePoint now);
  void remove_marks(const OutboundStream& stream, Duration max_round_trip, TimePoint now);

  bool has_standing_queue_ = false;
  TimePoint next_mark_time_ = TimePoint::min();
  /// Those that are unacknowledged.
  Fifo<Mark> marks_;
  /// In bytes.
  std::int64_t background_credit_ = 0;
  std::uint64_t opening_byte_count_ = 0;
  /// Of the last acknowledged mark.
  std::uint64_t acknowledged_byte_count_ = 0;
  std::uint64_t acknowledged_opening_byte_count_ = 0;
  /// Since when each acknowledgement has left an old item. Otherwise TimePoint::max().
  TimePoint queue_start_time_ = TimePoint::max();
};

}  // namespace flowring
