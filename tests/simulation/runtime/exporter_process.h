#pragma once

#include "export/flow_log_reader.h"
#include "simulation/runtime/cluster.h"

namespace flowring::simulation {

/// Runs a FlowLogReader as `flowring export` does, with an output in memory.
class ExporterProcess final : public Process {
 public:
  using Output = std::function<void(const FlowRecord&)>;

  /// A batch reaches `output` at once, and is acknowledged up to `max_write_duration` later.
  ExporterProcess(Cluster& cluster, std::uint32_t port, ExporterId id, PartitionRange share,
                  Duration max_write_duration, Output output)
      : Process(cluster.network, "exporter", cluster.make_address(port)),
        reader_({id, cluster.config.partition_count, share,
                 cluster.environment.get_time().time_since_epoch().count()},
                {}, *this),
        max_write_duration_(max_write_duration),
        output_(std::move(output)) {
    reader_.set_address_loader([&cluster] {
      std::vector<NodeAddress> addresses;
      for (const MemberProcess* card : cluster.list_live_members(MemberRole::kInterfaceCard)) {
        addresses.push_back(card->address);
      }
      return addresses;
    });
  }

  const FlowLogReader& get_reader() const { return reader_; }
  bool is_standby() const { return reader_.is_standby(read_clock()); }
  /// The process exits once the cards have confirmed its records.
  void stop_process() {
    post_action([this](TimePoint /*now*/) { reader_.stop_reading(); });
  }

 private:
  StateMachine& get_state_machine() override { return reader_; }

  void finish_cycle() override {
    if (const std::optional batch = reader_.take_batch(read_clock())) {
      visit_flow_records(*batch, output_);
      environment_.schedule_event(
          environment_.random.draw_duration({}, max_write_duration_),
          [this] { post_action([this](TimePoint now) { reader_.acknowledge_batch(now); }); });
    } else if (reader_.is_finished()) {
      crash_process(true);
    }
  }

  FlowLogReader reader_;
  Duration max_write_duration_;
  Output output_;
};

}  // namespace flowring::simulation
