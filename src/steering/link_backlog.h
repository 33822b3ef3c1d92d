#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace flowring {

/// Judges the packets that a ServiceLink cannot send although its service card replies.
class LinkBacklog {
 public:
  /// Which arriving packets a standing queue makes the interface card refuse.
  enum class Congestion : std::uint8_t { kNone, kRefuseOpening, kRefuseExcess };

  struct QueueState {
    /// Of the unsent packets.
    TimePoint oldest_arrival_time;
    std::size_t unsent_count;
    std::size_t pending_count;
    std::uint32_t next_batch_id;
  };

  /// Call for each tick in which the service card has replied and packets are unsent.
  Congestion record_draining_tick(const QueueState& queue, Duration max_hold, TimePoint now);
  void end_backlog() { start_time_ = TimePoint::max(); }

  /// Call for each arriving packet during kRefuseExcess, before admit_packet(). A session within
  /// its fair share is refused only if its packet would expire.
  bool has_room(std::size_t unsent_count, bool is_within_share) {
    const bool has_room = unsent_count < (is_within_share ? max_unsent_count_ : target_count_);
    has_refusal_ |= !has_room;
    return has_room;
  }

  /// Call for each arriving packet during a congestion. An opening packet may belong to a saved
  /// connection, and refusing a few shortens no queue, so only those of a flood are refused.
  bool admit_packet(bool is_opening) {
    const int credit = opening_credit_ + (is_opening ? -kPacketsPerOpening : 1);
    if (credit >= 0) {
      opening_credit_ = std::min(credit, kMaxOpeningCredit);
    }
    return credit >= 0;
  }

 private:
  /// One opening packet is admitted for this many others, after an initial burst.
  static constexpr int kPacketsPerOpening = 32;
  static constexpr int kMaxOpeningCredit = 256 * kPacketsPerOpening;

  /// Returns the packets that the link sends in a second.
  double measure_drain_rate(const QueueState& queue, TimePoint now);

  /// Since when the service card has been replying without the queue becoming empty.
  TimePoint start_time_ = TimePoint::max();
  std::uint32_t start_batch_id_ = 0;
  int opening_credit_ = 0;
  /// The last tick that found the backlog draining, and the backlog's duration without stalls.
  TimePoint tick_time_;
  Duration draining_duration_{};
  /// The pending packets shortly after the start of the backlog.
  std::size_t early_pending_count_ = 0;
  /// An overload ends `max_hold` after its last refusal.
  TimePoint overload_end_time_ = TimePoint::min();
  /// The limits of has_room(), and whether it has returned false since the last tick.
  std::size_t target_count_ = 0;
  std::size_t max_unsent_count_ = 0;
  bool has_refusal_ = false;
};

}  // namespace flowring
