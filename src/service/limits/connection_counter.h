#pragma once

#include <deque>
#include <vector>

#include "cluster/cluster_state.h"
#include "conntrack/protocol_state.h"
#include "conntrack/record_policy.h"
#include "service/limits/connection_index.h"
#include "service/limits/packet_statements.h"
#include "service/limits/tracked_subscribers.h"
#include "service/partition/partition_store.h"
#include "service/replication/write_observer.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// As in Linux, `ct count` omits a TCP connection in TIME_WAIT or CLOSE.
inline bool is_closed_for_count(const RecordValue& value) {
  return value.state == RecordState::kTimeWait || value.state == RecordState::kClosed ||
         is_aborted(value);
}

/// Returns false if the record cannot count before a packet opens another connection. After an
/// unverified RST, the same connection may continue.
inline bool may_count_again(const RecordValue& value) {
  return value.is_live() && !is_aborted(value) &&
         !(is_closed_for_count(value) && is_fully_closed(value));
}

/// A card's part of `ct count`. Not thread-safe.
///
/// A subscriber that is below the card's share of the limit on every card is below the limit, and
/// its connections are only in the ConnectionIndex. Any other is tracked: the card has a list of
/// its flows, and looks each one up in a background task. The list caches that a flow is open until
/// its record can expire, a write can end it, or its partition, the policy or a setting changes.
class ConnectionCounter final : public BackgroundTask, public WriteObserver {
 public:
  ConnectionCounter(const PartitionStore& store, const TrackerRules& rules,
                    const ActiveLimits& limits, LimitOutbox& outbox)
      : store_(store),
        rules_(rules),
        limits_(limits),
        outbox_(outbox),
        index_(store.get_table_context().get_memory()) {}

  void configure(std::uint64_t record_limit, std::size_t card_count);
  /// Invalidates the cached results on which `change` has an effect.
  void handle_state_change(const StateChange& change, RingVersion ring_version) {
    ring_version_ = ring_version;
    settings_version_ = change.has_settings_change ? ring_version : settings_version_;
  }
  /// Returns true if the policy has a count.
  bool is_enabled() const { return max_reference_count_ != 0; }

  void prefetch_counter(SubscriberId id) const { index_.prefetch_counter(id); }

  /// Sets `reached.tracked`.
  bool is_exceeded(ReachedLimit& reached, TimePoint now) {
    Subscriber* subscriber = subscribers_.find_subscriber(reached.subscriber);
    reached.tracked = subscriber;
    if (subscriber != nullptr && now >= subscriber->poll_deadline) [[unlikely]] {
      subscriber->send_alert(outbox_, now);
    }
    return reached.limit->definition.count == 0 ||
           (subscriber != nullptr && now < subscriber->limited_until);
  }

  /// May be repeated for a connection.
  void add_connection(const ReachedLimit& reached, const FlowId& id, TimePoint now) {
    if (reached.tracked == nullptr && stays_untracked(reached.subscriber, *reached.limit)) {
      append_to_index(reached.subscriber, to_flow_reference(id));
    } else {
      add_tracked_connection(reached.subscriber, *reached.limit, to_flow_reference(id), now);
    }
  }
  /// As add_connection(), for each count that the first packet of the live `entry` reaches. The
  /// index may get others too, which saves evaluating the policy.
  template <typename Address>
  void add_record(const Entry<Address>& entry, const FlowId& id, TimePoint now) {
    for (const ActiveLimit* limit : family_limits_[std::size_t{kIsIpv6<Address>}]) {
      const SubscriberId subscriber = hash_opener(*limit, entry);
      if (stays_untracked(subscriber, *limit) &&
          subscribers_.find_subscriber(subscriber) == nullptr) {
        append_to_index(subscriber, to_flow_reference(id));
      } else if (reaches_limit(entry, subscriber)) {
        add_tracked_connection(subscriber, *limit, to_flow_reference(id), now);
      }
    }
  }

  /// Must see each write while is_enabled().
  void observe_write(const PartitionHeader& header, bool is_ipv6, const Slot& slot,
                     const RecordValue& value, bool is_new_record, TimePoint now) override;

  void handle_poll(NodeId aggregator, const LimitPoll& poll, const ActiveLimit& limit,
                   TimePoint now);
  void handle_directive(const LimitDirective& directive, const ActiveLimit& limit, TimePoint now);
  /// Returns the latest time for the next call.
  TimePoint erase_expired(TimePoint now);

  TaskDemand get_demand(TimePoint now) const override {
    return {queue_.empty() ? TimePoint::max() : now, &cpu_shares::kLimitCount};
  }
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

  ConnectionIndex& get_index() { return index_; }
  /// The connections that were offered to the index so far, by which its rebuild is paced.
  std::uint64_t get_appended_count() const { return appended_count_; }
  std::size_t get_reference_count() const { return index_.get_entry_count() + listed_count_; }
  std::size_t get_tracked_count() const { return subscribers_.get_count(); }
  std::uint64_t get_overflow_count() const {
    return subscribers_.get_overflow_count() + unindexed_count_ + late_report_count_;
  }

 private:
  struct Poll {
    NodeId aggregator = kNoNode;
    std::uint32_t round = 0;
    RingVersion ring_version = UINT32_MAX;
    TimePoint receive_time = TimePoint::min();
  };

