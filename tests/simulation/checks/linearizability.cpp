#include "simulation/checks/linearizability.h"

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "base/check.h"
#include "simulation/checks/connection_model.h"
#include "simulation/runtime/environment.h"

namespace flowring::simulation {
namespace {

/// Covers the clock's drift and the truncation of time stamps to milliseconds.
Duration get_timer_tolerance(Duration timeout) { return timeout / 200 + 1ms; }

/// A pass of the expiry sweep takes about 1 s, and can miss an entry that moves in its table.
constexpr Duration kMaxSweepDelay = 2500ms;

/// A sender truncates its clock to milliseconds, and then rounds an idle age down by another one.
constexpr Duration kMaxAgeRounding = 2ms;

/// One way in which the history so far may have happened.
struct Candidate {
  ConnectionModel model;
  /// The pending operations that have taken effect, by Step::bit.
  std::uint64_t applied_mask = 0;
  /// A lower bound on the last restart of the record's idle timer. Without a record: on the end of
  /// its timeout if it has expired.
  TimePoint activity_time;
};

/// Of two otherwise equal candidates, the one with the earlier activity explains more.
using Candidates = boost::unordered_flat_map<std::pair<std::uint64_t, std::uint64_t>, Candidate>;

bool insert_candidate(Candidates& candidates, const Candidate& candidate) {
  const auto [position, is_new] =
      candidates.try_emplace({candidate.model.encode_state(), candidate.applied_mask}, candidate);
  if (!is_new && position->second.activity_time <= candidate.activity_time) {
    return false;
  }
  position->second = candidate;
  return true;
}

/// An operation that was not refused.
struct Step : Operation {
  /// Until when an attempt without a verdict may take effect.
  TimePoint effect_end_time = {};
  /// An upper bound on when another packet last restarted the idle timer before this one.
  TimePoint activity_end_time = TimePoint::max();
  /// A policy load has ended every connection that an earlier packet can have opened.
  bool follows_denial = false;
  bool may_act_repeatedly = false;
  std::uint64_t bit = 0;

  bool has_hidden_attempts() const { return is_resent || !is_decided(); }
};

/// Searches lazily: operations take effect only when a result requires it.
class Checker {
 public:
  Checker(const Flow& flow, const FlowContext& context) : flow_(flow), context_(context) {
    for (const Operation& operation : flow.operations) {
      if (get_action(operation.verdict.value()) != Action::kRefused) {
        steps_.push_back({operation});
      }
    }
    for (Step& step : steps_) {
      step.effect_end_time = compute_effect_end(step);
    }
    for (Step& step : steps_) {
      // Rule 18.
      step.may_act_repeatedly =
          !step.is_decided() || (step.is_resent && may_have_lost_result(step));
    }
    compute_activity_ends();
    insert_candidate(candidates_, {});
  }

  void check_results() {
    std::vector<Step*> results;
    for (Step& step : steps_) {
      if (step.is_decided()) {
        results.push_back(&step);
      }
    }
    std::stable_sort(results.begin(), results.end(), [](const Step* left, const Step* right) {
      return left->end_time < right->end_time;
    });
    auto next_step = steps_.begin();
    for (Step* result : results) {
      now_ = result->end_time;
      for (; next_step != steps_.end() && next_step->start_time <= now_; ++next_step) {
        activate_step(*next_step);
      }
      std::erase_if(active_steps_, [&](const Step* step) { return step->effect_end_time < now_; });
      check_result(*result);
    }
  }

 private:
  /// An abandoned attempt may stay in an unacknowledged or retired copy for any time. It is
  /// resolved once a later packet has been decided with no retired copy in existence.
  TimePoint compute_effect_end(const Step& step) const {
    if (step.is_decided()) {
      return step.end_time;
    }
    const TimePoint last_attempt_time = step.end_time + 3 * context_.max_hold;
    for (const Step* later = &step; later != steps_.data() + steps_.size(); ++later) {
      if (later->is_decided() && later->start_time > last_attempt_time &&
          !context_.partition.handoffs.has_overlap(later->start_time, later->end_time)) {
        return later->end_time;
      }
    }
    return TimePoint::max();
  }

  /// A declared loss of records also loses the results of their writes.
  bool may_have_lost_result(const Step& step) const {
    const PartitionTimeline& partition = context_.partition;
    return partition.losses.has_overlap(step.start_time, step.end_time) ||
           partition.rollbacks.has_overlap(step.start_time, step.end_time) ||
           partition.restorations.has_overlap(step.start_time, step.end_time);
  }

  void compute_activity_ends() {
    TimePoint activity_end;
    for (std::size_t index = 0; index < steps_.size(); ++index) {
      Step& step = steps_[index];
      if (index + 1 == steps_.size() || steps_[index + 1].start_time > step.end_time) {
        step.activity_end_time = activity_end;
        step.follows_denial =
            context_.policy.permissions.has_gap(activity_end, step.start_time) &&
            !context_.partition.rollbacks.has_overlap(activity_end, step.end_time) &&
            !context_.partition.restorations.has_overlap(activity_end, step.end_time);
      }
      if (step.packet.kind != PacketKind::kRelatedLookup) {
        activity_end = std::max(activity_end, step.effect_end_time);
      }
    }
  }

