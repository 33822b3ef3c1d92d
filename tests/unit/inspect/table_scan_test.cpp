#include "unit/inspect/reader_fixture.h"

namespace flowring::simulation {
namespace {

ReaderProcess<TableScan>& start_scan(ReaderFixture& fixture) {
  return fixture.start_reader<TableScan>(
      ScanRequest{.range = {0, fixture.cluster.config.partition_count * kPositionsPerPartition}});
}

FlowIndexes finish_scan(ReaderFixture& fixture, const TableScan& scan) {
  EXPECT_TRUE(fixture.environment.run_until([&] { return scan.is_finished(); }, 60s));
  FlowIndexes indexes;
  for (const RecordSummary& record : scan.get_records()) {
    indexes.insert(record.zone);
  }
  return indexes;
}

FlowIndexes list_flows(ReaderFixture& fixture) {
  return finish_scan(fixture, start_scan(fixture).reader);
}

TEST(TableScan, lists_a_record_that_a_waiting_packet_keeps) {
  ReaderFixture fixture;
  Clients& clients = fixture.simulation.clients;
  Flow& flow = clients.add_flow({FlowType::kUdp});
  clients.submit_packet(flow, {}, 0);
  fixture.simulation.wait_for_results();
  fixture.environment.run_for(fixture.cluster.config.settings.timeouts.udp_unreplied_ms * 1ms -
                              200ms);
  const auto cut = fixture.cluster.network.add_cut(
      [](const Process& sender, const Process& receiver, Channel channel) {
        return sender.address.port >= kFirstInterfaceCardId && sender.name != "reader" &&
               receiver.address.port < kFirstInterfaceCardId && channel == Channel::kData;
      });
  clients.submit_packet(flow, {PacketKind::kData, true}, 0);
  fixture.environment.run_for(400ms);
  const FlowIndexes listed_flows = list_flows(fixture);
  fixture.cluster.network.remove_cut(cut);
  fixture.simulation.wait_for_results();
  ASSERT_EQ(flow.operations.back().verdict, kAcceptEstablished);
  EXPECT_EQ(listed_flows.size(), 1);
}

// A load adds the grace period to the listed time.
TEST(TableScan, listed_time_excludes_the_grace_period) {
  ReaderFixture fixture;
  fixture.open_flows(1);
  const auto list_remaining_s = [&] {
    const TableScan& scan = start_scan(fixture).reader;
    return finish_scan(fixture, scan).size() == 1
               ? static_cast<int>(scan.get_records()[0].timeout_s)
               : -1;
  };
  const Settings& settings = fixture.cluster.config.settings;
  const std::chrono::milliseconds timeout(settings.timeouts.udp_unreplied_ms);
  fixture.environment.run_for(100ms);
  EXPECT_EQ(list_remaining_s(), timeout / 1s - 1);
  fixture.environment.run_for(timeout + settings.max_hold / 3);
  EXPECT_EQ(list_remaining_s(), 0);
  fixture.environment.run_for(settings.max_hold);
  EXPECT_EQ(list_remaining_s(), -1);
}

TEST(TableScan, lists_each_flow_once_across_faults_and_table_growth) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    ReaderFixture fixture({.partition_count = 8, .settings = {}, .network = {.max_latency = 3ms}},
                          seed);
    const FlowIndexes expected = fixture.open_flows(12'000);
    auto& process = start_scan(fixture);
    // The reader runs in short slices, so that the scan spans the fault and its requests time out.
    const auto pause_reader = [&](Duration duration) {
      process.pause_process();
      fixture.environment.run_for(fixture.environment.random.draw_duration(0ms, duration));
      process.resume_process();
    };
    fixture.environment.run_until([&] { return !process.reader.get_records().empty(); }, 1s);
    ASSERT_FALSE(process.reader.is_finished());
    process.pause_process();
    const FlowIndexes later_flows = fixture.open_flows(6000);
    process.resume_process();
    inject_random_fault(fixture);
    for (int slice = 0; slice < 4; ++slice) {
      pause_reader(seed * 2ms);
      fixture.environment.run_for(200us);
    }

    FlowIndexes listed = finish_scan(fixture, process.reader);
    for (const std::uint16_t index : later_flows) {
      ASSERT_LE(listed.erase(index), 1);
    }
    ASSERT_EQ(listed, expected);
  }
}

TEST(TableScan, ignores_late_replies_to_repeated_requests) {
  ReaderFixture fixture;
  const FlowIndexes expected = fixture.open_flows(20'000);
  auto& process = start_scan(fixture);
  fixture.cluster.network.add_cut([&](const Process&, const Process& receiver, Channel channel) {
    return &receiver == &process && channel == Channel::kData;
  });
  fixture.environment.run_for(2s);
  fixture.cluster.network.remove_all_cuts();
  EXPECT_EQ(finish_scan(fixture, process.reader), expected);
}

TEST(TableScan, isolated_former_owner_does_not_answer) {
  ReaderFixture fixture;
  FlowIndexes expected = fixture.open_flows(200);
  isolate_from_members(fixture.cluster, 1);
  expected.merge(fixture.open_flows(200));
  EXPECT_EQ(list_flows(fixture), expected);
}

TEST(TableScan, incomplete_owner_answers_only_after_recovery) {
  ReaderFixture fixture;
  const FlowIndexes expected = fixture.open_flows(500);
  MemberProcess& paused_card = leave_incomplete_owner(fixture);
  const TableScan& scan = start_scan(fixture).reader;
  fixture.environment.run_for(5s);
  EXPECT_FALSE(scan.is_finished());
  paused_card.resume_process();
  EXPECT_EQ(finish_scan(fixture, scan), expected);
}

TEST(TableScan, stale_interface_card_does_not_hide_an_added_card) {
  for (const CardId stale_id : {kFirstInterfaceCardId, kFirstInterfaceCardId + 1}) {
    ReaderFixture fixture;
    const FlowIndexes expected = fixture.open_flows(200);
    isolate_from_members(fixture.cluster, stale_id);
    fixture.cluster.add_member(MemberRole::kServiceCard);
    fixture.cluster.run_command(WaitUntilBalancedCommand{{5}});
    EXPECT_EQ(list_flows(fixture), expected);
  }
}

TEST(TableScan, refreshes_no_timer_and_omits_expired_records) {
  ReaderFixture fixture;
  const FlowIndexes flows = fixture.open_flows(500);
  fixture.environment.run_for(Timeouts{}.udp_unreplied_ms * 1ms + Settings{}.max_hold - 500ms);
  EXPECT_EQ(list_flows(fixture), flows);
  fixture.environment.run_for(1s);
  EXPECT_THAT(list_flows(fixture), testing::IsEmpty());
}

TEST(TableScan, omits_records_that_the_sweep_has_yet_to_delete) {
  ReaderFixture fixture;
  const FlowIndexes permitted_flows = fixture.open_flows(500);
  fixture.open_flows(500, 80);
  fixture.cluster.run_command(LoadPolicyCommand{make_policy_text(80)});
  EXPECT_EQ(list_flows(fixture), permitted_flows);
  fixture.environment.run_for(10s);
  fixture.cluster.run_command(SetSettingsCommand{{{"udp_unreplied_timeout_ms", "5000"}}});
  EXPECT_THAT(list_flows(fixture), testing::IsEmpty());
}

TEST(TableScan, reads_a_paged_card_list_without_a_controller) {
  ReaderFixture fixture({.partition_count = 256, .service_card_count = 64, .settings = {}});
  const FlowIndexes expected = fixture.open_flows(2000);
  fixture.cluster.get_member(kFirstControllerId).crash_process(true);
  fixture.cluster.get_member(kFirstInterfaceCardId).pause_process();
  EXPECT_EQ(list_flows(fixture), expected);
}

TEST(TableScan, unreadable_partition_is_an_error) {
  ReaderFixture fixture;
  fixture.cluster.get_member(kFirstControllerId).pause_process();
  fixture.cluster.get_member(1).pause_process();
  EXPECT_THAT([&] { list_flows(fixture); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("incomplete")));
}

}  // namespace
}  // namespace flowring::simulation
