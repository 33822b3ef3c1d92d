#include <gmock/gmock.h>

#include "service/replication/peer_messages.h"
#include "simulation/runtime/exporter_process.h"
#include "simulation/scenarios/many_flows.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class FlowLogTest : public Scenario {
 protected:
  /// Registers the name in the controller's place.
  explicit FlowLogTest(const ClusterConfig& config = make_config()) : Scenario(config) {
    commit_entry([&](EntryBuilder& builder) {
      exporter_id_ = builder.get_version();
      builder.set_flow_exporters({{"default", exporter_id_}});
    });
  }

  ExporterProcess& start_exporter() {
    return exporters_.emplace_back(
        cluster_, 6000 + exporters_.size(), exporter_id_,
        PartitionRange{0, cluster_.config.partition_count}, 1ms,
        [this](const FlowRecord& record) { serial_numbers_.push_back(record.serial_number); });
  }

  void end_connection() {
    open_connection();
    EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  }

  /// Returns the number of records once the exporters have had time to read them.
  std::size_t count_exported_records() {
    environment_.run_for(250ms);
    return serial_numbers_.size();
  }

  static FlowLogStatistics get_statistics(const ServiceProcess& card) {
    return card.get_card().get_statistics().flow_logs.at(0);
  }

  ExporterId exporter_id_ = 0;
  std::deque<ExporterProcess> exporters_;
  std::vector<std::uint64_t> serial_numbers_;
};

TEST_F(FlowLogTest, record_outlasts_both_of_its_first_cards) {
  end_connection();
  crash_and_repair(a_, c_);
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(c_); }, 1s));
  commit_step(StepKind::kMarkComplete, c_);
  crash_and_repair(b_, d_);
  start_exporter();
  EXPECT_EQ(count_exported_records(), 1);
}

TEST_F(FlowLogTest, end_that_the_replica_lacks_is_exported_only_by_the_successor) {
  start_exporter();
  open_connection();
  cut_data(a_, b_);
  const std::uint32_t deletion = submit_packet(kDelete);
  environment_.run_for(150ms);
  EXPECT_EQ(get_statistics(a_).buffered_record_count, 1);
  EXPECT_EQ(serial_numbers_.size(), 0);
  crash_and_repair(a_, c_);
  EXPECT_EQ(wait_for_verdict(deletion), kAcceptEstablished);
  EXPECT_EQ(count_exported_records(), 1);
}

TEST_F(FlowLogTest, merge_brings_the_records_of_a_retired_copy) {
  end_connection();
  cut_data(b_, c_);
  commit_repair(a_, c_);
  crash_and_repair(b_, d_);
  start_exporter();
  EXPECT_EQ(count_exported_records(), 1);
}

TEST_F(FlowLogTest, record_precedes_a_resent_deletion_to_the_new_replica) {
  open_connection();
  cut_data(a_, b_);
  const std::uint32_t deletion = submit_packet(kDelete);
  cut_data(c_, a_);  // The request for the backfill does not arrive.
  commit_repair(b_, c_);
  EXPECT_TRUE(stays_pending(deletion));
  crash_and_repair(a_, d_);
  start_exporter();
  EXPECT_EQ(count_exported_records(), 1);
}

/// The parameter says whether a SYN follows the deletion, so that B has a record instead of no
/// entry.
class LaggingThirdCopyTest : public FlowLogTest, public testing::WithParamInterface<bool> {};

TEST_P(LaggingThirdCopyTest, record_precedes_an_entry_that_overrides_the_merged_copy) {
  open_connection();
  add_complete_replica(c_);
  cut_data(a_, c_);
  const std::uint32_t deletion = submit_packet(kDelete);
  if (GetParam()) {
    submit_packet(kSyn);
  }
  cut_data(d_, b_);  // The request for the backfill does not arrive.
  commit_repair(a_, d_);
  ASSERT_EQ(get_assignment().owner.holder, b_.node_id);
  EXPECT_TRUE(stays_pending(deletion));
  cut_data(a_, d_);  // D merges only the copy of C, which still has the connection.
  crash_and_repair(b_, e_);
  start_exporter();
  EXPECT_EQ(count_exported_records(), 1);
  EXPECT_TRUE(has_complete_copy(d_));
}