  /// Rule 9: only a repair that precedes the sweep's write of the idle age restarts the timer.
  bool must_have_expired(const Step& step, Duration timeout) const {
    const PartitionTimeline& partition = context_.partition;
    TimePoint idle_start = step.activity_end_time;
    const Duration lifetime = timeout + context_.max_hold;
    if (idle_start >= step.start_time - lifetime) {
      return false;
    }
    if (partition.rollbacks.has_overlap(idle_start, step.end_time) ||
        partition.handoffs.has_overlap(idle_start, idle_start + timeout / 8 + kMaxSweepDelay)) {
      idle_start = std::max(idle_start, partition.repairs.find_last_end(step.end_time));
    }
    // The timer of the present owner has run at least since the last handoff.
    idle_start =
        std::min(idle_start + get_max_transit_time(idle_start, step.end_time),
                 std::max(step.activity_end_time, partition.handoffs.find_last_end(step.end_time)));
    return idle_start < step.start_time - lifetime - get_timer_tolerance(lifetime);
  }

  /// An idle age does not advance in a stream. Returns the longest time from `begin` that the entry
  /// spent in streams on one path to a card that owned the partition by `end`.
  Duration get_max_transit_time(TimePoint begin, TimePoint end) const {
    std::vector<std::pair<const Transit*, Duration>> path_totals;
    Duration max_total{};
    for (const Transit& transit : flow_.transits) {
      if (transit.end_time <= begin || transit.start_time >= end) {
        continue;
      }
      const TimePoint start_time = std::max(transit.start_time, begin);
      Duration total{};
      for (const auto& [earlier, earlier_total] : path_totals) {
        if (earlier->receiver == transit.sender) {
          // The entry is in one stream at a time, though an acknowledgement can be late.
          const Duration overlap = std::min(earlier->end_time, end) - start_time;
          total = std::max(total, earlier_total - std::max(overlap, Duration{}));
        }
      }
      total += std::min(transit.end_time, end) - start_time + kMaxAgeRounding;
      path_totals.emplace_back(&transit, total);
      const auto owner = context_.partition.owners.find(transit.receiver);
      if (owner != context_.partition.owners.end() &&
          owner->second.has_overlap(transit.start_time, end)) {
        max_total = std::max(max_total, total);
      }
    }
    return max_total;
  }

  void activate_step(Step& step) {
    if (step.is_decided()) {
      FLOWRING_CHECK(~used_mask_ != 0);
      step.bit = std::uint64_t{1} << std::countr_one(used_mask_);
      used_mask_ |= step.bit;
    }
    active_steps_.push_back(&step);
  }

  /// A restoration can bring back any state that was possible at a result since its copy stopped
  /// taking writes. A rollback brings back none, because the last reachable card changes no state.
  void add_restored_candidates(const Step& result) {
    const TimePoint start_time = std::exchange(previous_start_time_, result.start_time);
    if (context_.partition.restorations.has_overlap(start_time, now_)) {
      add_earlier_candidates(old_copy_candidates_);
    }
  }

  void add_earlier_candidates(const Candidates& earlier_candidates) {
    std::set<std::uint64_t> applied_masks;
    for (const auto& [key, current] : candidates_) {
      applied_masks.insert(current.applied_mask);
    }
    for (const std::uint64_t applied_mask : applied_masks) {
      for (auto [earlier_key, earlier] : earlier_candidates) {
        earlier.applied_mask = applied_mask;
        insert_candidate(candidates_, earlier);
      }
    }
  }

  void check_result(Step& result) {
    add_restored_candidates(result);
    const bool is_restorable =
        context_.partition.old_copies.has_overlap(result.start_time, result.end_time) &&
        context_.partition.restorations.has_overlap(result.start_time, TimePoint::max());
    if (!is_restorable) {
      old_copy_candidates_.clear();
    }
    for (const auto& [key, candidate] : candidates_) {
      unexpanded_.push_back(candidate);
    }
    while (!unexpanded_.empty()) {
      const Candidate candidate = unexpanded_.back();
      unexpanded_.pop_back();
      if ((candidate.applied_mask & result.bit) == 0) {
        expand_candidate(candidate);
      }
    }

    for (auto [key, candidate] : std::exchange(candidates_, {})) {
      if (is_restorable) {
        insert_candidate(old_copy_candidates_, {candidate.model, 0, candidate.activity_time});
      }
      if ((candidate.applied_mask & result.bit) != 0) {
        candidate.applied_mask &= ~result.bit;
        insert_candidate(candidates_, candidate);
      }
    }
    if (candidates_.empty()) {
      throw Violation("wrong verdict: {}", format_operation(flow_, result));
    }
    used_mask_ &= ~std::exchange(result.bit, 0);
  }

