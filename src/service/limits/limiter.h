#pragma once

#include "cluster/reports.h"
#include "service/datapath/held_requests.h"
#include "service/limits/index_rebuilder.h"
#include "service/limits/limit_aggregator.h"
#include "service/limits/rate_meter.h"

namespace flowring {

/// Enforces the policy's `ct count` and `limit rate` over all cards, without delaying a packet.
/// Not thread-safe. See journal/decisions/subscriber-limits.md.
///
/// A packet is first decided as if it exceeded no limit. While find_exceeded_limit() finds one, it
/// is decided again. If that decision takes effect, commit_packet() follows.
class Limiter {
 public:
  Limiter(NodeId node_id, const HashKey& hash_key, const ClusterState& state,
          const PartitionStore& store, const TrackerRules& rules, MessageSink& sink)
      : state_(state),
        store_(store),
        rules_(rules),
        limits_(hash_key),
        outbox_(sink, state),
        aggregator_(node_id, state, limits_, outbox_) {}

  /// Call after the policy and the partitions have been updated.
  void handle_state_change(const StateChange& change);
  /// Returns false if `message` is malformed, or is not about limits.
  bool handle_message(const InboundMessage& message, TimePoint now);
  /// Also sends the pending messages. Returns the latest time for the next call.
  TimePoint process_timeouts(TimePoint now) {
    return has_had_limits_ ? process_limit_timeouts(now) : TimePoint::max();
  }
  void fill_statistics(CardStatistics& statistics);

  ConnectionCounter& get_counter() { return counter_; }
  IndexRebuilder& get_rebuilder() { return rebuilder_; }

  /// Returns true if the policy has a limit or a log.
  bool has_statements() const { return has_statements_; }
  /// Returns the handler for the packet's first decision, or nullptr without has_statements(). The
  /// methods below require a handler.
  PacketStatements* start_packet(PacketStatements& statements) const {
    if (!has_statements_) {
      return nullptr;
    }
    statements.start_packet(limits_);
    return &statements;
  }

  /// Starts loading what commit_packet() changes.
  void prefetch_state(const PacketStatements& statements) const {
    for (const ReachedLimit& reached : statements.get_reached_limits()) {
      if (reached.limit->is_count()) {
        counter_.prefetch_counter(reached.subscriber);
      } else {
        rates_.prefetch_cell(reached.subscriber);
      }
    }
  }

  /// Marks the first limit that the packet exceeds, of those that are not marked yet. Returns false
  /// if there is none. A count never applies to a packet that continues a record.
  bool find_exceeded_limit(PacketStatements& statements, const Decision& decision,
                           const RequestOrigin& origin, bool is_resent, TimePoint now) {
    for (ReachedLimit& reached : statements.get_reached_limits()) {
      if ((reached.limit->is_count()
               ? counter_.is_exceeded(reached, now) && !continues_record(decision)
               : rates_.is_exceeded(reached, origin.packet_number, is_resent, now)) &&
          !reached.is_exceeded) [[unlikely]] {
        statements.mark_exceeded(*reached.limit);
        return true;
      }
    }
    return false;
  }

  /// Counts the packet for the rates that it has reached, unless it is re-sent: its first attempt
  /// may have counted. If `created_id` is not nullptr, that record counts for the other limits.
  void commit_packet(const PacketStatements& statements, const RequestOrigin& origin,
                     bool is_resent, const FlowId* created_id, TimePoint now) {
    for (const ReachedLimit& reached : statements.get_reached_limits()) {
      if (reached.is_exceeded) [[unlikely]] {
        record_excess(reached);
      }
      if (!reached.limit->is_count() && !is_resent) {
        rates_.count_packet(reached, origin.first_send_ms, now);
      } else if (reached.limit->is_count() && created_id != nullptr) {
        counter_.add_connection(reached, *created_id, now);
      }
    }
  }

 private:
  /// A subscriber's packets that have exceeded a limit.
  struct Excess {
    LimitId limit;
    LimitKey key;
    std::uint64_t packet_count;
  };

  static bool continues_record(const Decision& decision) {
    return (decision.change == RecordChange::kLocal || decision.change == RecordChange::kWrite) &&
           !decision.is_new_record;
  }
  template <typename Item, typename Function>
  bool handle_items(ByteReader reader, const Function& handle_item);
  TimePoint process_limit_timeouts(TimePoint now);
  void record_excess(const ReachedLimit& reached);

  const ClusterState& state_;
  const PartitionStore& store_;
  const TrackerRules& rules_;
  bool has_statements_ = false;
  bool has_had_limits_ = false;
  RingVersion policy_version_ = 0;
  std::shared_ptr<const std::string> policy_text_;
  ActiveLimits limits_;
  LimitOutbox outbox_;
  RateMeter rates_{limits_, outbox_, store_.get_table_context().get_memory()};
  ConnectionCounter counter_{store_, rules_, limits_, outbox_};
  IndexRebuilder rebuilder_{store_, counter_};
  LimitAggregator aggregator_;

  TimePoint last_cycle_time_;
  std::uint64_t exceeded_packet_count_ = 0;
  /// Since `window_start_seconds_`, and of the window before it.
  boost::unordered_flat_map<SubscriberId, Excess> excesses_;
  AddressRates excess_rates_;
  double window_start_seconds_ = 0;
};

}  // namespace flowring
