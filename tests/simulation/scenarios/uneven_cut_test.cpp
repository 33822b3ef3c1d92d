// A cut of one host that starts and ends at a different time for each other host.
// See journal/bugs/detector/uneven-cut-fails-over-healthy-hosts.md.

#include "simulation/runtime/uneven_cut.h"

#include "simulation/scenarios/loaded_scenario.h"

namespace flowring::simulation {
namespace {

class HostFaultScenario : public LoadedScenario {
 protected:
  /// Each call starts another cluster, with the next seed. `suspicion_timeout` is 150 ms.
  Cluster& start_cluster(std::uint32_t host_count, std::uint32_t controller_count,
                         double packets_per_second) {
    loaded_.reset();
    environment_ = Environment(++seed_, environment_.trace_level);
    ClusterConfig config = LoadedCluster::make_config(host_count);
    config.partition_count = 128;
    config.service_card_count = 2 * host_count;
    config.interface_card_count = host_count;
    config.controller_count = controller_count;
    config.settings.max_hold = 3s;  // The clients of a cut-off host wait for the whole cut.
    loaded_.emplace(environment_, config, 100).set_packet_rate(packets_per_second);
    // The fault then meets any phase of the heartbeats, under a leader that is no longer new.
    environment_.run_for(environment_.random.draw_duration(200ms, 300ms));
    return loaded_->cluster;
  }

  /// The leader's host has `offset` 0.
  std::string get_host_name(std::uint32_t offset) const {
    const Cluster& cluster = loaded_->cluster;
    const NodeId leader = cluster.get_state().get_leader();
    return cluster.make_address(cluster.get_process(leader).address.port + offset).host;
  }

