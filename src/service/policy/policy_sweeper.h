#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "cluster/member_agent.h"
#include "service/datapath/request_executor.h"
#include "service/flow_log/flow_log_server.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// Deletes the owned records that the active policy denies, and reports when every copy has
/// acknowledged that. The controller activates no further policy before, so none can revive such a
/// connection. Also evaluates the records under a staged policy ahead of its activation, if packets
/// could not. Not thread-safe. See journal/decisions/policy-reload.md.
///
/// A pass covers the partitions whose term began since the last pass under the same policy.
class PolicySweeper final : public BackgroundTask {
 public:
  PolicySweeper(MemberAgent& agent, PartitionStore& store, Replicator& replicator,
                RequestExecutor& executor, ActivePolicy& policy, FlowLogServer& flow_log_server)
      : agent_(agent),
        store_(store),
        replicator_(replicator),
        executor_(executor),
        policy_(policy),
        flow_log_server_(flow_log_server) {}

  /// Call in each duty cycle. `latest_term` is the highest term in which this card has owned a
  /// partition.
  void poll_changes(RingVersion latest_term);

  TaskDemand get_demand(TimePoint /*now*/) const override {
    if (pass_version_ == swept_term_ && latest_term_ <= swept_term_) [[likely]] {
      return {};
    }
    if (policy_.has_fast_prevalidation()) {
      return {next_step_time_, &cpu_shares::kFastPrevalidation};
    }
    return {next_step_time_, state_.get_staged_policy().version != 0 ? &cpu_shares::kPolicyLoad
                                                                     : &cpu_shares::kRevalidation};
  }
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

  void fill_statistics(CardStatistics& statistics) const;
  std::uint64_t get_deleted_record_count() const { return deleted_record_count_; }

 private:
  struct PendingPartition {
    PartitionId id;
    /// Present once the records have been read: the last write that the copies must acknowledge.
    std::optional<WriteNumber> write_number;
    EntryCursor cursor{};
  };
  enum class Progress : std::uint8_t { kFinished, kPartlyRead, kDeferred, kBlocked };

  void start_pass();
  void finish_step();
  Progress advance_partition(PendingPartition& pending, std::int64_t& entry_budget, TimePoint now);
  bool sweep_records(Partition& partition, EntryCursor& cursor, std::int64_t& entry_budget,
                     TimePoint now);

  MemberAgent& agent_;
  const ClusterState& state_ = agent_.get_state();
  PartitionStore& store_;
  Replicator& replicator_;
  RequestExecutor& executor_;
  ActivePolicy& policy_;
  FlowLogServer& flow_log_server_;

  /// See the fields of CardStatistics.
  RingVersion ready_policy_version_ = 0;
  RingVersion swept_policy_version_ = 0;
  RingVersion swept_term_ = 0;

  /// The ring version at the start of the pass, which is unfinished if it exceeds `swept_term_`.
  RingVersion pass_version_ = 0;
  std::deque<PendingPartition> pending_partitions_;
  /// The elements at the front of `pending_partitions_` that the pass has not reached yet.
  std::size_t unvisited_count_ = 0;
  bool is_prevalidating_ = false;
  bool is_second_prevalidation_ = false;

  RingVersion latest_term_ = 0;
  TimePoint next_step_time_ = TimePoint::min();
  bool has_prefetched_classifier_ = false;
  std::uint64_t deleted_record_count_ = 0;
};

}  // namespace flowring
