#pragma once

#include <list>
#include <vector>

#include "cluster/inspection_messages.h"
#include "service/datapath/request_executor.h"
#include "service/flow_log/flow_log_server.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// Answers each kScanRequest with one short step over the owned tables. It keeps no cursor, and
/// changes no record.
class RecordScanner final : public BackgroundTask {
 public:
  RecordScanner(const ClusterState& state, const PartitionStore& store, RequestExecutor& executor,
                const ActivePolicy& policy, FlowLogServer& flow_log_server, MessageSink& sink)
      : state_(state),
        store_(store),
        executor_(executor),
        policy_(policy),
        flow_log_server_(flow_log_server),
        sink_(sink) {}

  /// Returns false if the range is invalid or the queue is full.
  bool add_request(NodeId reader, const ScanRequest& request, TimePoint now);

  TaskDemand get_demand(TimePoint /*now*/) const override {
    if (queue_.empty()) [[likely]] {
      return {};
    }
    return {blocked_time_ + Duration(1), &cpu_shares::kScan, blocked_time_ + kAccessRetryInterval};
  }
  /// Answers at most one request. The size of a reply limits the step.
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

 private:
  static constexpr Duration kAccessRetryInterval = std::chrono::milliseconds(1);

  struct QueuedRequest {
    NodeId reader;
    ScanRequest request;
    TimePoint arrival_time;
  };

  const Partition* find_owned_partition(RingPosition position) const;
  bool can_scan_partition(const Partition& partition, const ScanRequest& request, TimePoint now);
  RingPosition scan_positions(const ScanRequest& request, TimePoint now);
  template <typename Address>
  void scan_table(const Partition& partition, const KeyFilter<Address>& key_filter,
                  PositionRange range, const ScanRequest& request, TimePoint now);
  template <typename Address>
  void add_record(const Partition& partition, const Entry<Address>& entry,
                  const ScanRequest& request, TimePoint now);
  void trace_packet(const Partition& partition, const TraceRequest& trace, TimePoint now);
  RecordDetails make_details(PartitionId id) const;
  void answer_request(const QueuedRequest& queued, TimePoint now);

  const ClusterState& state_;
  const PartitionStore& store_;
  RequestExecutor& executor_;
  const ActivePolicy& policy_;
  FlowLogServer& flow_log_server_;
  MessageSink& sink_;

  std::list<QueuedRequest> queue_;
  /// When a step last found that every request must wait.
  TimePoint blocked_time_ = TimePoint::min();
  // The result of the current step.
  std::vector<RecordSummary> records_;
  std::optional<RecordDetails> details_;
  std::optional<PacketTrace> trace_;
  std::optional<std::uint64_t> counted_record_count_;
};

}  // namespace flowring