  struct Subscriber : TrackedSubscriber {
    /// The first `sorted_count` are sorted and distinct.
    std::vector<FlowReference> references;
    std::uint32_t sorted_count = 0;
    /// The result of the last count, plus the connections that were added since it began.
    std::uint32_t max_open_count = 0;
    /// No count is due below this `max_open_count`, so that each has a bounded amortized cost.
    std::uint32_t min_recount = 0;
    /// That of the last report.
    std::uint32_t reported_count = 0;
    /// The policy under which references have kVerifiedFlag.
    RingVersion policy_version = 0;
    /// The card's version at the start of the last count.
    RingVersion ring_version = 0;
    /// When all cached results expire, and when the first one does.
    TimePoint cache_end_time = TimePoint::min();
    TimePoint next_lookup_time = TimePoint::min();
    /// Until `allowance_end_time`, the threshold is this fraction of the limit, for each fraction
    /// of the partitions. It thus follows a move.
    float threshold_factor = 1;
    TimePoint allowance_end_time = TimePoint::min();
    /// The unanswered one, if any.
    Poll poll;
    bool is_queued = false;
  };

  /// The progress of the first subscriber of `queue_`.
  struct Count {
    Poll poll;
    bool is_verification_valid = false;
    bool is_cache_valid = false;
    /// Subscriber::ring_version of the previous count.
    RingVersion cached_ring_version = 0;
    std::size_t end_index = 0;
    std::size_t next_index = 0;
    /// The references before `next_index` that remain.
    std::size_t kept_count = 0;
    std::uint32_t open_count = 0;
  };

  enum class FlowStatus : std::uint8_t { kGone, kUncounted, kOpen };

  /// Returns true if one more connection leaves the subscriber below the card's share.
  bool stays_untracked(SubscriberId id, const ActiveLimit& limit) const {
    return index_.get_count(id) + 1 < limit.card_threshold &&
           !(limit.needs_early_tracking && subscribers_.has_ample_room());
  }
  double get_threshold(const Subscriber& subscriber, const ActiveLimit& limit, TimePoint now) const;

  void append_to_index(SubscriberId id, FlowReference reference) {
    ++appended_count_;
    if (get_reference_count() < max_reference_count_) [[likely]] {
      index_.append_entry(id, reference);
    } else {
      ++unindexed_count_;
    }
  }

  template <typename Address>
  static SubscriberId hash_opener(const ActiveLimit& limit, const Entry<Address>& entry) {
    return limit.hash_subscriber(limit.definition.make_key(make_query(
        entry.key, entry.value.is_opener_reversed(), kUnnamedDevicePath, TrackingState::kNew)));
  }

  template <typename Address>
  bool reaches_limit(const Entry<Address>& entry, SubscriberId id) {
    statements_.start_packet(limits_);
    find_opening_match(*rules_.policy, entry.key, entry.value, entry.device_path_id, rules_,
                       &statements_);
    return std::ranges::count(statements_.get_reached_limits(), id, &ReachedLimit::subscriber) != 0;
  }

  Subscriber* track_subscriber(SubscriberId id, const ActiveLimit& limit, TimePoint now);
  void add_tracked_connection(SubscriberId id, const ActiveLimit& limit, FlowReference reference,
                              TimePoint now);
  void queue_subscriber(Subscriber& subscriber);
  void invalidate_flow(Subscriber& subscriber, FlowReference reference);
  bool is_cache_valid(const Subscriber& subscriber, TimePoint now) const;
  bool is_cached_as_open(FlowReference reference, TimePoint now) const;
  bool are_changes_observed(const PartitionHeader& header) const;
  void start_count(Subscriber& subscriber, TimePoint now);
  std::uint32_t continue_count(Subscriber& subscriber, const ActiveLimit& limit, std::size_t count,
                               TimePoint now);
  FlowStatus examine_flow(const Subscriber& subscriber, FlowReference& reference, bool is_ipv6,
                          TimePoint now);
  void send_report(Subscriber& subscriber, const Poll& poll, std::uint32_t open_count,
                   TimePoint now);
  void finish_count(Subscriber& subscriber, const ActiveLimit& limit, TimePoint now);

  const PartitionStore& store_;
  const TrackerRules& rules_;
  const ActiveLimits& limits_;
  LimitOutbox& outbox_;
  /// The counts of IPv4, then of IPv6.
  std::array<std::vector<const ActiveLimit*>, 2> family_limits_;
  std::size_t max_reference_count_ = 0;
  ConnectionIndex index_;
  TrackedSubscribers<Subscriber> subscribers_;
  /// The references of all tracked subscribers.
  std::size_t listed_count_ = 0;
  std::uint64_t appended_count_ = 0;
  std::uint64_t unindexed_count_ = 0;
  /// Polls that were answered after kRoundTimeout, or that a later one has replaced.
  std::uint64_t late_report_count_ = 0;
  std::deque<Subscriber*> queue_;
  std::optional<Count> count_;
  RingVersion ring_version_ = 0;
  /// The version of the last change of a setting.
  RingVersion settings_version_ = 0;
  PacketStatements statements_;
};

}  // namespace flowring
