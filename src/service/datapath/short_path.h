#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "conntrack/packet_decider.h"
#include "conntrack/transition_cache.h"
#include "service/datapath/request_executor.h"
#include "table/lookup_batch.h"

namespace flowring {

/// Returns false, and sets only the flags of the key, for a short IPv6 request without an entry.
template <typename Address>
[[gnu::always_inline]] inline bool restore_request(const PartitionStore& store,
                                                   const Lookup& lookup, const Slot& slot,
                                                   Request<Address>& request) {
  const KeyRemainder* remainder = lookup.find_remainder();
  if (kIsIpv6<Address> && remainder == nullptr && !slot.is_empty()) {
    remainder = store.get_view(*lookup.id, true).get_remainder(slot);
  }
  const bool has_key = !kIsIpv6<Address> || remainder != nullptr;
  if (has_key) {
    // An assignment would load the key while the stores of its fields are pending.
    ::new (&request.key) FlowKey<Address>(
        store.get_table_context().get_hasher().restore_key<Address>(*lookup.id, remainder));
  }
  request.key.flags = lookup.flags;
  request.id = *lookup.id;
  request.sequence = lookup.sequence;
  request.is_authenticated = kIsIpv6<Address> && lookup.is_authenticated;
  return has_key;
}

/// Runs the most frequent requests that the steady path leaves, with the effects that they would
/// have in the RequestExecutor: first packets, unknown segments, and packets that change their
/// record. See journal/decisions/short-write-path.md.
///
/// Each method takes an authorized `lookup` that no unkeyed request precedes. It returns a verdict,
/// which it has counted, or kDeferredReply. It returns nullopt, and changes nothing, if the request
/// needs the RequestExecutor.
class ShortPath {
 public:
  ShortPath(PartitionStore& store, const PeerTable& peers, Replicator& replicator,
            OutputCommit& output_commit, ReplyWriter& replies, ActivePolicy& policy,
            AdmissionControl& admission, Limiter& limiter, RequestExecutor& executor)
      : store_(store),
        replicator_(replicator),
        output_commit_(output_commit),
        replies_(replies),
        policy_(policy),
        admission_(store, peers, admission),
        limiter_(limiter),
        executor_(executor) {}

  /// Call first whenever the rules, the time or the partitions may have changed.
  void prepare_requests(TimePoint now) {
    for (const RecordState state : {RecordState::kClosed, RecordState::kEstablished}) {
      idle_limits_ms_[to_limit_index(state)] =
          TransitionCache::compute_idle_limit_ms(policy_.get_rules(), state);
    }
    update_write_flags(now);
  }
  /// Call after the RequestExecutor has run a request, which it may have refused.
  void update_write_flags(TimePoint now) { write_flags_ = executor_.get_write_flags(now); }

  /// Returns true for a datagram or a segment that is sent for the first time. apply_miss()
  /// requires one.
  static bool accepts_request(const Lookup& lookup) {
    return (lookup.flags & ~request_format::kReversed) <= static_cast<int>(PacketKind::kTcpRstAck);
  }

  /// Returns the `kHasStatements` of the two methods below. Most policies have none.
  bool has_statements() const { return limiter_.has_statements(); }

  /// Returns the decision for apply_miss(). It needs no `lookup`, and changes nothing.
  template <bool kHasStatements, typename Address>
  Decision decide_miss(const Request<Address>& request, DevicePathId path_id,
                       PacketStatements& statements, TimePoint now) const {
    admission_.get_control().prefetch_counts(request);
    Decision decision =
        decide_without_record(request, policy_.get_rules(), to_tick_ms(now), path_id,
                              kHasStatements ? limiter_.start_packet(statements) : nullptr);
    if constexpr (kHasStatements) {
      limiter_.prefetch_state(statements);
    }
    return decision;
  }

