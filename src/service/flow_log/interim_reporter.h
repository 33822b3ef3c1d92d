#pragma once

#include "service/datapath/request_executor.h"
#include "service/flow_log/flow_log.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// Adds an interim record for each open connection once in `flow_log_interim_ms`. The partitions
/// are due one after another, so the records are spread evenly over that time. The schedule follows
/// the wall clock, so a partition keeps its turn when it moves.
class InterimReporter final : public BackgroundTask {
 public:
  InterimReporter(const ClusterState& state, PartitionStore& store, PeerTable& peers,
                  RequestExecutor& executor, const TrackerRules& rules, FlowLog& flow_log)
      : state_(state),
        store_(store),
        peers_(peers),
        executor_(executor),
        rules_(rules),
        flow_log_(flow_log) {}

  TaskDemand get_demand(TimePoint /*now*/) const override {
    return flow_log_.has_exporters() && state_.get_settings().flow_log_interim != Duration{}
               ? TaskDemand{next_step_time_, &cpu_shares::kInterimRecords}
               : TaskDemand{};
  }
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

 private:
  std::uint32_t report_connections(Partition& partition, std::uint32_t entry_limit, TimePoint now);

  const ClusterState& state_;
  PartitionStore& store_;
  PeerTable& peers_;
  RequestExecutor& executor_;
  const TrackerRules& rules_;
  FlowLog& flow_log_;

  /// Counts the turns of all partitions since 1970. The next one is for this number, modulo the
  /// partition count.
  std::int64_t turn_number_ = 0;
  EntryCursor cursor_;
  TimePoint next_step_time_ = TimePoint::min();
  /// Since when the owned partition of this turn could not be written.
  std::optional<TimePoint> blocked_since_;
};

}  // namespace flowring
