#include "unit/interface/router_fixture.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

TEST_F(RouterTest, only_recurring_delays_make_a_peer_slow) {
  const auto answer_packets = [&](int count, Duration delay) {
    for (; count > 0; --count) {
      submit_packet(0);
      const Batch batch = receive_batch(kCardA);
      now += delay;
      router.process_tick(now);
      answer_all(batch, kAccept);
    }
    CardStatistics statistics;
    router.fill_statistics(statistics);
    return statistics.slow_peers;
  };
  EXPECT_THAT(answer_packets(1, 900ms), testing::IsEmpty());
  EXPECT_THAT(answer_packets(40, 40ms), testing::IsEmpty());
  EXPECT_THAT(answer_packets(10, 60ms), testing::IsEmpty());
  EXPECT_THAT(answer_packets(10, 60ms), testing::ElementsAre(kCardA));
  EXPECT_THAT(answer_packets(30, 40ms), testing::IsEmpty());
}

}  // namespace
}  // namespace flowring