INSTANTIATE_TEST_SUITE_P(Reuse, LaggingThirdCopyTest, testing::Bool());

class LongFlowLogTest : public FlowLogTest {
 protected:
  static constexpr std::size_t kRecordCount = 1000;

  /// Copying the log takes 42 ms of CPU time.
  LongFlowLogTest() : FlowLogTest(make_slow_config()) {
    for (std::size_t count = 0; count < kRecordCount; ++count) {
      end_unrecorded_connection();
    }
    // A backfill also brings the write results of the last `max_hold`.
    environment_.run_for(2 * cluster_.config.settings.max_hold);
  }

  static ClusterConfig make_slow_config() {
    ClusterConfig config = make_config();
    config.cpu_costs.table_entry = 25us;
    return config;
  }

  void end_unrecorded_connection() {
    for (const Packet& packet : {kSyn, kDelete}) {
      const auto descriptor = std::get<Ipv4Descriptor>(Clients::make_descriptor(flow_, packet));
      simulation_.clients.submit_unrecorded_packet(
          Ipv4PacketSteps(descriptor), kFirstIngress,
          [](Verdict verdict) { EXPECT_EQ(get_action(verdict), Action::kAccept); });
    }
    simulation_.wait_for_results();
  }
};

TEST_F(LongFlowLogTest, backfill_decides_packets_between_the_parts_of_a_log) {
  commit_step(StepKind::kAddReplica, c_);
  while (!has_complete_copy(c_)) {
    const Operation& lookup = flow_.operations[submit_packet(kLookup)];
    simulation_.wait_for_results();
    ASSERT_LE(lookup.end_time - lookup.start_time, 10ms);
    ASSERT_LE(environment_.get_time() - flow_.operations[0].start_time, 5s);
  }
  commit_step(StepKind::kMarkComplete, c_);
  commit_step(StepKind::kTransfer, c_);
  start_exporter();
  EXPECT_EQ(count_exported_records(), kRecordCount);
}

TEST_F(LongFlowLogTest, backfill_has_the_records_that_are_added_between_its_parts) {
  crash_and_repair(b_, c_);
  ASSERT_FALSE(has_complete_copy(c_));
  end_unrecorded_connection();
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(c_); }, 5s));
  crash_and_repair(a_, d_);
  start_exporter();
  environment_.run_for(1s);
  EXPECT_EQ(count_exported_records(), kRecordCount + 1);
}

TEST_F(LongFlowLogTest, merge_brings_every_part_once) {
  cut_data(b_, c_);
  commit_repair(a_, c_);
  crash_and_repair(b_, d_);
  start_exporter();
  environment_.run_for(1s);
  EXPECT_EQ(count_exported_records(), kRecordCount);
}

TEST_F(FlowLogTest, lost_records_are_counted_exactly_across_a_failover) {
  commit_entry([&](EntryBuilder& builder) {
    builder.set_settings(
        apply_setting_values(cluster_.config.settings, {{"flow_log_buffer_kib", "1"}}));
  });
  for (int count = 0; count < 20; ++count) {
    end_connection();
  }
  crash_and_repair(a_, c_);
  start_exporter();
  EXPECT_EQ(count_exported_records(), 1024 / sizeof(FlowRecord));
  EXPECT_EQ(get_statistics(b_).lost_record_count, 20 - serial_numbers_.size());
}

TEST_F(FlowLogTest, second_process_waits_until_the_first_has_crashed) {
  ExporterProcess& first = start_exporter();
  environment_.run_for(50ms);
  const ExporterProcess& second = start_exporter();
  end_connection();
  EXPECT_EQ(count_exported_records(), 1);
  EXPECT_TRUE(second.is_standby());
  EXPECT_FALSE(first.is_standby());
  first.crash_process(false);
  end_connection();
  environment_.run_for(4s);
  EXPECT_EQ(count_exported_records(), 2);
}

