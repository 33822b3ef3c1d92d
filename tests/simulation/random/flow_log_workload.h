#pragma once

#include "simulation/runtime/exporter_process.h"
#include "simulation/simulation.h"

namespace flowring::simulation {

/// Opens and deletes connections on tuples of its own, while exporters restart and crash. It then
/// compares their output with the connections that the verdicts prove.
class FlowLogWorkload {
 public:
  struct Faults {
    bool has_faults = false;
    /// A merge may then bring a connection's end from two owners.
    bool has_concurrent_faults = false;
  };

  FlowLogWorkload(Simulation& simulation, Faults faults);

  /// Also ends the exporters' faults.
  void stop_traffic() { is_stopped_ = true; }
  /// Requires that every connection has ended. Throws Violation.
  void check_records();

 private:
  /// Its packets alternate between a datagram and a deletion, and each follows a verdict.
  struct Tuple {
    Flow flow;
    std::size_t connection_count = 0;
    /// A packet timed out, so it may have opened further connections.
    bool has_unknown_effect = false;
  };

  /// The processes of one name.
  struct Exporter {
    ExporterId id = 0;
    /// By zone and serial number.
    std::map<std::pair<std::uint16_t, std::uint64_t>, FlowRecord> records = {};
    bool may_have_duplicates = false;
  };

  void open_tuple();
  void submit_packet(Tuple& tuple, PacketKind kind);
  void start_process(Exporter& exporter, PartitionRange share);
  void restart_when_exited(Exporter& exporter, PartitionRange share, const Process& process);
  void store_record(Exporter& exporter, const FlowRecord& record);
  void check_tuple(const Exporter& exporter, const Tuple& tuple) const;
  bool has_buffered_records() const;

  Simulation& simulation_;
  Environment& environment_ = simulation_.environment;
  Random& random_ = environment_.random;
  Faults faults_;
  std::deque<Tuple> tuples_;
  std::deque<Exporter> exporters_;
  std::deque<ExporterProcess> processes_;
  /// The partitions that have had an incomplete owner.
  std::set<PartitionId> recovered_partitions_;
  bool is_stopped_ = false;
};

}  // namespace flowring::simulation
