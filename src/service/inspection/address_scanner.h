#pragma once

#include <map>
#include <vector>

#include "service/datapath/request_executor.h"
#include "service/flow_log/flow_log_server.h"
#include "service/inspection/address_prefilter.h"
#include "service/inspection/address_reader.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// Finds the records of the readers' addresses. It changes no record. Not thread-safe. See
/// journal/decisions/address-purge.md.
///
/// It reads the next partition of the reader that has the fewest left, for all readers that lack
/// it. So a request takes one pass, whenever it arrives and however many others there are. It omits
/// the partitions for which the card may not answer, and the reader asks again.
class AddressScanner final : public BackgroundTask {
 public:
  AddressScanner(const ClusterState& state, const PartitionStore& store, RequestExecutor& executor,
                 const Replicator& replicator, const ActivePolicy& policy,
                 FlowLogServer& flow_log_server, MessageSink& sink)
      : state_(state),
        store_(store),
        executor_(executor),
        replicator_(replicator),
        policy_(policy),
        flow_log_server_(flow_log_server),
        sink_(sink) {}

  // These return false if the message is malformed. `bytes` has what follows its header.
  bool add_addresses(NodeId reader_id, const AddressChunk& chunk, ByteReader bytes);
  bool add_request(NodeId reader_id, const AddressScanRequest& request, ByteReader bytes,
                   TimePoint now);

  void remove_reader(NodeId reader_id);

  TaskDemand get_demand(TimePoint /*now*/) const override {
    return {next_step_time_, is_late_ ? &cpu_shares::kLateAddressScan : &cpu_shares::kAddressScan};
  }
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

  std::uint64_t get_scanned_partition_count() const { return scanned_partition_count_; }

 private:
  using Phase = AddressReader::Phase;

  void reset_request(AddressReader& reader);
  bool advance_scan(TimePoint now);
  void list_partitions(AddressReader& reader);
  AddressReader* find_leading_reader(TimePoint now);
  void admit_waiting_readers();
  void fill_filters();
  void start_partition(AddressReader& leader);
  void scan_partition(TimePoint now);
  template <typename Address>
  bool scan_table(const Partition& partition, std::uint32_t first, std::uint32_t last,
                  TimePoint now);
  template <typename Address>
  bool add_entry(const Partition& partition, const RecordTable& table, const Slot& slot,
                 TimePoint now);
  bool is_deletion_saved(const Partition& partition, const RecordTable& table,
                         const Slot& slot) const;

  const ClusterState& state_;
  const PartitionStore& store_;
  RequestExecutor& executor_;
  const Replicator& replicator_;
  const ActivePolicy& policy_;
  FlowLogServer& flow_log_server_;
  MessageSink& sink_;

  std::map<NodeId, AddressReader> readers_;
  TimePoint next_step_time_ = TimePoint::max();
  /// The rest of the current step, in slots.
  std::int64_t slot_budget_ = 0;
  bool is_late_ = false;
  std::uint64_t scanned_partition_count_ = 0;

  /// IPv4, then IPv6, with the addresses of all readers in Phase::kScanning.
  std::array<AddressPrefilter, 2> filters_;
  bool are_filters_filled_ = true;
  /// The slots to scan before the filters are built again, so that joining readers starve none.
  std::int64_t filter_debt_ = 0;

  // The partition that is being read, if it has readers. It is next for the first of them.
  std::vector<AddressReader*> partition_readers_;
  PartitionId partition_id_ = 0;
  EntryCursor cursor_;
};

}  // namespace flowring
