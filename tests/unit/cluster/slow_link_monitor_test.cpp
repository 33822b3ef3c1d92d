#include "cluster/slow_link_monitor.h"

#include <gmock/gmock.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class SlowLinkMonitorTest : public testing::Test {
 protected:
  static constexpr NodeId kSelf = 9;

  std::vector<Backlog> take_sample(const std::vector<NodeId>& delayed_nodes, Duration wait = 60ms) {
    now_ += 10ms;
    return monitor_.take_sample(
        [&](Duration limit) { return wait > limit ? delayed_nodes : std::vector<NodeId>{}; },
        /*service_card_count=*/4, Settings{}, now_);
  }

  SlowLinkMonitor monitor_{kSelf};
  TimePoint now_;
};

TEST_F(SlowLinkMonitorTest, sample_without_a_delay_restarts_the_backlog) {
  take_sample({1, 2});
  take_sample({1});
  EXPECT_THAT(take_sample({1, 2}), ElementsAre(Backlog{1, 20ms}, Backlog{2, 0ms}));
}

TEST_F(SlowLinkMonitorTest, card_that_waits_for_most_others_reports_itself) {
  EXPECT_THAT(take_sample({1, 2, 3}), ElementsAre(Backlog{kSelf, 0ms}));
}

TEST_F(SlowLinkMonitorTest, long_wait_is_severe) {
  EXPECT_THAT(take_sample({1}, 300ms), ElementsAre(Backlog{1, 0ms, true}));
}

TEST_F(SlowLinkMonitorTest, client_delays_are_weighted_by_packets) {
  for (const std::uint32_t prompt_count : {64, 1}) {
    monitor_.record_client_batch(prompt_count, 0ms);
    monitor_.record_client_batch(8, 100ms);
    EXPECT_EQ(take_sample({}).empty(), prompt_count == 64);
  }
  EXPECT_THAT(take_sample({}), ElementsAre(Backlog{kSelf, 10ms}));
  now_ += 50ms;
  EXPECT_THAT(take_sample({}), IsEmpty());
}

}  // namespace
}  // namespace flowring