  std::uint64_t seed_ = GTEST_FLAG_GET(random_seed) * 10'000;
};

/// The parameters are the host count, the controller count, and whether the leader's host is cut.
class UnevenCutTest
    : public HostFaultScenario,
      public testing::WithParamInterface<std::tuple<std::uint32_t, std::uint32_t, bool>> {
 protected:
  void check_cut(const UnevenCut& cut, double packets_per_second) {
    const auto [host_count, controller_count, cuts_leader] = GetParam();
    Cluster& cluster = start_cluster(host_count, controller_count, packets_per_second);
    SCOPED_TRACE(fmt::format("seed={} direction={} length_ms={} start_skew_ms={} end_skew_ms={}",
                             seed_, static_cast<int>(cut.direction), cut.length / 1ms,
                             cut.start_skew / 1ms, cut.end_skew / 1ms));
    const std::string host =
        get_host_name(cuts_leader ? 0 : environment_.random.draw_integer(1, host_count - 1));
    start_uneven_cut(cluster, host, cut);
    environment_.run_for(cut.get_total_duration() + 1200ms);
    check_suspected_host(host);
    EXPECT_EQ(loaded_->take_report().failed_saved_packet_count, 0);
  }
};

TEST_P(UnevenCutTest, fails_over_no_other_host_and_fails_no_saved_packet) {
  for (const UnevenCut::Direction direction : UnevenCut::kDirections) {
    for (const Duration length :
         {75ms, 110ms, 140ms, 170ms, 200ms, 250ms, 300ms, 400ms, 600ms, 1200ms}) {
      for (const auto& [start_skew, end_skew] :
           {std::pair(0ms, 0ms), {110ms, 0ms}, {0ms, 300ms}, {70ms, 150ms}}) {
        check_cut({direction, length, start_skew, end_skew},
                  environment_.random.draw_element(std::array{30.0, 2000.0}));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, UnevenCutTest,
                         testing::Combine(testing::Values(3U, 6U), testing::Values(1U, 3U),
                                          testing::Bool()));

/// An isolation of the leader must not delay the failover of hosts that have really failed.
class HostCrashTest : public HostFaultScenario {
 protected:
  /// Crashes the hosts from offset 1 on. Returns the time until their service cards are suspected.
  Duration measure_failover_time(std::uint32_t crashed_host_count) {
    std::vector<CardId> card_ids;
    for (std::uint32_t offset = 1; offset <= crashed_host_count; ++offset) {
      for (MemberProcess* member : loaded_->cluster.list_live_members()) {
        if (member->address.host == get_host_name(offset)) {
          member->crash_process(/*is_observed=*/false);
          if (member->get_config().role == MemberRole::kServiceCard) {
            card_ids.push_back(member->get_config().card_id);
          }
        }
      }
    }
    const TimePoint start_time = environment_.get_time();
    environment_.run_until(
        [&] { return std::ranges::all_of(card_ids, [&](CardId id) { return is_suspected(id); }); },
        2s);
    return environment_.get_time() - start_time;
  }

  /// A report, its probe, the interval between two checks for overdue peers, and a commit.
  static constexpr Duration kMaxFailoverTime = 150ms + 38ms + 38ms + 10ms;
};

TEST_F(HostCrashTest, crash_of_one_host_is_failed_over_at_the_probe_deadline) {
  for (const std::uint32_t host_count : {3, 3, 6, 6}) {
    start_cluster(host_count, 1, 2000);
    EXPECT_LE(measure_failover_time(1), kMaxFailoverTime);
  }
}

TEST_F(HostCrashTest, crash_of_two_hosts_is_failed_over_at_the_probe_deadline) {
  for (const std::uint32_t host_count : {5, 5, 6, 6}) {
    start_cluster(host_count, 1, 2000);
    EXPECT_LE(measure_failover_time(2), kMaxFailoverTime);
  }
}

TEST_F(HostCrashTest, packets_that_wait_for_two_crashed_hosts_fail_over_no_other_card) {
  const Cluster& cluster = start_cluster(4, 1, 5000);
  const std::set<std::string> crashed_hosts{get_host_name(1), get_host_name(2)};
  measure_failover_time(2);
  environment_.run_for(3s);
  EXPECT_THAT(get_suspected_ids(), testing::SizeIs(testing::Ge(4)));
  for (const CardId card_id : get_suspected_ids()) {
    EXPECT_THAT(crashed_hosts, testing::Contains(cluster.get_member(card_id).address.host));
  }
}

// See journal/bugs/detector/survivor-of-a-failover-is-suspected.md.
TEST_F(HostCrashTest, survivor_that_is_slow_to_apply_the_failover_is_not_suspected) {
  for (const std::uint32_t host_count : {3, 3, 6, 6}) {
    Cluster& cluster = start_cluster(host_count, 1, 2000);
    const std::vector<MemberProcess*> cards = cluster.list_live_members(MemberRole::kServiceCard);
    Process* survivor = *std::ranges::find(cards, get_host_name(2),
                                           [](const Process* card) { return card->address.host; });
    cluster.store.add_observer([this, survivor](const StateChange&) mutable {
      if (survivor != nullptr && !get_suspected_ids().empty()) {
        std::exchange(survivor, nullptr)->stall_process(500ms);
      }
    });
    measure_failover_time(1);
    environment_.run_for(2s);
    check_suspected_host(get_host_name(1));
    EXPECT_EQ(take_report(get_host_name(1)).failed_saved_packet_count, 0);
  }
}

TEST_F(HostCrashTest, crash_just_after_a_cut_of_the_leader_is_failed_over_at_the_probe_deadline) {
  for (const std::uint32_t host_count : {3, 3, 6, 6}) {
    Cluster& cluster = start_cluster(host_count, 1, 2000);
    start_uneven_cut(cluster, get_host_name(0), {UnevenCut::Direction::kBoth, 100ms, 0ms, 0ms});
    environment_.run_for(120ms);
    EXPECT_LE(measure_failover_time(1), kMaxFailoverTime);
  }
}

}  // namespace
}  // namespace flowring::simulation
