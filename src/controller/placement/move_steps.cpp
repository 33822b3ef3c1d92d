#include "controller/placement/move_steps.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace flowring {
namespace {

/// The pacing settings apply per this many partitions of a card, because the cards of a small
/// cluster own many small partitions.
constexpr std::uint32_t kPacingPartitionCount = 2048;
/// The records in one card's open transfers, as the old owner or as the new one. Their packets wait
/// while all their idle ages pass between the two cards.
constexpr std::uint64_t kMaxTransferRecordCount = 24576;
/// The same for a new owner that has long been the replica. It lacks the age of every record,
/// whereas one with a recent backfill lacks few.
constexpr std::uint64_t kMaxPromotionRecordCount = 4096;
/// The records in one card's planned backfills. Until its turn, an incomplete replica only adds to
/// the cost of each write.
constexpr std::uint64_t kMaxBackfillRecordCount = 262144;

/// Returns how many more planned backfills may be open in the whole cluster. This bounds the size
/// of an entry and the copy traffic when hundreds of cards join together.
std::int64_t compute_backfill_budget(const ClusterState& state, const AssignmentSummary& summary) {
  constexpr std::int64_t kCardShareCount = 4;
  std::int64_t open_count = 0;
  for (const auto& [node, usage] : summary.usage_by_node) {
    open_count += usage.backfill_count;
  }
  const std::int64_t limit = std::max<std::int64_t>(
      state.get_settings().max_open_backfills,
      kCardShareCount * state.get_partition_count() / std::ssize(summary.usage_by_node));
  return limit - std::max<std::int64_t>(open_count - summary.degraded_partition_count, 0);
}

/// Returns by what factor the other cards exceed their targets because they still have the
/// partitions of cards that rejoined.
double compute_excess_factor(const ClusterState& state, const TargetMap& targets,
                             const AssignmentTracker& tracker) {
  const auto& usage_by_node = tracker.get_summary().usage_by_node;
  double missing_count = 0;
  for (const NodeId node : tracker.get_suspected_nodes()) {
    if (targets.is_target(node)) {
      const double count = usage_by_node.contains(node) ? usage_by_node.at(node).owned_count : 0;
      missing_count += std::max(targets.get_gain_limits(node).owned_count - count, 0.0);
    }
  }
  return 1 / std::max(1 - missing_count / state.get_partition_count(), 0.5);
}

class MovePlanner {
 public:
  MovePlanner(const ClusterState& state, const TargetMap& targets, const PeerRecordTable& peers,
              PromotionPacer& promotion_pacer, AssignmentSummary& summary, EntryBuilder& builder)
      : state_(state),
        targets_(targets),
        peers_(peers),
        promotion_pacer_(promotion_pacer),
        summary_(summary),
        builder_(builder) {}

  /// A saturated card has little time for copies, so all senders get a backfill before one gets
  /// many.
  void add_steps(const boost::dynamic_bitset<>& moving_partitions, double gain_limit_factor = 1) {
    gain_limit_factor_ = gain_limit_factor;
    for (const std::uint64_t record_count :
         {kMaxBackfillRecordCount / summary_.usage_by_node.size(), UINT64_MAX}) {
      max_sender_record_count_ = record_count;
      add_steps_in_ring_order(moving_partitions);
    }
  }

  /// Cards can wait for each other in a cycle. If nothing else will change their counts, this lets
  /// the next add_steps() exceed one limit by one partition, and returns true.
  bool allow_excess_if_blocked() {
    const auto has_open_step = [](const auto& item) {
      return item.second.backfill_count != 0 || item.second.open_transfer_count != 0;
    };
    allows_excess_ = has_deferred_gain_ && !has_paced_step_ && builder_.is_empty() &&
                     std::ranges::none_of(summary_.usage_by_node, has_open_step);
    return allows_excess_;
  }

 private:
  void add_steps_in_ring_order(const boost::dynamic_bitset<>& moving_partitions) {
    for (std::size_t index = moving_partitions.find_first(); index < moving_partitions.size();) {
      const auto partition = static_cast<PartitionId>(index);
      const AssignmentRun& run = state_.get_assignments().get_run(partition);
      const TargetRun& target = targets_.get_runs({partition, partition + 1}).front();
      const PartitionRange range{partition, std::min(run.range.end, target.range.end)};
      // The partitions of a target run start their moves in order, so the rest would be refused
      // too.
      const bool has_capacity = add_next_step(range, run.assignment, target);
      index = moving_partitions.find_next((has_capacity ? range.end : target.range.end) - 1);
    }
  }

