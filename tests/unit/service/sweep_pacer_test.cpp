#include "service/maintenance/sweep_pacer.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

/// Returns the seconds of a pass over `table_count` tables with 1,000 slots and 100 entries each.
double run_pass(SweepPacer& pacer, int table_count, int expired_percent) {
  Duration duration{};
  for (int table_index = 0; table_index < table_count; ++table_index) {
    for (int count = 0; count < expired_percent; ++count) {
      pacer.record_deletion();
    }
    pacer.finish_table(100);
    duration += pacer.finish_step(1000, 1000.0 * table_count);
  }
  return to_seconds(duration);
}

TEST(SweepPacerTest, large_card_is_swept_faster_only_while_many_records_have_expired) {
  SweepPacer pacer;
  EXPECT_NEAR(run_pass(pacer, 10'000, 10), 10, 0.1);
  EXPECT_NEAR(run_pass(pacer, 10'000, 20), 2, 0.1);
  EXPECT_NEAR(run_pass(pacer, 10'000, 5), 10, 0.1);
}

TEST(SweepPacerTest, mass_expiry_is_limited_by_the_deletion_rate) {
  SweepPacer pacer;
  EXPECT_NEAR(run_pass(pacer, 10'000, 100), 6, 0.1);
}

TEST(SweepPacerTest, pass_of_a_small_card_takes_one_second) {
  SweepPacer pacer;
  EXPECT_NEAR(run_pass(pacer, 100, 0), 1, 0.01);
  EXPECT_NEAR(run_pass(pacer, 100, 100), 1, 0.01);
}

}  // namespace
}  // namespace flowring
