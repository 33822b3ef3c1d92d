#include "inspect/address_scan.h"
#include "packet/ip_protocol.h"
#include "service/partition/partition_store.h"
#include "simulation/scenarios/scenario.h"
#include "unit/inspect/reader_fixture.h"

namespace flowring::simulation {
namespace {

using ScanProcess = ReaderProcess<AddressScan>;

/// An end of every IPv4 flow of the simulator.
constexpr AddressPrefix kIpv4Address{4, {10, 10, 10, 10}, 32};

ScanProcess& start_scan(ReaderFixture& fixture,
                        const std::vector<AddressPrefix>& prefixes = {kIpv4Address},
                        bool is_deleting = true) {
  ScanProcess& process = fixture.start_reader<AddressScan>(fixture.cluster.config.partition_count);
  process.reader.start_scan(prefixes, {}, is_deleting ? AddressScanRequest::kDeletionFlag : 0);
  return process;
}

/// Returns the zones of the records.
FlowIndexes finish_scan(ReaderFixture& fixture, const ScanProcess& process,
                        Duration timeout = 20s) {
  EXPECT_TRUE(fixture.environment.run_until([&] { return process.reader.is_finished(); }, timeout));
  FlowIndexes indexes;
  for (const RecordSummary& record : process.reader.get_records()) {
    indexes.insert(record.zone);
  }
  return indexes;
}

FlowIndexes list_ipv4_flows(ReaderFixture& fixture) {
  FlowIndexes indexes;
  for (const Flow& flow : fixture.simulation.clients.get_flows()) {
    if (!flow.is_ipv6) {
      indexes.insert(flow.index);
    }
  }
  return indexes;
}

/// Returns those of the flows for which `packet` has found a record.
FlowIndexes send_to_flows(ReaderFixture& fixture, const FlowIndexes& indexes,
                          const Packet& packet) {
  Clients& clients = fixture.simulation.clients;
  for (const std::uint16_t index : indexes) {
    clients.submit_packet(clients.get_flows()[index], packet, 0);
  }
  fixture.simulation.wait_for_results();
  FlowIndexes found_indexes;
  for (const std::uint16_t index : indexes) {
    const Operation& operation = clients.get_flows()[index].operations.back();
    EXPECT_TRUE(operation.is_decided());
    if (operation.verdict == kAcceptEstablished) {
      found_indexes.insert(index);
    }
  }
  return found_indexes;
}

std::uint64_t count_scanned_partitions(const ReaderFixture& fixture) {
  return fixture.cluster.get_service_processes()[0]->get_card().get_statistics().counters.at(
      "address_scan_partition_count");
}

TEST(AddressPurge, confirmed_purge_survives_faults_and_spares_later_connections) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    ReaderFixture fixture({.partition_count = 32, .settings = {}, .network = {.max_latency = 2ms}},
                          seed);
    FlowIndexes all_flows = fixture.open_flows(1500);
    const FlowIndexes purged_flows = list_ipv4_flows(fixture);
    const ScanProcess& process = start_scan(fixture);
    // The fault comes before, during or after the pass.
    fixture.environment.run_for(fixture.environment.random.draw_duration(0ms, 12ms));
    inject_random_fault(fixture);
    const FlowIndexes listed_flows = finish_scan(fixture, process);
    ASSERT_EQ(listed_flows, purged_flows);
    send_to_flows(fixture, listed_flows, kDelete);

    const FlowIndexes reopened_flows(purged_flows.begin(), std::next(purged_flows.begin(), 100));
    ASSERT_THAT(send_to_flows(fixture, reopened_flows, kData), testing::IsEmpty());
    for (MemberProcess* card : fixture.cluster.list_live_members(MemberRole::kServiceCard)) {
      if (!card->is_running()) {
        card->resume_process();
      }
    }
    fixture.environment.run_for(2s);
    fixture.cluster.list_live_members(MemberRole::kServiceCard).back()->crash_process(true);
    FlowIndexes expected = all_flows;
    std::erase_if(expected, [&](auto index) {
      return purged_flows.contains(index) && !reopened_flows.contains(index);
    });
    ASSERT_EQ(send_to_flows(fixture, all_flows, kLookup), expected);
  }
}