  /// Returns false if a pacing limit on backfills has been reached. A gain limit does not count:
  /// later partitions of the target run may need its other card first.
  bool add_next_step(PartitionRange range, const Assignment& assignment, const TargetRun& target) {
    if (assignment.transfer_source != kNoNode || !state_.is_reachable(assignment.owner.holder)) {
      return true;
    }
    PartitionStep step = select_step(assignment, target);
    if (!can_apply_step(step, assignment, state_.get_member_table()) ||
        (step.kind == StepKind::kAddReplica && peers_.get_record(step.node).ring_version == 0)) {
      return true;
    }
    for (PartitionId partition = range.begin; partition < range.end; ++partition) {
      if (builder_.has_step(partition)) {
        continue;
      }
      if (!reserve_capacity(step, assignment)) {
        return step.kind != StepKind::kAddReplica || is_at_gain_limit(step);
      }
      step.range = {partition, partition + 1};
      builder_.add_step(step);
    }
    return true;
  }

  /// The result's preconditions are false while the partition waits for a backfill.
  PartitionStep select_step(const Assignment& assignment, const TargetRun& target) const {
    const bool has_target = target.replica != kNoNode;
    if (has_target && find_replica(assignment, target.owner) != nullptr) {
      return {StepKind::kTransfer, {}, target.owner};
    }
    if (assignment.replicas.size() == 2) {
      return {StepKind::kRemoveReplica, {}, select_surplus_replica(assignment, target)};
    }
    const bool needs_owner = has_target && assignment.owner.holder != target.owner;
    return {StepKind::kAddReplica, {}, needs_owner ? target.owner : target.replica};
  }

  /// Leaves both copies on one host, or in one failure domain, only if they are the target. The
  /// ring has separated the target replica from the target owner, and not from any other.
  NodeId select_surplus_replica(const Assignment& assignment, const TargetRun& target) const {
    const Copy& first = assignment.replicas.front();
    const Copy& second = assignment.replicas.back();
    const auto get_copy_separation = [&](const Copy& copy) {
      return get_separation(*state_.find_member(copy.holder),
                            *state_.find_member(assignment.owner.holder));
    };
    const Separation best_separation =
        std::max({get_copy_separation(first), get_copy_separation(second), Separation::kOtherHost});
    const auto get_rank = [&](const Copy& copy) {
      const Member& member = *state_.find_member(copy.holder);
      const bool is_separated = get_copy_separation(copy) == best_separation;
      const bool is_target = copy.holder == target.replica;
      return std::tuple(is_target && (is_separated || assignment.owner.holder == target.owner),
                        copy.is_complete, is_separated, is_target, member.is_available());
    };
    return get_rank(first) < get_rank(second) ? first.holder : second.holder;
  }

  /// Returns false if a pacing or gain limit forbids `step` for one more partition.
  bool reserve_capacity(const PartitionStep& step, const Assignment& assignment) {
    if (step.kind == StepKind::kRemoveReplica) {
      return true;
    }
    CardUsage& receiver = summary_.usage_by_node[step.node];
    CardUsage& sender = summary_.usage_by_node.at(assignment.owner.holder);
    const bool is_transfer = step.kind == StepKind::kTransfer;
    std::uint32_t& count = is_transfer ? receiver.owned_count : receiver.copy_count;
    if (is_at_gain_limit(step) && !assignment.replicas.empty() &&
        !std::exchange(allows_excess_, false)) {
      has_deferred_gain_ = true;
      return false;
    }
    if (!(is_transfer ? reserve_transfer(sender, receiver, assignment)
                      : reserve_backfill(sender, receiver))) {
      has_paced_step_ = true;
      return false;
    }
    ++count;
    return true;
  }

  bool is_at_gain_limit(const PartitionStep& step) const {
    const CardUsage& usage = summary_.usage_by_node.at(step.node);
    const GainLimits& limits = targets_.get_gain_limits(step.node);
    return step.kind == StepKind::kTransfer
               ? usage.owned_count >= gain_limit_factor_ * limits.owned_count
               : usage.copy_count >= gain_limit_factor_ * limits.copy_count;
  }

