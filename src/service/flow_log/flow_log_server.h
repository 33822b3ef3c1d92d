#pragma once

#include <deque>
#include <map>
#include <vector>

#include "service/flow_log/flow_log.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// Answers the requests and acknowledgements of exporters, in the order of their arrival. It keeps
/// no state on which a record depends: an exporter repeats whatever gets no answer.
class FlowLogServer final : public BackgroundTask {
 public:
  FlowLogServer(const ClusterState& state, const PartitionStore& store,
                const Replicator& replicator, FlowLog& flow_log, MessageSink& sink)
      : state_(state), store_(store), replicator_(replicator), flow_log_(flow_log), sink_(sink) {}

  /// Returns false if `message` is not a valid message of an exporter.
  bool add_message(const InboundMessage& message);
  void remove_reader(NodeId reader) { claims_.erase(reader); }

  TaskDemand get_demand(TimePoint /*now*/) const override {
    return queue_.empty() ? TaskDemand{} : TaskDemand{TimePoint::min(), &cpu_shares::kFlowLog};
  }
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

  /// Returns true while a background pass must end no connection, because a running exporter has
  /// yet to make room for the records. See journal/bugs/connections/flow-log-overflow.md.
  bool should_delay_deletions(TimePoint now);

  /// Call in each duty cycle.
  void advance_time(TimePoint now) { now_ = now; }
  void fill_statistics(CardStatistics& statistics) const;

 private:
  /// The last request of a process.
  struct Claim {
    FlowLogRequest request;
    TimePoint expiry_time;
  };

  std::uint32_t answer_request(NodeId reader, const FlowLogRequest& request, TimePoint now);
  bool has_earlier_reader(NodeId reader, const FlowLogRequest& request, TimePoint now) const;
  std::uint32_t read_logs(ExporterLog& exporter, const FlowLogRequest& request,
                          FlowLogReply& reply);
  std::uint64_t find_replicated_position(const Partition& partition,
                                         ExporterLog::LiveLog& live) const;
  std::uint32_t apply_acknowledgement(NodeId reader, ByteReader message);
  const Partition* find_served_partition(FlowLogIndex index) const;
  bool exceeds_deletion_threshold(const ExporterLog& exporter) const;
  bool is_read(ExporterId id, TimePoint now) const;

  const ClusterState& state_;
  const PartitionStore& store_;
  const Replicator& replicator_;
  FlowLog& flow_log_;
  MessageSink& sink_;
  std::deque<std::pair<NodeId, std::vector<std::byte>>> queue_;
  std::map<NodeId, Claim> claims_;
  TimePoint now_;
  /// What follows the header of the current reply.
  std::vector<std::byte> payload_;
};

}  // namespace flowring
