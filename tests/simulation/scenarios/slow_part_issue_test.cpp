// Past and open issues of the failover for slowness. See
// journal/bugs/detector/healthy-card-is-failed-over.md and
// journal/bugs/detector/slow-host-fails-other-hosts-packets.md.

#include "simulation/scenarios/loaded_scenario.h"
#include "support/known_issue.h"

namespace flowring::simulation {
namespace {

using SlowPartIssueTest = LoadedScenario;

TEST_F(SlowPartIssueTest, two_stalls_below_the_suspicion_timeout_fail_over_no_card) {
  const bool has_no_suspicion = holds_for_seeds(4, [&] {
    Process& card = start_load(LoadedCluster::make_config(6), 0.5).get_member(2);
    card.stall_process(140ms);
    environment_.run_for(160ms);
    card.stall_process(140ms);
    environment_.run_for(1s);
    return get_suspected_ids().empty();
  });
  EXPECT_TRUE(has_no_suspicion);
}

TEST_F(SlowPartIssueTest, two_slow_cards_fail_no_saved_packet) {
  const bool has_no_failure = holds_for_seeds(5, [&] {
    Cluster& cluster = start_load(LoadedCluster::make_config(6), 0.3);
    cluster.get_member(2).slowdown_factor = cluster.get_member(3).slowdown_factor = 10;
    environment_.run_for(3s);
    return take_report().failed_saved_packet_count == 0;
  });
  EXPECT_KNOWN_ISSUE(EXPECT_TRUE(has_no_failure));
}

TEST_F(SlowPartIssueTest, host_that_is_capped_just_after_an_overload_loses_its_load) {
  const bool is_prompt = holds_for_seeds(10, [&] {
    peak_rate_ = loaded_.emplace(environment_, LoadedCluster::make_config(6)).measure_peak_rate();
    loaded_->set_packet_rate(0.7 * peak_rate_);
    cap_bandwidth(loaded_->cluster.get_member(2));
    return environment_.run_until([&] { return is_suspected(2); }, 500ms);
  });
  EXPECT_TRUE(is_prompt);
}

TEST_F(SlowPartIssueTest, earlier_failover_does_not_block_that_of_a_capped_host) {
  Cluster& cluster = start_load(LoadedCluster::make_config(6), 0.5);
  cluster.get_member(2).slowdown_factor = 6;
  wait_for_suspicion(2);
  cluster.get_member(2).slowdown_factor = 1;
  environment_.run_for(500ms);
  cap_bandwidth(cluster.get_member(3));
  const bool is_failed_over = environment_.run_until([&] { return is_suspected(3); }, 1s);
  EXPECT_TRUE(is_failed_over);
}

}  // namespace
}  // namespace flowring::simulation