  bool reserve_transfer(CardUsage& sender, CardUsage& receiver, const Assignment& assignment) {
    const bool is_promotion = assignment.replicas.size() == 1;
    if (sender.open_transfer_count >=
            scale_limit(state_.get_settings().max_open_transfers, sender) ||
        estimate_record_count(sender.open_transfer_count) >= kMaxTransferRecordCount ||
        estimate_record_count(receiver.incoming_transfer_count) >=
            (is_promotion ? kMaxPromotionRecordCount : kMaxTransferRecordCount) ||
        (is_promotion && !reserve_network_time(assignment))) {
      return false;
    }
    ++sender.open_transfer_count;
    ++receiver.incoming_transfer_count;
    return true;
  }

  bool reserve_network_time(const Assignment& assignment) {
    const NodeId owner = assignment.owner.holder;
    const auto record_count = static_cast<std::int64_t>(estimate_record_count(1));
    return state_.find_member(owner)->address.host ==
               state_.find_member(assignment.replicas.front().holder)->address.host ||
           promotion_pacer_.try_reserve_time(
               owner, record_count * peers_.get_record(owner).statistics.network_entry_interval);
  }

  bool reserve_backfill(CardUsage& sender, CardUsage& receiver) {
    if (sender.backfill_count >= scale_limit(state_.get_settings().max_open_backfills, sender) ||
        estimate_record_count(sender.backfill_count) > max_sender_record_count_ ||
        estimate_record_count(receiver.incoming_backfill_count) >= kMaxBackfillRecordCount ||
        backfill_budget_-- <= 0) {
      return false;
    }
    ++sender.backfill_count;
    ++receiver.incoming_backfill_count;
    return true;
  }

  std::uint64_t estimate_record_count(std::uint32_t partition_count) const {
    return connection_count_ * partition_count / state_.get_partition_count();
  }

  std::uint32_t scale_limit(std::uint32_t setting, const CardUsage& owner) const {
    const auto mean_count =
        static_cast<std::uint32_t>(state_.get_partition_count() / summary_.usage_by_node.size());
    return setting * ((std::max(owner.owned_count, mean_count) - 1) / kPacingPartitionCount + 1);
  }

  const ClusterState& state_;
  const TargetMap& targets_;
  const PeerRecordTable& peers_;
  PromotionPacer& promotion_pacer_;
  AssignmentSummary& summary_;
  EntryBuilder& builder_;
  std::int64_t backfill_budget_ = compute_backfill_budget(state_, summary_);
  std::uint64_t connection_count_ = peers_.count_connections();
  double gain_limit_factor_ = 1;
  std::uint64_t max_sender_record_count_ = 0;
  bool has_deferred_gain_ = false;
  bool has_paced_step_ = false;
  bool allows_excess_ = false;
};

}  // namespace

bool is_at_target(const Assignment& assignment, const TargetRun& target) {
  const bool is_settled = assignment.transfer_source == kNoNode &&
                          assignment.replicas.size() <= 1 &&
                          (assignment.replicas.empty() || assignment.replicas.front().is_complete);
  // With fewer than two available cards, no move can improve the placement.
  return is_settled &&
         (target.replica == kNoNode || (assignment.owner.holder == target.owner &&
                                        find_replica(assignment, target.replica) != nullptr));
}

void add_move_steps(const ClusterState& state, const TargetMap& targets,
                    const AssignmentTracker& tracker, const PeerRecordTable& peers,
                    PromotionPacer& promotion_pacer, AssignmentSummary& summary,
                    EntryBuilder& builder) {
  MovePlanner planner(state, targets, peers, promotion_pacer, summary, builder);
  // A card that rejoins repeatedly never gets all its partitions back. No other move may wait for
  // that, behind either the pacing limits or the gain limits.
  planner.add_steps(tracker.get_replanned_partitions(),
                    compute_excess_factor(state, targets, tracker));
  const boost::dynamic_bitset<> other_partitions =
      tracker.get_moving_partitions() - tracker.get_replanned_partitions();
  planner.add_steps(other_partitions - tracker.get_unstable_partitions());
  planner.add_steps(other_partitions & tracker.get_unstable_partitions());
  if (planner.allow_excess_if_blocked()) {
    planner.add_steps(tracker.get_moving_partitions());
  }
}

}  // namespace flowring
