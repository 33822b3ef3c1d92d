#pragma once

#include <memory_resource>
#include <vector>

#include "base/prefetch.h"
#include "service/limits/leaky_bucket.h"
#include "service/limits/packet_statements.h"
#include "service/limits/tracked_subscribers.h"

namespace flowring {

/// A card's part of `limit rate`. Not thread-safe.
///
/// A subscriber that stays within the card's share of the rate and of the burst on every card is
/// within the limit, and needs only a cell of a lossy cache. Any other is tracked: the card counts
/// its packets for the aggregator.
class RateMeter {
 public:
  /// `memory` should have huge pages.
  RateMeter(const ActiveLimits& limits, LimitOutbox& outbox, std::pmr::memory_resource& memory)
      : limits_(limits), outbox_(outbox), cells_(&memory) {}

  void configure(std::uint64_t record_limit);

  void prefetch_cell(SubscriberId id) const { prefetch_line(&cells_[to_cell_index(id)]); }

  /// Sets `reached.tracked`. A re-sent packet may have taken its token already, so only a directive
  /// denies it.
  bool is_exceeded(ReachedLimit& reached, std::uint64_t packet_number, bool is_resent,
                   TimePoint now) {
    Subscriber* subscriber = subscribers_.find_subscriber(reached.subscriber);
    reached.tracked = subscriber;
    return subscriber != nullptr && (subscriber->denies_packet(packet_number, now) ||
                                     (!is_resent && lacks_token(*subscriber, *reached.limit, now)));
  }

  /// `send_ms` is to_tick_ms() of when the packet left its interface card. Unlike `now`, it does
  /// not turn a delay into a burst.
  void count_packet(const ReachedLimit& reached, std::uint32_t send_ms, TimePoint now) {
    if (reached.tracked != nullptr) [[unlikely]] {
      count_tracked_packet(static_cast<Subscriber&>(*reached.tracked), *reached.limit,
                           !reached.is_exceeded, send_ms, now);
      return;
    }
    Cell& cell = cells_[to_cell_index(reached.subscriber)];
    const std::uint32_t tag = Cell::get_tag(reached.subscriber);
    if (cell.tag != tag && cell.count <= 1 && !is_tracked_at_once(*reached.limit)) [[likely]] {
      cell = {tag, 1, send_ms};
    } else {
      update_cell(cell, reached, send_ms, now);
    }
  }

  void handle_poll(NodeId aggregator, const LimitPoll& poll, const ActiveLimit& limit,
                   TimePoint now);
  void handle_directive(const LimitDirective& directive, const ActiveLimit& limit, TimePoint now);
  /// Returns the latest time for the next call.
  TimePoint erase_expired(TimePoint now) {
    return subscribers_.erase_expired(limits_, now, [](const Subscriber&) { return true; });
  }

  std::size_t get_tracked_count() const { return subscribers_.get_count(); }
  std::uint64_t get_overflow_count() const { return subscribers_.get_overflow_count(); }

 private:
  /// The packets of a subscriber since it was last within the card's share of the rate.
  struct Cell {
    static constexpr std::uint32_t kMaxCount = (1U << 10U) - 1;

    static std::uint32_t get_tag(SubscriberId id) { return id & ((1U << 22U) - 1); }

    std::uint32_t tag : 22 = 0;
    std::uint32_t count : 10 = 0;
    std::uint32_t start_ms = 0;
  };

  struct Subscriber : TrackedSubscriber {
    /// Of the whole rate. If this card's packets alone empty it, no message is needed.
    LeakyBucket local_bucket;
    /// Of the card's share of the rate, since the last report.
    LeakyBucket share_bucket;
    /// LimitDirective::used_tokens.
    LeakyBucket cluster_bucket;
    /// LimitDirective::headroom, or the burst.
    double headroom = 0;
    // Since the last report.
    std::uint32_t packet_count = 0;
    std::uint32_t admitted_count = 0;
    TimePoint oldest_packet_time = TimePoint::max();
    /// Until then, the card admits only its share of the tokens that `debt_bucket` regains.
    TimePoint debt_enforced_until = TimePoint::min();
    /// The cluster's admitted packets, with this card's later ones divided by its share.
    LeakyBucket debt_bucket;
    TimePoint last_admission_time{};
  };

  std::size_t to_cell_index(SubscriberId id) const { return (id >> 32U) * cells_.size() >> 32U; }
  bool is_tracked_at_once(const ActiveLimit& limit) const {
    return !limit.has_key() || (limit.needs_early_tracking && subscribers_.has_ample_room());
  }
  bool lacks_token(const Subscriber& subscriber, const ActiveLimit& limit, TimePoint now) const;
  void update_cell(Cell& cell, const ReachedLimit& reached, std::uint32_t send_ms, TimePoint now);
  Subscriber* track_subscriber(SubscriberId id, const ActiveLimit& limit, TimePoint now);
  void count_tracked_packet(Subscriber& subscriber, const ActiveLimit& limit, bool is_admitted,
                            std::uint32_t send_ms, TimePoint now);
  void alert_if_needed(Subscriber& subscriber, const ActiveLimit& limit, TimePoint now);

  const ActiveLimits& limits_;
  LimitOutbox& outbox_;
  /// Empty unless the policy has a rate.
  std::pmr::vector<Cell> cells_;
  TrackedSubscribers<Subscriber> subscribers_;
};

}  // namespace flowring
