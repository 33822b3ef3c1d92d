#pragma once

#include <queue>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "service/limits/limit_outbox.h"
#include "service/limits/rate_controller.h"

namespace flowring {

/// Sums the reports of all cards for the subscribers that hash to this one. Not thread-safe.
///
/// An alert starts a round: a poll, each card's report, and a directive in answer to it. Rounds
/// repeat while the subscriber is limited. No state is replicated, because the cards alert a
/// successor when the polls stop.
class LimitAggregator {
 public:
  /// A round ends without the reports that take longer.
  static constexpr Duration kRoundTimeout = std::chrono::milliseconds(40);

  LimitAggregator(NodeId node_id, const ClusterState& state, const ActiveLimits& limits,
                  LimitOutbox& outbox)
      : node_id_(node_id), state_(state), limits_(limits), outbox_(outbox) {}

  /// Call after the members change.
  void configure(std::uint64_t record_limit);

  void handle_alert(const LimitAlert& alert, TimePoint now);
  void handle_report(NodeId sender, const LimitReport& report, const ActiveLimit& limit,
                     TimePoint now);
  /// Returns the latest time for the next call.
  TimePoint process_timeouts(TimePoint now) {
    return timers_.empty() ? TimePoint::max() : run_timers(now);
  }

  /// Omits the limits without a key.
  std::uint64_t count_limited_subscribers(TimePoint now) const;
  std::uint64_t get_round_count() const { return round_count_; }
  std::uint64_t get_overflow_count() const { return overflow_count_; }

 private:
  /// What happens at a subscriber's `due_time`.
  enum class Step : std::uint8_t { kStartRound, kEndRound, kErase };

  struct Reply {
    NodeId sender;
    TimePoint receive_time;
    LimitReport report;
  };

  struct Subscriber {
    LimitId limit = 0;
    Step next_step = Step::kErase;
    TimePoint due_time = TimePoint::max();
    /// Of the earliest element of `timers_` for it.
    TimePoint timer_time = TimePoint::max();

    // Of the open round, or else of the last.
    std::uint32_t round = 0;
    std::uint32_t polled_count = 0;
    TimePoint poll_time = TimePoint::min();
    std::uint64_t connection_count = 0;
    std::vector<Reply> replies;

    RateController rate;
    LimitDecision decision;
  };

  using Timer = std::pair<TimePoint, SubscriberId>;

  TimePoint run_timers(TimePoint now);
  void schedule_step(SubscriberId id, Subscriber& subscriber, Step step, TimePoint time);
  void start_round(SubscriberId id, Subscriber& subscriber, TimePoint now);
  void end_round(SubscriberId id, Subscriber& subscriber, const ActiveLimit& limit, TimePoint now);
  static void decide_count(Subscriber& subscriber, const ActiveLimit& limit, TimePoint now);
  void send_directive(const Reply& reply, const LimitDecision& decision, const ActiveLimit& limit);

  NodeId node_id_;
  const ClusterState& state_;
  const ActiveLimits& limits_;
  LimitOutbox& outbox_;
  std::vector<NodeId> reachable_cards_;
  std::size_t max_subscriber_count_ = 0;
  boost::unordered_flat_map<SubscriberId, Subscriber> subscribers_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::uint64_t round_count_ = 0;
  std::uint64_t overflow_count_ = 0;
};

}  // namespace flowring