TEST(AddressPurge, concurrent_readers_share_passes_and_get_only_their_prefixes) {
  ReaderFixture fixture;
  Random& random = fixture.environment.random;
  std::vector<RecordSummary> records(4000);
  std::size_t opened_count = 0;
  for (RecordSummary& record : records) {
    record.zone = Clients::kUnrecordedZone + (&record - records.data());
    const auto open_flow = [&]<typename Address>(Descriptor<Address> descriptor) {
      record.ip_version = kIsIpv6<Address> ? 6 : 4;
      // Few values of each byte, so that addresses have common prefixes of every length.
      for (std::size_t index = 0; index < sizeof(Address); ++index) {
        const auto draw_byte = [&] { return random.draw_boolean(0.7) ? 1 : random.draw_bits(); };
        record.source_address[index] = descriptor.source_address[index] = draw_byte();
        record.destination_address[index] = descriptor.destination_address[index] = draw_byte();
      }
      descriptor.source_port = descriptor.destination_port = 443;
      descriptor.zone = record.zone;
      descriptor.protocol = ip_protocol::kUdp;
      descriptor.kind = PacketKind::kData;
      fixture.simulation.clients.submit_unrecorded_packet(
          ParsedPacket{PacketSteps<Address>(descriptor)}, 0,
          [&](Verdict verdict) { opened_count += verdict == kAcceptNew ? 1 : 0; });
    };
    record.zone % 2 == 0 ? open_flow(Ipv4Descriptor{}) : open_flow(Ipv6Descriptor{});
  }
  ASSERT_TRUE(fixture.environment.run_until([&] { return opened_count == records.size(); }, 5s));

  std::vector<std::pair<const ScanProcess*, FlowIndexes>> scans;
  for (std::size_t prefix_count = 1; prefix_count <= 2000; prefix_count += 1 + prefix_count / 4) {
    std::vector<AddressPrefix> prefixes(prefix_count);
    for (AddressPrefix& prefix : prefixes) {
      prefix = random.draw_element(get_addresses(records[random.draw_integer(0, 3999)]));
      prefix.length = random.draw_integer(prefix_count < 10 ? 0 : prefix.length / 2, prefix.length);
      prefix.address = mask_address(prefix.address, prefix.length);
    }
    FlowIndexes expected;
    for (const RecordSummary& record : records) {
      const auto [source, destination] = get_addresses(record);
      if (std::ranges::any_of(prefixes, [&, source = source,
                                         destination = destination](const AddressPrefix& prefix) {
            return prefix.contains_prefix(source) || prefix.contains_prefix(destination);
          })) {
        expected.insert(record.zone);
      }
    }
    scans.emplace_back(&start_scan(fixture, prefixes, false), expected);
  }
  // Card 1 then finds all requests waiting.
  fixture.cluster.get_member(1).pause_process();
  fixture.environment.run_for(2ms);
  fixture.cluster.get_member(1).resume_process();
  for (const auto& [process, expected] : scans) {
    EXPECT_EQ(finish_scan(fixture, *process), expected);
  }
  EXPECT_GT(scans.size(), 25);
  EXPECT_LE(count_scanned_partitions(fixture), 2 * fixture.cluster.get_service_processes()[0]
                                                       ->get_card()
                                                       .get_store()
                                                       .get_owned_partition_count());
}

// 1. Another client deletes the record, and the replica has yet to receive that.
// 2. A purge finds no record, and is confirmed.
// 3. The owner fails, and the replica answers with the record.
TEST(AddressPurge, waits_until_the_replica_has_an_earlier_deletion) {
  ReaderFixture fixture;
  fixture.open_flows(2);
  fixture.cluster.get_member(kFirstControllerId).pause_process();
  fixture.cut_replication();
  Clients& clients = fixture.simulation.clients;
  clients.submit_packet(clients.get_flows()[1], kDelete, 0);
  fixture.environment.run_for(1ms);
  const ScanProcess& process = start_scan(fixture);
  fixture.environment.run_for(200ms);
  EXPECT_FALSE(process.reader.is_finished());
  fixture.cluster.network.remove_all_cuts();
  EXPECT_THAT(finish_scan(fixture, process), testing::IsEmpty());
}

// A failover restarts the timer of such a record.
TEST(AddressPurge, includes_expired_records_that_the_replica_would_keep) {
  ReaderFixture fixture;
  fixture.open_flows(100);
  const FlowIndexes flows = list_ipv4_flows(fixture);
  send_to_flows(fixture, flows, {PacketKind::kData, true});
  fixture.cluster.get_member(kFirstControllerId).pause_process();
  fixture.cut_replication();
  fixture.environment.run_for(Timeouts{}.udp_replied_ms * 1ms + 2 * Settings{}.max_hold);
  EXPECT_THAT(finish_scan(fixture, start_scan(fixture, {kIpv4Address}, false)), testing::IsEmpty());
  const ScanProcess& process = start_scan(fixture);
  EXPECT_EQ(finish_scan(fixture, process), flows);
  EXPECT_TRUE(std::ranges::all_of(process.reader.get_records(), has_ended));
}

TEST(AddressPurge, isolated_former_owner_does_not_answer) {
  ReaderFixture fixture;
  fixture.open_flows(200);
  isolate_from_members(fixture.cluster, 1);
  fixture.open_flows(200);
  EXPECT_EQ(finish_scan(fixture, start_scan(fixture)), list_ipv4_flows(fixture));
}

TEST(AddressPurge, incomplete_owner_answers_only_after_recovery) {
  ReaderFixture fixture;
  fixture.open_flows(500);
  MemberProcess& paused_card = leave_incomplete_owner(fixture);
  const ScanProcess& process = start_scan(fixture);
  fixture.environment.run_for(5s);
  EXPECT_FALSE(process.reader.is_finished());
  paused_card.resume_process();
  EXPECT_EQ(finish_scan(fixture, process), list_ipv4_flows(fixture));
}

TEST(AddressPurge, blocked_reader_delays_no_other_and_continues_after_losing_its_links) {
  ReaderFixture fixture({.settings = {}, .network = {.data_window_bytes = 20'000}});
  fixture.open_flows(20'000);
  const FlowIndexes expected = list_ipv4_flows(fixture);
  for (const Duration pause : {Duration(1s), kReaderTimeout + 1s}) {
    ScanProcess& blocked = start_scan(fixture);
    while (blocked.reader.get_records().empty()) {
      fixture.environment.run_for(20us);
    }
    blocked.pause_process();
    ASSERT_FALSE(blocked.reader.is_finished());
    EXPECT_EQ(finish_scan(fixture, start_scan(fixture), 500ms), expected);
    fixture.environment.run_for(pause);
    blocked.resume_process();
    EXPECT_EQ(finish_scan(fixture, blocked), expected);
  }
}

TEST(AddressPurge, unreadable_partition_is_an_error) {
  ReaderFixture fixture;
  fixture.cluster.get_member(kFirstControllerId).pause_process();
  fixture.cluster.get_member(1).pause_process();
  EXPECT_THAT([&] { finish_scan(fixture, start_scan(fixture), 60s); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("incomplete")));
}

}  // namespace
}  // namespace flowring::simulation
