#include "service/network_copy_pacer.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

TEST(NetworkCopyPacerTest, uses_most_of_the_spare_bandwidth_and_keeps_the_queue_short) {
  constexpr std::uint32_t kEntryCount = 1000;
  for (const Duration entry_duration : {1us, 4us, 10us}) {
    NetworkCopyPacer pacer;
    TimePoint queue_empty_time{};
    Duration busy_time{};
    Duration max_delay{};
    for (TimePoint now{}; now < TimePoint(10s); now += 500us) {
      if (pacer.may_copy(now)) {
        queue_empty_time = std::max(queue_empty_time, now);
        max_delay = std::max(max_delay, queue_empty_time - now);
        pacer.record_copy(kEntryCount, queue_empty_time - now, now);
        queue_empty_time += kEntryCount * entry_duration;
        busy_time += kEntryCount * entry_duration;
      }
    }
    EXPECT_GT(busy_time / 1ms, 6000);
    EXPECT_LT(max_delay / 1ms, 50);
  }
}

}  // namespace
}  // namespace flowring
