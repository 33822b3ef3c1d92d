#include "simulation/random/flow_log_workload.h"

namespace flowring::simulation {
namespace {

constexpr std::uint16_t kFirstZone = Clients::kUnrecordedZone + 0x800;
constexpr std::size_t kMaxTupleCount = 400;
constexpr std::uint32_t kFirstExporterPort = 6000;

}  // namespace

FlowLogWorkload::FlowLogWorkload(Simulation& simulation, Faults faults)
    : simulation_(simulation), faults_(faults) {
  Cluster& cluster = simulation.cluster;
  cluster.run_command(SetSettingsCommand{
      {{"flow_log_interim_ms", random_.draw_element(std::array{"0", "150", "300000"})}}});
  for (std::uint32_t count = random_.draw_integer(1, 2); count != 0; --count) {
    const ExporterId id =
        cluster.run_command(SetExporterCommand{std::to_string(count)}).exporter_id;
    Exporter& exporter = exporters_.emplace_back(Exporter{id});
    const std::uint32_t length = cluster.config.partition_count / random_.draw_integer(1, 2);
    for (PartitionId begin = 0; begin < cluster.config.partition_count; begin += length) {
      start_process(exporter, {begin, begin + length});
    }
  }
  cluster.store.add_observer([this, &cluster](const StateChange& /*change*/) {
    for (const auto& [range, assignment] : cluster.get_state().get_assignments().get_runs()) {
      for (PartitionId id = range.begin; id < range.end && !assignment.owner.is_complete; ++id) {
        recovered_partitions_.insert(id);
      }
    }
  });
  open_tuple();
}

void FlowLogWorkload::open_tuple() {
  if (is_stopped_ || tuples_.size() == kMaxTupleCount) {
    return;
  }
  Flow flow{FlowType::kUdp, random_.draw_boolean(0.4)};
  flow.index = static_cast<std::uint16_t>(kFirstZone + tuples_.size());
  flow.partition = simulation_.clients.visit_request(flow, [&](const auto& request) {
    return get_partition(request.id.get_hash(), simulation_.cluster.config.partition_count);
  });
  submit_packet(tuples_.emplace_back(Tuple{flow}), PacketKind::kData);
  environment_.schedule_event(random_.draw_duration({}, 20ms), [this] { open_tuple(); });
}

void FlowLogWorkload::submit_packet(Tuple& tuple, PacketKind kind) {
  const auto handle_verdict = [this, &tuple, kind](Verdict verdict) {
    const Action action = get_action(verdict);
    const bool is_opening = kind == PacketKind::kData;
    environment_.write_trace("zone {}: is_opening={} {}", tuple.flow.index, is_opening,
                             format_verdict(verdict));
    tuple.has_unknown_effect |= is_opening && action == Action::kTimeout;
    tuple.connection_count += is_opening && action == Action::kAccept ? 1 : 0;
    if (action <= Action::kDrop && random_.draw_boolean(0.85)) {
      environment_.schedule_event(random_.draw_duration({}, 15ms), [this, &tuple, is_opening] {
        if (!is_stopped_) {
          submit_packet(tuple, is_opening ? PacketKind::kDeleteRecord : PacketKind::kData);
        }
      });
    }
  };
  const std::uint32_t ingress_id = random_.draw_integer(
      0, simulation_.cluster.config.client_count * Clients::kIngressesPerClient - 1);
  std::visit(
      [&]<typename Address>(const Descriptor<Address>& descriptor) {
        simulation_.clients.submit_unrecorded_packet(PacketSteps<Address>(descriptor), ingress_id,
                                                     handle_verdict);
      },
      Clients::make_descriptor(tuple.flow, {kind}));
}

void FlowLogWorkload::start_process(Exporter& exporter, PartitionRange share) {
  ExporterProcess& process = processes_.emplace_back(
      simulation_.cluster, kFirstExporterPort + processes_.size(), exporter.id, share,
      random_.draw_element(std::array{1ms, 20ms, 200ms}),
      [this, &exporter](const FlowRecord& record) { store_record(exporter, record); });
  environment_.schedule_event(random_.draw_duration({}, 1500ms), [this, &exporter, &process] {
    if (is_stopped_) {
      return;
    }
    if (faults_.has_faults && random_.draw_boolean(0.4)) {
      environment_.count_probe("exporter_crash");
      exporter.may_have_duplicates = true;
      process.crash_process(true);
    } else {
      environment_.count_probe("exporter_restart");
      // A failover can undo the last acknowledgements, which only the old process knew.
      exporter.may_have_duplicates |= faults_.has_faults;
      process.stop_process();
    }
  });
  restart_when_exited(exporter, share, process);
}

void FlowLogWorkload::restart_when_exited(Exporter& exporter, PartitionRange share,
                                          const Process& process) {
  environment_.schedule_event(random_.draw_duration({}, 400ms), [this, &exporter, share, &process] {
    if (process.is_alive()) {
      restart_when_exited(exporter, share, process);
    } else {
      start_process(exporter, share);
    }
  });
}

void FlowLogWorkload::store_record(Exporter& exporter, const FlowRecord& record) {
  const std::uint16_t zone = record.summary.zone;
  environment_.write_trace("exporter {}: zone {}: event={} position={:x} serial_number={:x}",
                           exporter.id, zone, static_cast<int>(record.event), record.position,
                           record.serial_number);
  const auto [entry, is_new] = exporter.records.try_emplace({zone, record.serial_number}, record);
  if (is_new) {
    environment_.count_probe("flow_log_interim", record.event == FlowEvent::kInterim ? 1 : 0);
    return;
  }
  environment_.count_probe("flow_log_duplicate");
  entry->second.position = record.position;
  if (!std::ranges::equal(entry->second.get_bytes(), record.get_bytes())) {
    throw Violation("two records of zone {} have serial_number={:x}", zone, record.serial_number);
  }
  if (!exporter.may_have_duplicates && recovered_partitions_.empty()) {
    throw Violation("needless duplicate of zone {} with serial_number={:x}", zone,
                    record.serial_number);
  }
}

bool FlowLogWorkload::has_buffered_records() const {
  return std::ranges::any_of(simulation_.cluster.get_service_processes(), [](const auto* card) {
    return card->is_alive() && std::ranges::any_of(card->get_card().get_statistics().flow_logs,
                                                   &FlowLogStatistics::buffer_used_bytes);
  });
}

void FlowLogWorkload::check_records() {
  for (int poll_count = 0; has_buffered_records(); ++poll_count) {
    if (poll_count == 100) {
      throw Violation("a card still has records of the flow log after 10 s");
    }
    environment_.run_for(100ms);
  }
  for (const Exporter& exporter : exporters_) {
    for (const Tuple& tuple : tuples_) {
      check_tuple(exporter, tuple);
    }
  }
}

void FlowLogWorkload::check_tuple(const Exporter& exporter, const Tuple& tuple) const {
  const Flow& flow = tuple.flow;
  const auto end_count = static_cast<std::size_t>(
      std::count_if(exporter.records.lower_bound({flow.index, 0}),
                    exporter.records.upper_bound({flow.index, UINT64_MAX}),
                    [](const auto& entry) { return entry.second.event == FlowEvent::kEnd; }));
  const PartitionTimeline& timeline = simulation_.monitor.get_partition_timeline(flow.partition);
  if (timeline.losses.has_overlap({}, environment_.get_time()) ||
      timeline.restorations.has_overlap({}, environment_.get_time())) {
    return;  // Both copies have died.
  }
  const bool is_exact =
      !tuple.has_unknown_effect &&
      !(faults_.has_concurrent_faults && recovered_partitions_.contains(flow.partition));
  environment_.count_probe("flow_log_exact_tuple", is_exact ? 1 : 0);
  if (end_count < tuple.connection_count || (is_exact && end_count > tuple.connection_count)) {
    throw Violation("exporter {} has {} end records for {} connections of zone {} in partition {}",
                    exporter.id, end_count, tuple.connection_count, flow.index, flow.partition);
  }
}

}  // namespace flowring::simulation
