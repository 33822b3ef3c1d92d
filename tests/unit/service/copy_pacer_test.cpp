#include "service/migration/copy_pacer.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

class CopyPacerTest : public testing::Test {
 protected:
  double copy_for_one_second(bool are_packets_delayed) {
    constexpr std::uint32_t kPartitionEntryCount = 3000;
    double entry_count = 0;
    for (const TimePoint end = now_ + 1s; now_ < end; now_ += 10us) {
      pacer_.advance_time(are_packets_delayed, now_);
      while (pacer_.may_copy()) {
        pacer_.record_copy(kPartitionEntryCount);
        entry_count += kPartitionEntryCount;
      }
    }
    return entry_count;
  }

  CopyPacer pacer_;
  TimePoint now_{1h};
};

TEST_F(CopyPacerTest, copying_slows_down_but_continues_while_packets_are_delayed) {
  EXPECT_NEAR(copy_for_one_second(true), 0.17e6, 0.01e6);
  EXPECT_NEAR(copy_for_one_second(true), 0.22e6, 0.01e6);
  now_ += 1min;  // Idle time earns no burst.
  EXPECT_NEAR(copy_for_one_second(false), 6.67e6, 0.01e6);
}

TEST_F(CopyPacerTest, slow_start_repeats_after_a_pause) {
  pacer_ = CopyPacer(/*has_slow_start=*/true);
  for (const double expected_count : {1.25e6, 3.47e6, 5.69e6, 6.67e6}) {
    EXPECT_NEAR(copy_for_one_second(false), expected_count, 0.01e6);
  }
  now_ += 1s;
  EXPECT_NEAR(copy_for_one_second(false), 1.25e6, 0.01e6);
}

}  // namespace
}  // namespace flowring
