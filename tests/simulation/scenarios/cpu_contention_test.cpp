// Every process of one host competes for its CPU. See
// journal/bug-cpu-contention-collapses-the-rate.md and journal/bug-starved-cards-are-suspected.md.

#include "simulation/scenarios/loaded_scenario.h"
#include "support/known_issue.h"

namespace flowring::simulation {
namespace {

class CpuContentionTest : public LoadedScenario {
 protected:
  static constexpr Duration kDuration = 3s;

  /// Gives each member half of a CPU, in time slices of up to `max_time_slice`.
  LoadReport run_with_contention(double load_fraction, Duration max_time_slice) {
    const Cluster& cluster = start_load(LoadedCluster::make_config(1), load_fraction);
    for (Process* member : cluster.list_live_members()) {
      repeat_stalls(*member, max_time_slice);
    }
    environment_.run_for(kDuration);
    return take_report();
  }

  double compute_peak_fraction(const LoadReport& report) const {
    return static_cast<double>(report.accepted_packet_count) / to_seconds(kDuration) / peak_rate_;
  }

 private:
  void repeat_stalls(Process& member, Duration max_time_slice) {
    const Duration duration = environment_.random.draw_duration({}, max_time_slice);
    member.stall_process(duration);
    environment_.schedule_event(
        duration + environment_.random.draw_duration({}, max_time_slice),
        [this, &member, max_time_slice] { repeat_stalls(member, max_time_slice); });
  }
};

TEST_F(CpuContentionTest, half_of_each_cpu_fails_no_packet_at_a_tenth_of_the_peak_rate) {
  const LoadReport report = run_with_contention(0.1, 20ms);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(report.failed_saved_packet_count, 0));
}

TEST_F(CpuContentionTest, half_of_each_cpu_gives_a_quarter_of_the_peak_rate) {
  const LoadReport report = run_with_contention(0.3, 20ms);
  EXPECT_KNOWN_ISSUE(EXPECT_GT(compute_peak_fraction(report), 0.25));
}

TEST_F(CpuContentionTest, cards_that_wait_long_for_a_cpu_are_not_suspected) {
  const bool has_no_suspicion = holds_for_seeds(4, [&] {
    run_with_contention(0.01, 600ms);
    return get_suspected_ids().empty();
  });
  EXPECT_TRUE(has_no_suspicion);
}

}  // namespace
}  // namespace flowring::simulation
