// Record limits that an operator or the hosts' memory changes. See journal/decisions/capacity.md.

#include "cluster/capacity.h"

#include <gmock/gmock.h>

#include "service/partition/partition_store.h"
#include "simulation/scenarios/many_flows.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kRecordLimit = 300;
constexpr std::size_t kFlowCount = 1500;

/// Two service cards on each of three hosts, which cannot hold all flows.
class CapacityTest : public testing::Test {
 protected:
  Cluster& start_cluster(std::uint64_t host_memory_bytes) {
    ClusterConfig config{.partition_count = 256,
                         .service_card_count = 6,
                         .record_limits = {kRecordLimit},
                         .host_memory_bytes = host_memory_bytes};
    config.settings.unconfirmed_quota_percent = 100;
    config.settings.timeouts.tcp_established_ms = 20'000;
    simulation_.emplace(environment_, config).expectations = {.allows_full_table = true};
    add_flows(*simulation_, kFlowCount);
    return simulation_->cluster;
  }

  /// Returns the number of open connections. They open in turn, because a card also takes the
  /// creations that are in flight when it becomes full, and a burst would exceed these small
  /// limits.
  std::size_t open_connections() {
    for (Flow& flow : simulation_->clients.get_flows()) {
      for (const Packet& packet : {kSyn, kSynAck, kData}) {
        simulation_->clients.submit_packet(flow, packet, 0);
        simulation_->wait_for_results();
      }
    }
    environment_.run_for(300ms);
    return count_open_connections();
  }

  std::size_t count_open_connections() {
    return send_to_all_flows(*simulation_, kData)[kAcceptEstablished];
  }

  std::uint64_t get_max_record_count() const {
    std::uint64_t max_count = 0;
    for (const ServiceProcess* card : simulation_->cluster.get_service_processes()) {
      if (card->is_alive()) {
        max_count =
            std::max(max_count, card->get_card().get_store().get_table_context().get_entry_count());
      }
    }
    return max_count;
  }

  CapacityStatus get_capacity() {
    return simulation_->cluster.run_command(GetStatusCommand{}).status.capacity;
  }

  std::string find_refusal(const SetCapacityCommand& command) {
    std::optional<std::string> message;
    simulation_->cluster.submit_command(
        command, [&](const AdminResult& result) { message = result.error_message; });
    environment_.run_until([&] { return message.has_value(); }, 5s);
    return message.value_or("no result");
  }

  Environment environment_{1};
  std::optional<Simulation> simulation_;
};

TEST_F(CapacityTest, repair_of_a_host_stays_within_the_memory_of_the_others) {
  Cluster& cluster = start_cluster(/*host_memory_bytes=*/1);
  const std::size_t open_count = open_connections();
  const CapacityStatus capacity = get_capacity();
  EXPECT_LT(capacity.capacity, capacity.configured_capacity);
  EXPECT_GE(open_count, capacity.capacity);
  EXPECT_NE(capacity.limiting_host.host, "");
  EXPECT_LT(get_max_record_count(), kRecordLimit * 2 / 3);

  const std::string leader_host = cluster.get_member(kFirstControllerId).address.host;
  const CardId failed_id = cluster.get_member(1).address.host != leader_host ? 1 : 2;
  for (const CardId card_id : {failed_id, failed_id + 3}) {
    ASSERT_EQ(cluster.get_member(card_id).address.host, cluster.get_member(failed_id).address.host);
    cluster.get_member(card_id).crash_process(false);
  }
  EXPECT_EQ(count_open_connections(), open_count);
  environment_.run_for(2s);
  EXPECT_EQ(cluster.run_command(GetStatusCommand{}).status.degraded_partition_count, 0);
  EXPECT_LE(get_max_record_count(), kRecordLimit);
  EXPECT_EQ(get_capacity().capacity, capacity.configured_capacity);  // The reserve is in use.

  for (const CardId card_id : {failed_id, failed_id + 3}) {
    cluster.start_member(card_id);
  }
  cluster.run_command(WaitUntilBalancedCommand{{failed_id, failed_id + 3}});
  environment_.run_for(1s);
  EXPECT_EQ(get_capacity().capacity, capacity.capacity);
  simulation_->finish_run();
}

TEST_F(CapacityTest, higher_capacity_admits_more_and_outlasts_restarts) {
  Cluster& cluster = start_cluster(/*host_memory_bytes=*/10'000'000'000);
  EXPECT_LT(open_connections(), kFlowCount);
  cluster.run_command(SetCapacityCommand{2 * kFlowCount});
  EXPECT_EQ(open_connections(), kFlowCount);

  for (const CardId card_id : {CardId{1}, kFirstControllerId}) {
    cluster.get_member(card_id).crash_process(true);
    environment_.run_for(1s);
    cluster.start_member(card_id);
    environment_.run_for(2s);
  }
  EXPECT_EQ(get_capacity().capacity, 2 * kFlowCount);
  cluster.run_command(WaitUntilBalancedCommand{
      {cluster.add_member(MemberRole::kServiceCard).get_config().card_id}});
  EXPECT_NEAR(get_capacity().capacity, 2.0 * kFlowCount * 6 / 5, 5);
  EXPECT_EQ(count_open_connections(), kFlowCount);
  simulation_->finish_run();
}

TEST_F(CapacityTest, value_that_the_records_or_a_host_do_not_allow_changes_nothing) {
  Cluster& cluster = start_cluster(/*host_memory_bytes=*/10'000'000'000);
  const std::size_t open_count = open_connections();
  const std::uint64_t capacity = get_capacity().capacity;
  const std::string host = cluster.get_member(2).address.host;
  EXPECT_THAT(find_refusal({capacity / 2}), HasSubstr(fmt::format("{} connections", open_count)));
  EXPECT_THAT(find_refusal({1'000'000'000}), HasSubstr("too little memory"));
  EXPECT_THAT(find_refusal({10'000'000, {{host, 1'000'000'000}}}),
              HasSubstr("host " + host + " needs"));
  EXPECT_THAT(find_refusal({0}), HasSubstr("must be from 1"));
  EXPECT_EQ(get_capacity().capacity, capacity);
  EXPECT_EQ(find_refusal({10'000'000}), "");
  // No reading refuses a reduction.
  EXPECT_EQ(find_refusal({1'000'000, {{host, 1}}}), "");
  EXPECT_EQ(get_capacity().capacity, 1'000'000);
}

}  // namespace
}  // namespace flowring::simulation