  /// Each call of `RequestOrigin get_origin()` is inlined, and computes only the fields in use.
  template <bool kHasStatements, typename Address, typename OriginGetter>
  std::optional<Verdict> apply_miss(const Lookup& lookup, const Request<Address>& request,
                                    Decision& decision, PacketStatements& statements,
                                    const OriginGetter& get_origin, TimePoint now) {
    // An earlier request may have taken the slot.
    Slot& slot = TableView::continue_probe(lookup.slot, request.id);
    if (!slot.is_empty()) [[unlikely]] {
      return std::nullopt;
    }
    while (kHasStatements &&
           limiter_.find_exceeded_limit(statements, decision, get_origin(), false, now))
      [[unlikely]] {
        decision = decide_packet(request, nullptr, policy_.get_rules(), to_tick_ms(now),
                                 {get_origin().device_path_id, 0}, &statements);
      }
    const auto count_miss = [&](const FlowId* created_id) {
      policy_.count_rule_hits(decision.rule_index);
      if constexpr (kHasStatements) {
        const RequestOrigin origin = get_origin();
        executor_.get_logger().log_packet(statements.get_log_indexes(), request,
                                          origin.device_path_id, decision.verdict, now);
        limiter_.commit_packet(statements, origin, false, created_id, now);
      }
    };
    if (decision.change != RecordChange::kCreate) {
      if (executor_.may_outlast_grace_period(get_origin(), now)) [[unlikely]] {
        return std::nullopt;
      }
      count_miss(nullptr);
      return count_verdict(decision.verdict);
    }
    PartitionHeader& header = store_.get_header(store_.to_partition(request.id));
    if (!header.has_ordinary_replica()) [[unlikely]] {
      return std::nullopt;
    }
    if (const Verdict refusal =
            admission_.check_creation(header, request, decision.value, now, now);
        refusal != kAdmitted) [[unlikely]] {
      return refuse_record(request, refusal, now);
    }
    count_miss(&request.id);
    if (is_stream_payload(request)) [[unlikely]] {
      replicator_.record_order_dependent_write(store_.get_partition(header), now);
    }
    const WriteResult result = write_flags_.make_result(
        get_origin().packet_number, decision.verdict, {}, 0, false, false, false);
    replicator_.insert_record(
        header, slot,
        {request.id, decision.value, kIsIpv6<Address>, decision.device_path_id,
         kIsIpv6<Address> ? &lookup.get_remainder() : nullptr, &result},
        now);
    const RequestOrigin origin = get_origin();
    output_commit_.await_sole_replica(header, origin.target, origin.ring_version, decision.verdict);
    return kDeferredReply;
  }

  /// `bool answer_steady(const Lookup&)` is the steady path.
  template <typename SteadyPath>
  std::optional<Verdict> apply_hit(const Lookup& lookup, const RequestOrigin& origin,
                                   const SteadyPath& answer_steady, TimePoint now) {
    PartitionHeader& header = store_.get_header(store_.to_partition(*lookup.id));
    const RecordValue& value = lookup.slot->value;
    if ((value.local_flags & RecordValue::kSteadyFlag) != 0) {
      replicator_.mark_clean_if_acknowledged(header, *lookup.slot);
      if (answer_steady(lookup)) {
        policy_.count_rule_hits(policy_.get_established_rule_index());
        return count_verdict(kEstablishedVerdict);
      }
    }
    const std::uint32_t now_ms = to_tick_ms(now);
    // The RequestExecutor applies promotions to the value.
    if (!header.has_ordinary_replica() || header.may_precede_promotion(value, now_ms) ||
        lookup.is_authenticated || has_other_key(lookup)) [[unlikely]] {
      return std::nullopt;
    }
    const Packet packet{origin.target, origin.ring_version, origin.packet_number};
    if (is_tcp_state(value.state) && policy_.get_rules().is_validated(value) &&
        now_ms - value.last_seen_ms < idle_limits_ms_[to_limit_index(value.state)]) [[likely]] {
      const Transition transition = transitions_.find_transition(
          value, lookup.flags, lookup.sequence, policy_.get_rules(), now_ms);
      if (transition.update.change != RecordChange::kNone &&
          admission_.get_control().record_unsampled_transition(
              lookup.id->get_hash(), transition.update.is_confirmation)) [[likely]] {
        policy_.count_rule_hits(policy_.get_established_rule_index());
        return update_record(
            lookup, header, packet, kEstablishedVerdict,
            transition.compute_value(value, lookup.is_reversed(), lookup.sequence, now_ms),
            transition.update, now);
      }
    }
    return lookup.is_ipv6
               ? apply_hit_with_key<Ipv6Address>(lookup, header, packet, origin.device_path_id, now)
               : apply_hit_with_key<Ipv4Address>(lookup, header, packet, origin.device_path_id,
                                                 now);
  }

 private:
  /// The part of a RequestOrigin that a write needs.
  struct Packet {
    ReplyTarget target;
    RingVersion ring_version;
    std::uint64_t number;
  };