/// A crash can come between any two messages.
TEST_F(FlowLogTest, end_record_and_its_write_share_a_message) {
  std::size_t full_message_count = 0;
  const auto previous_observer = network_.observe_message;
  network_.observe_message = [&](const Process& sender, const Process& receiver, ByteSpan message) {
    previous_observer(sender, receiver, message);
    constexpr std::size_t kItemSize = sizeof(FlowLogItem) + sizeof(FlowRecord);
    if (ByteReader(message).read_value<MessageHeader>()->type == MessageType::kStreamData &&
        message.size() > kMaxMessageSize * 7 / 8) {
      ++full_message_count;
      EXPECT_NE(ByteReader(message.last(kItemSize)).read_value<ItemHeader>()->type,
                ItemType::kFlowLog);
    }
  };
  std::vector<Flow*> flows(1500);
  std::ranges::generate(flows, [&] { return &add_flow_to_partition(); });
  for (const Packet& packet : {kSyn, kDelete}) {
    for (Flow* flow : flows) {
      // Other writes vary the offset at which a message is full.
      const bool is_reply = packet.kind == kDelete.kind && environment_.random.draw_boolean(0.2);
      simulation_.clients.submit_packet(*flow, is_reply ? kSynAck : packet, kFirstIngress);
    }
    simulation_.wait_for_results();
  }
  network_.observe_message = previous_observer;
  EXPECT_GT(full_message_count, 3);
}

TEST(FlowLogStandbyTest, slow_output_keeps_its_partitions) {
  Environment environment(1);
  ClusterConfig config{.partition_count = 1024, .service_card_count = 3};
  config.settings.flow_log_interim = {};
  Simulation simulation(environment, config);
  const ExporterId id = simulation.cluster.run_command(SetExporterCommand{"a"}).exporter_id;
  // Every cursor of the first process then finds records, and waits for their write.
  add_flows(simulation, 2000);
  send_to_all_flows(simulation, kSyn);
  environment.run_for(3s);
  std::array<std::size_t, 2> record_counts{};
  const ExporterProcess slow(simulation.cluster, 6000, id, {0, 1024}, 25s,
                             [&](const FlowRecord& /*record*/) { ++record_counts[0]; });
  environment.run_for(50ms);
  const ExporterProcess standby(simulation.cluster, 6001, id, {0, 1024}, 1ms,
                                [&](const FlowRecord& /*record*/) { ++record_counts[1]; });
  EXPECT_TRUE(environment.run_until([&] { return record_counts[0] == 2000; }, 100s));
  EXPECT_EQ(record_counts[1], 0);
}

TEST(InterimRecordTest, move_to_a_card_that_started_later_keeps_the_interval) {
  Environment environment(1);
  ClusterConfig config{.partition_count = 64};
  config.settings.timeouts.tcp_half_open_ms = 60'000;
  config.settings.flow_log_interim = 2s;
  Simulation simulation(environment, config);
  add_flows(simulation, 200);
  send_to_all_flows(simulation, kSyn);
  std::map<std::uint16_t, std::vector<TimePoint>> times_by_zone;
  const ExporterProcess exporter(
      simulation.cluster, 6000, simulation.cluster.run_command(SetExporterCommand{"a"}).exporter_id,
      {0, config.partition_count}, 1ms, [&](const FlowRecord& record) {
        times_by_zone[record.summary.zone].push_back(environment.get_time());
      });
  environment.run_for(3s);
  simulation.cluster.add_member(MemberRole::kServiceCard);
  environment.run_for(5s);

  ASSERT_EQ(times_by_zone.size(), 200);
  for (const auto& [zone, times] : times_by_zone) {
    ASSERT_GE(times.size(), 3) << zone;
    for (std::size_t index = 1; index < times.size(); ++index) {
      ASSERT_NEAR(to_seconds(times[index] - times[index - 1]), 2, 0.3) << zone;
    }
  }
}

}  // namespace
}  // namespace flowring::simulation
