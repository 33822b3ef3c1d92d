// Every process of one host competes for its CPU. See
// journal/bugs/detector/cpu-contention-collapses-the-rate.md and
// journal/bugs/detector/starved-cards-are-suspected.md.

#include "simulation/scenarios/loaded_scenario.h"
#include "support/known_issue.h"

namespace flowring::simulation {
namespace {

class CpuContentionTest : public LoadedScenario {
 protected:
  static constexpr Duration kDuration = 3s;

  /// Gives each member half of a CPU, in time slices of up to `max_time_slice`.
  LoadReport run_with_contention(double load_fraction, Duration max_time_slice,
                                 const ClusterConfig& config = LoadedCluster::make_config(1)) {
    const Cluster& cluster = start_load(config, load_fraction);
    for (Process* member : cluster.list_live_members()) {
      repeat_stalls(*member, max_time_slice);
    }
    environment_.run_for(kDuration);
    return take_report();
  }

  double compute_peak_fraction(const LoadReport& report) const {
    return static_cast<double>(report.accepted_packet_count) / to_seconds(kDuration) / peak_rate_;
  }

  /// The member gets 1 / `process_count` of a CPU.
  void repeat_stalls(Process& member, Duration max_time_slice, int process_count = 2) {
    const Duration duration =
        environment_.random.draw_duration({}, (process_count - 1) * max_time_slice);
    member.stall_process(duration);
    environment_.schedule_event(
        duration + environment_.random.draw_duration({}, max_time_slice),
        [=, this, &member] { repeat_stalls(member, max_time_slice, process_count); });
  }
};

TEST_F(CpuContentionTest, half_of_each_cpu_fails_no_packet_at_a_tenth_of_the_peak_rate) {
  const LoadReport report = run_with_contention(0.1, 20ms);
  EXPECT_EQ(report.failed_saved_packet_count, 0);
}

TEST_F(CpuContentionTest, half_of_each_cpu_gives_a_quarter_of_the_peak_rate) {
  const LoadReport report = run_with_contention(0.3, 20ms);
  EXPECT_GT(compute_peak_fraction(report), 0.25);
}

TEST_F(CpuContentionTest, cards_that_wait_long_for_a_cpu_are_not_suspected) {
  const bool has_no_suspicion = holds_for_seeds(4, [&] {
    run_with_contention(0.01, 600ms);
    return get_suspected_ids().empty();
  });
  EXPECT_TRUE(has_no_suspicion);
}

// See journal/bugs/detector/several-processes-per-cpu.md.
TEST_F(CpuContentionTest, cards_that_get_a_fifth_of_a_cpu_are_not_suspected) {
  const bool has_no_suspicion = holds_for_seeds(4, [&] {
    for (Process* member : start_load(LoadedCluster::make_config(3), 0.01).list_live_members()) {
      repeat_stalls(*member, 150ms, 5);
    }
    environment_.run_for(kDuration);
    return get_suspected_ids().empty();
  });
  EXPECT_TRUE(has_no_suspicion);
}

TEST_F(CpuContentionTest, host_that_crashes_while_all_cards_stall_is_failed_over_in_time) {
  Cluster& cluster = start_load(LoadedCluster::make_config(3), 0.01);
  for (Process* member : cluster.list_live_members()) {
    repeat_stalls(*member, 100ms);
  }
  environment_.run_for(2s);
  const std::string host = cluster.get_member(2).address.host;
  for (Process* member : cluster.list_live_members()) {
    if (member->address.host == host) {
      member->crash_process(/*is_observed=*/false);
    }
  }
  EXPECT_LE(wait_for_suspicion(2), 750ms);
  environment_.run_for(2s);
  check_suspected_host(host);
}

TEST_F(CpuContentionTest, extended_lease_of_an_isolated_card_fails_no_saved_packet) {
  ClusterConfig config = LoadedCluster::make_config(1);
  config.settings.max_stall = 4s;
  Cluster& cluster = start_load(config, 0.1);
  Process& card = cluster.get_member(2);
  for (int index = 0; index < 6; ++index) {
    cluster.get_member(3).stall_process(21ms);  // It has replicas of card 2.
    environment_.run_for(40ms);
  }
  ASSERT_THAT(get_suspected_ids(), testing::IsEmpty());
  cluster.network.add_cut([&](const Process& sender, const Process& receiver, Channel) {
    return &sender == &card || &receiver == &card;
  });
  environment_.run_for(3s);
  const LoadReport report = check_saved_packets(config.settings.max_hold / 4 + 50ms);
  EXPECT_GT(report.max_saved_delay, 100ms) << "the stalls did not extend the lease";
  EXPECT_THAT(get_suspected_ids(), testing::ElementsAre(2));
}

// See journal/bugs/admission/flood-on-congested-links-and-busy-cpus.md.
TEST_F(CpuContentionTest, flood_on_congested_links_and_busy_cpus_fails_no_saved_packet) {
  const bool has_no_failure = holds_for_seeds(6, [&] {
    ClusterConfig config = LoadedCluster::make_config(3);
    config.network.host_bytes_per_second = 5e5;
    config.record_limits = {100'000'000};
    loaded_.emplace(environment_, config, 300).set_packet_rate(15'000);
    for (Process* member : loaded_->cluster.list_live_members()) {
      repeat_stalls(*member, 100ms);
    }
    environment_.run_for(5s);
    EXPECT_EQ(take_report().failed_saved_packet_count, 0);
    loaded_->start_flood(30'000);
    environment_.run_for(4s);
    return take_report().failed_saved_packet_count == 0;
  });
  EXPECT_KNOWN_ISSUE(EXPECT_TRUE(has_no_failure));
}

/// The parameters are the host count, the fraction of the peak rate and the longest time slice.
class SharedShortageTest : public CpuContentionTest,
                           public testing::WithParamInterface<std::tuple<int, double, int>> {};

// No heartbeat is missed, so only the cards' own measurements show the shortage.
TEST_P(SharedShortageTest, cards_that_get_half_of_a_cpu_are_not_suspected) {
  ClusterConfig config = LoadedCluster::make_config(std::get<0>(GetParam()));
  config.settings.suspicion_timeout = 400ms;
  config.settings.lease_duration = 300ms;
  const bool has_no_suspicion = holds_for_seeds(4, [&] {
    const auto [host_count, load_fraction, time_slice_ms] = GetParam();
    run_with_contention(load_fraction, time_slice_ms * 1ms, config);
    return get_suspected_ids().empty();
  });
  EXPECT_TRUE(has_no_suspicion);
}

INSTANTIATE_TEST_SUITE_P(Loads, SharedShortageTest,
                         testing::Values(std::tuple(1, 0.01, 100), std::tuple(1, 0.35, 100),
                                         std::tuple(3, 0.01, 100), std::tuple(3, 0.15, 180)));

TEST_F(CpuContentionTest, distant_host_is_failed_over_although_all_cards_wait_for_a_cpu) {
  run_with_contention(0.05, 10ms, LoadedCluster::make_config(6));
  loaded_->cluster.get_member(2).host.outbound.added_latency = 100ms;
  wait_for_suspicion(2);
}

TEST_F(CpuContentionTest, card_that_does_not_wait_for_a_cpu_is_slow_although_the_others_wait) {
  Cluster& cluster = start_load(LoadedCluster::make_config(6), 0.2);
  for (Process* member : cluster.list_live_members()) {
    if (member != &cluster.get_member(2)) {
      repeat_stalls(*member, 5ms);
    }
  }
  environment_.run_for(500ms);
  cluster.get_member(2).slowdown_factor = 20;
  wait_for_suspicion(2);
}

TEST_F(CpuContentionTest, light_work_on_all_cpus_keeps_no_card_that_has_almost_no_cpu_time) {
  ClusterConfig config = LoadedCluster::make_config(1);
  config.settings = LoadedCluster::make_config(6).settings;
  Cluster& cluster = start_load(config, 0.3);
  for (Process* member : cluster.list_live_members()) {
    for (Duration delay = environment_.random.draw_duration({}, 20ms); delay < 3s; delay += 20ms) {
      const Duration duration = member == &cluster.get_member(2) && delay > 1s ? 19ms : 6ms;
      environment_.schedule_event(delay, [member, duration] { member->stall_process(duration); });
    }
  }
  environment_.run_for(1s);
  EXPECT_LE(wait_for_suspicion(2), 750ms);
  environment_.run_for(1s);
  check_saved_packets(1s);
}

TEST_F(CpuContentionTest, only_host_that_lacks_cpu_time_is_failed_over) {
  Cluster& cluster = start_load(LoadedCluster::make_config(3), 0.5);
  for (Process* member : cluster.list_live_members()) {
    for (Duration delay{}; &member->host == &cluster.get_member(2).host && delay < 1s;
         delay += 21ms) {
      environment_.schedule_event(delay, [member] { member->stall_process(20ms); });
    }
  }
  wait_for_suspicion(2);
}

}  // namespace
}  // namespace flowring::simulation