  static constexpr Verdict kEstablishedVerdict =
      make_verdict(Action::kAccept, Reason::kEstablished);

  static std::size_t to_limit_index(RecordState state) {
    return static_cast<std::size_t>(state == RecordState::kEstablished);
  }

  Verdict count_verdict(Verdict verdict) {
    replies_.count_verdict(verdict);
    return verdict;
  }

  /// `refusal` is the result of RecordAdmission::check_creation().
  template <typename Address>
  [[gnu::noinline]] std::optional<Verdict> refuse_record(const Request<Address>& request,
                                                         Verdict refusal, TimePoint now) {
    if (refusal == kDeferredReply) {
      return std::nullopt;
    }
    executor_.get_refusal_sampler().record_refusal(request);
    replies_.count_verdict(refusal);
    update_write_flags(now);
    return refusal;
  }

  bool has_other_key(const Lookup& lookup) const {
    return lookup.remainder_offset != 0 &&
           std::memcmp(&lookup.get_remainder(),
                       store_.get_view(*lookup.id, true).get_remainder(*lookup.slot),
                       sizeof(KeyRemainder)) != 0;
  }

  template <typename Address>
  [[gnu::noinline, gnu::flatten]] std::optional<Verdict> apply_hit_with_key(const Lookup& lookup,
                                                                            PartitionHeader& header,
                                                                            Packet packet,
                                                                            DevicePathId path_id,
                                                                            TimePoint now) {
    const TrackerRules& rules = policy_.get_rules();
    const RecordValue& value = lookup.slot->value;
    // The RequestExecutor applies lost acknowledgements and earlier timeouts to the value.
    if (!accepts_request(lookup) || !value.is_live() || value.has_lost_acks() ||
        !rules.timeout_history->is_empty()) [[unlikely]] {
      return std::nullopt;
    }
    Request<Address> request;
    restore_request(store_, lookup, *lookup.slot, request);
    const DevicePathIds path_ids{path_id,
                                 store_.get_device_path_id(header, lookup.is_ipv6, *lookup.slot)};
    PacketStatements* const statements = limiter_.start_packet(hit_statements_);
    Decision decision =
        decide_packet(request, &value, rules, to_tick_ms(now), path_ids, statements);
    log_ignored_reset(request, decision);
    const RecordUpdate update = describe_update(request, value, decision);
    if (update.change == RecordChange::kNone || decision.device_path_id != path_ids.record ||
        (statements != nullptr && !statements->is_empty())) [[unlikely]] {
      return std::nullopt;
    }
    admission_.get_control().record_transition(request, value, decision.value, now);
    policy_.count_rule_hits(decision.rule_index);
    return update_record(lookup, header, packet, decision.verdict, decision.value, update, now);
  }

  Verdict update_record(const Lookup& lookup, PartitionHeader& header, const Packet& packet,
                        Verdict verdict, const RecordValue& value, RecordUpdate update,
                        TimePoint now) {
    Slot& slot = *lookup.slot;
    if (update.change == RecordChange::kLocal) [[unlikely]] {
      slot.value = value;
      return output_commit_.defer_if_dirty(header, slot, packet.target, packet.ring_version,
                                           verdict)
                 ? kDeferredReply
                 : count_verdict(verdict);
    }
    const DevicePathId path_id = store_.get_device_path_id(header, lookup.is_ipv6, slot);
    const WriteResult result = write_flags_.make_result(
        packet.number, verdict, slot.value, path_id, update.is_reset, lookup.is_reversed(), false);
    replicator_.update_record(header, slot,
                              {slot.id, value, lookup.is_ipv6, path_id, nullptr, &result},
                              update.keeps_state, update.leaves_quota, now);
    output_commit_.await_sole_replica(header, packet.target, packet.ring_version, verdict);
    return kDeferredReply;
  }

  PartitionStore& store_;
  Replicator& replicator_;
  OutputCommit& output_commit_;
  ReplyWriter& replies_;
  ActivePolicy& policy_;
  const RecordAdmission admission_;
  Limiter& limiter_;
  RequestExecutor& executor_;

  WriteFlags write_flags_;
  PacketStatements hit_statements_;
  /// By to_limit_index(). A record that is idle for less has not expired.
  std::array<std::uint32_t, 2> idle_limits_ms_{};
  TransitionCache transitions_;
};

}  // namespace flowring
