#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "cluster/member_agent.h"
#include "service/datapath/request_executor.h"

namespace flowring {

/// Deletes the owned records that the active policy denies, and reports when every copy has
/// acknowledged that. The controller activates no further policy before, so none can revive such a
/// connection. Also evaluates the records under a slow staged policy, ahead of its activation.
/// Not thread-safe. See journal/policy-reload.md.
///
/// A pass covers the partitions whose term began since the last pass under the same policy. It
/// reads each partition in one step, because a cursor would miss entries that move in the table.
class PolicySweeper {
 public:
  PolicySweeper(MemberAgent& agent, PartitionStore& store, Replicator& replicator,
                RequestExecutor& executor, ActivePolicy& policy)
      : agent_(agent),
        store_(store),
        replicator_(replicator),
        executor_(executor),
        policy_(policy) {}

  struct CycleLoad {
    std::size_t request_count;
    /// Packets queue for this card or for an interface card.
    bool has_backlog;
  };

  /// Call in each duty cycle. `latest_term` is the highest term in which this card has owned a
  /// partition. Returns the latest time for the next call.
  TimePoint sweep_partitions(RingVersion latest_term, CycleLoad load, TimePoint now);

  void fill_statistics(CardStatistics& statistics) const;
  std::uint64_t get_deleted_record_count() const { return deleted_record_count_; }

 private:
  struct PendingPartition {
    PartitionId id;
    /// Present once the records have been read: the last write that the copies must acknowledge.
    std::optional<WriteNumber> write_number;
  };
  enum class Progress : std::uint8_t { kFinished, kDeferred, kAwaitingAuthority };

  void handle_policy_change();
  void start_pass();
  TimePoint compute_step_time() const;
  void run_step(TimePoint now);
  Progress advance_partition(PendingPartition& pending, TimePoint now);
  bool sweep_records(Partition& partition, TimePoint now);
  bool revalidate_record(const RecordTable& table, Slot& slot, const TrackerRules& rules);

  MemberAgent& agent_;
  const ClusterState& state_ = agent_.get_state();
  PartitionStore& store_;
  Replicator& replicator_;
  RequestExecutor& executor_;
  ActivePolicy& policy_;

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

  TimePoint backlog_time_;
  TimePoint step_time_;
  /// Since `step_time_`.
  std::size_t request_count_ = 0;
  bool has_prefetched_classifier_ = false;
  /// An estimate of the last step's CPU time.
  Duration step_cost_{};
  std::uint64_t deleted_record_count_ = 0;
};

}  // namespace flowring
