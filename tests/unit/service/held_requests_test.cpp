#include "service/datapath/held_requests.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

// A card that waits for page faults has long duty cycles, and holds every new connection of each.
TEST(HeldRequestsTest, steps_keep_pace_with_the_arrivals_of_long_cycles) {
  constexpr std::uint32_t kGroupCount = 3000;
  constexpr std::uint32_t kArrivalsPerCycle = 1000;
  constexpr Duration kCycleDuration = 10ms;
  constexpr Duration kMinWait = 125ms;
  HeldRequests held;
  Duration max_wait{};
  std::uint32_t request_index = 0;
  for (TimePoint now{1h}; now < TimePoint(1h + 2s); now += kCycleDuration) {
    HeldRequest request;
    request.origin.arrival_time = now;
    for (std::uint32_t count = 0; count < kArrivalsPerCycle; ++count) {
      held.add_request(request_index++ % kGroupCount, request);
      held.record_arrival();
    }
    const auto can_progress = [&](std::uint32_t /*group*/, const RequestOrigin& oldest) {
      return now - oldest.arrival_time >= kMinWait;
    };
    for (const HeldRequest& ready : held.extract_ready_groups(5ms, now, can_progress)) {
      max_wait = std::max(max_wait, now - ready.origin.arrival_time);
    }
  }
  EXPECT_GE(max_wait, kMinWait);
  EXPECT_LE(max_wait / 1ms, 2 * kMinWait / 1ms);
}

TEST(HeldRequestsTest, step_without_arrivals_is_short) {
  const TimePoint now{1h};
  HeldRequests held;
  for (std::uint32_t group = 0; group < 10'000; ++group) {
    held.add_request(group, {});
    held.record_arrival();
  }
  held.extract_ready_groups(5ms, now, [](std::uint32_t, const RequestOrigin&) { return false; });
  const auto accept_group = [](std::uint32_t, const RequestOrigin&) { return true; };
  EXPECT_EQ(held.extract_ready_groups(5ms, now + 5ms, accept_group).size(), 64);
}

}  // namespace
}  // namespace flowring
