#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "conntrack/transition_cache.h"
#include "service/datapath/request_executor.h"
#include "table/lookup_batch.h"

namespace flowring {

/// Runs the most frequent requests that the steady path leaves, with the effects that they would
/// have in the RequestExecutor: first packets, unknown segments, and segments that change their
/// record. See journal/short-write-path.md.
///
/// Each method takes an authorized `lookup` that no unkeyed request precedes. It returns a verdict,
/// which it has counted, or kDeferredReply. It returns nullopt, and changes nothing, if the request
/// needs the RequestExecutor.
class ShortPath {
 public:
  ShortPath(PartitionStore& store, const PeerTable& peers, Replicator& replicator,
            OutputCommit& output_commit, ReplyWriter& replies, ActivePolicy& policy,
            AdmissionControl& admission, RequestExecutor& executor)
      : store_(store),
        replicator_(replicator),
        output_commit_(output_commit),
        replies_(replies),
        policy_(policy),
        admission_(store, peers, admission),
        executor_(executor) {}

  /// Call first whenever the rules, the time or the partitions may have changed.
  void prepare_requests(TimePoint now) {
    for (const RecordState state : {RecordState::kClosed, RecordState::kEstablished}) {
      idle_limits_ms_[to_limit_index(state)] =
          std::min(TransitionCache::compute_idle_limit_ms(policy_.get_rules(), state),
                   store_.get_min_promotion_age_ms(now));
    }
    update_write_flags(now);
  }
  /// Call after the RequestExecutor has run a request, which it may have refused.
  void update_write_flags(TimePoint now) { write_flags_ = executor_.get_write_flags(now); }

  /// Returns true if apply_miss() takes such a request: a datagram or a segment, sent once.
  static bool accepts_miss(const Lookup& lookup) {
    return (lookup.flags & ~request_format::kReversed) <= static_cast<int>(PacketKind::kTcpRstAck);
  }

  /// Returns the decision for apply_miss(). It needs no `lookup`, and changes nothing.
  template <typename Address>
  Decision decide_miss(const Request<Address>& request, DevicePathId path_id, TimePoint now) const {
    admission_.get_control().prefetch_counts(request);
    return decide_without_record(request, policy_.get_rules(), to_tick_ms(now), path_id);
  }

  template <typename Address>
  std::optional<Verdict> apply_miss(const Lookup& lookup, const Request<Address>& request,
                                    const Decision& decision, const RequestOrigin& origin,
                                    TimePoint now) {
    // An earlier request may have taken the slot.
    Slot& slot = TableView::continue_probe(lookup.slot, request.id);
    if (!slot.is_empty()) [[unlikely]] {
      return std::nullopt;
    }
    if (decision.change != RecordChange::kCreate) {
      if (executor_.may_outlast_grace_period(origin, now)) [[unlikely]] {
        return std::nullopt;
      }
      policy_.count_rule_hits(decision.rule_index);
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
    policy_.count_rule_hits(decision.rule_index);
    const WriteResult result =
        write_flags_.make_result(origin.packet_number, decision.verdict, {}, 0, false, false);
    replicator_.insert_record(
        header, slot,
        {request.id, decision.value, kIsIpv6<Address>, decision.device_path_id,
         kIsIpv6<Address> ? &lookup.get_remainder() : nullptr, &result},
        now);
    output_commit_.await_sole_replica(header, origin.target, origin.ring_version, decision.verdict);
    return kDeferredReply;
  }

  /// `bool answer_steady(const Lookup&)` is the steady path. This method decrypts no key.
  template <typename SteadyPath>
  std::optional<Verdict> apply_hit(const Lookup& lookup, const RequestOrigin& origin,
                                   const SteadyPath& answer_steady, TimePoint now) {
    PartitionHeader& header = store_.get_header(store_.to_partition(*lookup.id));
    std::optional<Verdict> reply;
    if ((lookup.slot->value.local_flags & RecordValue::kSteadyFlag) != 0) {
      replicator_.mark_clean_if_acknowledged(header, *lookup.slot);
      if (answer_steady(lookup)) {
        reply = count_verdict(kEstablishedVerdict);
      }
    }
    if (!reply && can_find_transition(lookup, header, now)) [[likely]] {
      reply = apply_transition(lookup, header, origin, now);
    }
    if (reply) [[likely]] {
      policy_.count_rule_hits(policy_.get_established_rule_index());
    }
    return reply;
  }

 private:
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

  bool can_find_transition(const Lookup& lookup, const PartitionHeader& header,
                           TimePoint now) const {
    const RecordValue& value = lookup.slot->value;
    const auto has_same_remainder = [&] {
      return std::memcmp(&lookup.get_remainder(),
                         store_.get_view(*lookup.id, true).get_remainder(*lookup.slot),
                         sizeof(KeyRemainder)) == 0;
    };
    return is_tcp_state(value.state) &&
           to_tick_ms(now) - value.last_seen_ms < idle_limits_ms_[to_limit_index(value.state)] &&
           policy_.get_rules().is_validated(value) && !lookup.is_authenticated &&
           header.has_ordinary_replica() && (lookup.remainder_offset == 0 || has_same_remainder());
  }

  std::optional<Verdict> apply_transition(const Lookup& lookup, PartitionHeader& header,
                                          const RequestOrigin& origin, TimePoint now) {
    Slot& slot = *lookup.slot;
    const Transition transition = transitions_.find_transition(
        slot.value, lookup.flags, lookup.sequence, policy_.get_rules(), to_tick_ms(now));
    const RecordValue value = transition.compute_value(slot.value, lookup.is_reversed(),
                                                       lookup.sequence, to_tick_ms(now));
    if (transition.change != RecordChange::kWrite) [[unlikely]] {
      if (transition.change == RecordChange::kNone) {
        return std::nullopt;
      }
      slot.value = value;
      return output_commit_.defer_if_dirty(header, slot, origin.target, origin.ring_version,
                                           kEstablishedVerdict)
                 ? kDeferredReply
                 : count_verdict(kEstablishedVerdict);
    }
    if (!admission_.get_control().record_unsampled_transition(
            lookup.id->get_hash(), transition.is_confirmation)) [[unlikely]] {
      return std::nullopt;
    }
    const DevicePathId path_id = store_.get_device_path_id(header, lookup.is_ipv6, slot);
    const WriteResult result =
        write_flags_.make_result(origin.packet_number, kEstablishedVerdict, slot.value, path_id,
                                 is_tcp_reset(lookup.get_kind()), false);
    replicator_.update_record(header, slot,
                              {slot.id, value, lookup.is_ipv6, path_id, nullptr, &result},
                              transition.keeps_state, transition.leaves_quota, now);
    output_commit_.await_sole_replica(header, origin.target, origin.ring_version,
                                      kEstablishedVerdict);
    return kDeferredReply;
  }

  PartitionStore& store_;
  Replicator& replicator_;
  OutputCommit& output_commit_;
  ReplyWriter& replies_;
  ActivePolicy& policy_;
  const RecordAdmission admission_;
  RequestExecutor& executor_;

  WriteFlags write_flags_;
  /// By to_limit_index(). A record that is idle for less has neither expired nor lost packets.
  std::array<std::uint32_t, 2> idle_limits_ms_{};
  TransitionCache transitions_;
};

}  // namespace flowring