  void expand_candidate(const Candidate& candidate) {
    if (candidate.model.has_record()) {
      add_disappearance(candidate);
    }
    // A promotion also applies to the packets of its own millisecond.
    if (flow_.type == FlowType::kTcp &&
        context_.partition.repairs.has_overlap(candidate.activity_time - 1ms, now_)) {
      const bool is_rollback =
          context_.partition.rollbacks.has_overlap(candidate.activity_time - 1ms, now_);
      const bool is_merge =
          context_.partition.merges.has_overlap(candidate.activity_time - 1ms, now_);
      for (const ConnectionModel& model :
           candidate.model.list_failover_states(is_rollback, is_merge)) {
        add_candidate({model, candidate.applied_mask, candidate.activity_time});
      }
    }
    if (flow_.type == FlowType::kTcp &&
        !context_.partition.repairs.has_overlap(now_ - 120s, now_)) {
      add_candidate({candidate.model.end_segment_lifetime(), candidate.applied_mask,
                     candidate.activity_time});
    }
    std::uint64_t blocked_ingress_mask = 0;
    for (const Step* step : active_steps_) {
      const bool is_pending = (step->bit & ~candidate.applied_mask) != 0;
      const std::uint64_t ingress_bit = std::uint64_t{1} << step->ingress_id;
      if (is_pending && (blocked_ingress_mask & ingress_bit) == 0) {
        apply_step(candidate, *step, true);
      }
      if (step->may_act_repeatedly) {
        if (is_pending || step->effect_end_time > step->end_time) {
          apply_step(candidate, *step, false);
        }
      } else if (is_pending) {
        blocked_ingress_mask |= ingress_bit;
      }
    }
  }

  void add_disappearance(const Candidate& candidate) {
    const Duration timeout = candidate.model.get_idle_timeout(context_.timeouts);
    const Duration lifetime = timeout + context_.max_hold;
    const TimePoint idle_start = candidate.activity_time - get_timer_tolerance(lifetime);
    if (context_.policy.denials.has_overlap(candidate.activity_time, now_) ||
        context_.partition.losses.has_overlap(candidate.activity_time, now_)) {
      add_candidate({{}, candidate.applied_mask, {}});
    } else if (now_ - idle_start >= lifetime) {
      add_candidate({{}, candidate.applied_mask, idle_start + timeout});
    }
  }

  /// Rule 6: a packet that was submitted within its record's timeout is never dropped for expiry.
  bool is_timely_miss(const Candidate& candidate, const Step& step, Verdict verdict) const {
    return !candidate.model.has_record() && verdict == kDropUnknown &&
           step.packet.kind != PacketKind::kDeleteRecord &&
           step.start_time + step.submission_delay < candidate.activity_time;
  }

  /// Adds the possible results of one attempt. The `is_final` one must yield the step's verdict.
  void apply_step(Candidate candidate, const Step& step, bool is_final) {
    const auto add_result = [&](const Candidate& result, Verdict verdict) {
      if (!is_final || verdict == step.verdict) {
        add_candidate(result);
      }
    };
    candidate.applied_mask |= is_final ? step.bit : 0;
    const Duration timeout = candidate.model.get_idle_timeout(context_.timeouts);
    if (!step.has_hidden_attempts() && (step.follows_denial || must_have_expired(step, timeout))) {
      candidate.model = {};
    }
    const TimePoint end_time = std::min(now_, step.effect_end_time);
    if (context_.policy.denials.has_overlap(step.start_time, end_time)) {
      const Verdict verdict = ConnectionModel().apply_packet(flow_.type, step.packet).verdict;
      const Verdict denial = verdict == kAcceptNew ? kDropPolicy : verdict;
      add_result({{}, candidate.applied_mask, {}}, denial);
    }
    if (!context_.policy.permissions.has_overlap(step.start_time, end_time)) {
      return;
    }
    const Candidate previous = candidate;
    const auto outcome = candidate.model.apply_packet(flow_.type, step.packet);
    if (is_timely_miss(previous, step, outcome.verdict)) {
      return;
    }
    if (is_final && !context_.partition.single_copy.has_overlap(step.start_time, end_time) &&
        !context_.partition.old_copies.has_overlap(step.start_time, end_time)) {
      candidate.model.save_ack_advance(previous.model);
    }
    if (previous.model.has_record() && !candidate.model.has_record()) {
      candidate.activity_time = {};
    } else if (outcome.restarts_idle_timer) {
      candidate.activity_time = std::max(candidate.activity_time, step.start_time);
    }
    add_result(candidate, outcome.verdict);
  }

  void add_candidate(const Candidate& candidate) {
    if (insert_candidate(candidates_, candidate)) {
      unexpanded_.push_back(candidate);
    }
  }

  const Flow& flow_;
  const FlowContext& context_;
  std::vector<Step> steps_;
  /// The steps that may take effect by `now_`, in order of submission.
  std::vector<const Step*> active_steps_;
  TimePoint now_;
  std::uint64_t used_mask_ = 0;
  TimePoint previous_start_time_;
  Candidates candidates_;
  Candidates old_copy_candidates_;
  std::vector<Candidate> unexpanded_;
};

}  // namespace

void check_linearizability(const Flow& flow, const FlowContext& context) {
  Checker(flow, context).check_results();
}

}  // namespace flowring::simulation
