#include "service/migration/network_copy_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace flowring {
namespace {

using namespace std::chrono_literals;

TEST(NetworkCopyPacerTest, uses_most_of_the_spare_bandwidth_and_keeps_the_queue_short) {
  for (const auto& [card_count, entry_count] : {std::pair(1, 1000), {1, 20}, {4, 1000}, {4, 20}}) {
    for (const Duration entry_duration : {1us, 4us, 10us}) {
      SCOPED_TRACE(testing::Message()
                   << "card_count=" << card_count << " entry_count=" << entry_count
                   << " entry_duration_us=" << entry_duration / 1us);
      std::vector<NetworkCopyPacer> pacers(card_count);
      TimePoint queue_empty_time{};
      Duration busy_time{};
      Duration max_delay{};
      for (TimePoint now{}; now < TimePoint(10s); now += 500us) {
        for (NetworkCopyPacer& pacer : pacers) {
          pacer.advance_time(now);
          while (pacer.may_copy()) {
            queue_empty_time = std::max(queue_empty_time, now);
            max_delay = std::max(max_delay, queue_empty_time - now);
            pacer.record_copy(entry_count, queue_empty_time - now);
            queue_empty_time += entry_count * entry_duration;
            busy_time += entry_count * entry_duration;
          }
        }
      }
      EXPECT_GT(busy_time / 1ms, 8000);
      // Every card may start a partition at the same time.
      EXPECT_LE(max_delay / 1ms, (15ms + (card_count - 1) * entry_count * entry_duration) / 1ms);
    }
  }
}

TEST(NetworkCopyPacerTest, unused_rate_decays_and_congestion_stops_no_copy) {
  NetworkCopyPacer pacer;
  const Duration initial_interval = pacer.get_entry_interval();
  const auto copy_partitions = [&](Duration queueing_delay) {
    for (int count = 0; count < 100; ++count) {
      pacer.advance_time(pacer.get_next_copy_time());
      pacer.record_copy(1000, queueing_delay);
    }
    return pacer.get_entry_interval();
  };
  EXPECT_EQ(copy_partitions(1s), initial_interval);
  EXPECT_LT(copy_partitions(0ms), initial_interval / 10);
  pacer.advance_time(pacer.get_next_copy_time() + 6s);
  EXPECT_EQ(pacer.get_entry_interval(), initial_interval);
}

TEST(NetworkCopyPacerTest, delay_that_copies_do_not_cause_leaves_them_the_spare_bandwidth) {
  for (const auto& [delay, is_repair, is_fast] :
       {std::tuple(12ms, false, true), {22ms, false, false}, {22ms, true, true}}) {
    NetworkCopyPacer pacer;
    while (pacer.get_next_copy_time() < TimePoint(8s)) {
      pacer.advance_time(pacer.get_next_copy_time() + 3ms);
      pacer.record_copy(3000, delay, is_repair);
    }
    EXPECT_EQ(pacer.get_entry_interval() < 8us, is_fast) << delay / 1ms << " ms";
  }
}

TEST(NetworkCopyPacerTest, copies_within_a_host_are_not_paced) {
  NetworkCopyPacer pacer;
  pacer.record_copy(1'000'000, std::nullopt);
  EXPECT_TRUE(pacer.may_copy());
}

}  // namespace
}  // namespace flowring
