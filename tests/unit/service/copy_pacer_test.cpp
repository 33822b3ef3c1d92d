#include "service/copy_pacer.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

TEST(CopyPacerTest, copying_slows_down_but_continues_while_packets_are_delayed) {
  CopyPacer pacer;
  TimePoint now{1h};
  const auto count_entries_per_second = [&](bool are_packets_delayed) {
    constexpr std::uint32_t kPartitionEntryCount = 3000;
    double entry_count = 0;
    for (const TimePoint end = now + 1s; now < end; now += 10us) {
      pacer.advance_time(are_packets_delayed, now);
      for (; pacer.may_copy(); entry_count += kPartitionEntryCount) {
        pacer.record_copy(kPartitionEntryCount);
      }
    }
    return entry_count;
  };
  EXPECT_NEAR(count_entries_per_second(true), 0.28e6, 0.01e6);
  now += 1min;  // Idle time earns no burst.
  EXPECT_NEAR(count_entries_per_second(false), 6.67e6, 0.01e6);
}

}  // namespace
}  // namespace flowring
