// A router whose only busy service card gets more packets than it decides.

#include <set>

#include "unit/interface/router_fixture.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// The parameter is the router's buffer in packets. The smaller one fills before any packet is old.
class RouterOverloadTest : public RouterTest, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr NodeId kQuietClient = kClient + 1;
  /// The card decides a full batch of 340 in 20 ms.
  static constexpr int kPacketsPerMs = 17;

  RouterOverloadTest() : RouterTest(GetParam()) { sessions.open_session(kQuietClient, 0, now); }

  /// Each client submits its count in every millisecond.
  void run_load(Duration duration, int heavy_count, int quiet_count) {
    sink.blocked_peers = {kCardA};
    for (int time_ms = 1; time_ms * 1ms <= duration; ++time_ms) {
      now += 1ms;
      for (int index = 0; index < heavy_count; ++index) {
        submit_packet(0);
      }
      for (int index = 0; index < quiet_count; ++index) {
        quiet_numbers_.insert(
            submit_packet(0, PacketKind::kData, kTestPartitionCount, kQuietClient));
      }
      if (time_ms % 20 == 0) {
        sink.nearly_full_peers = std::exchange(sink.blocked_peers, {});
        answer_all(receive_batch(kCardA), kAccept);
      }
      router.record_activity(kCardA);
      router.process_tick(now);
      sessions.process_tick(now);
      run_duty_cycle();
    }
  }

  std::map<Verdict, int> count_verdicts(bool is_quiet) const {
    std::map<Verdict, int> counts;
    for (const auto& [packet_number, verdict] : verdicts) {
      if (quiet_numbers_.contains(packet_number) == is_quiet) {
        ++counts[verdict];
      }
    }
    return counts;
  }

  std::set<std::uint32_t> quiet_numbers_;
};

using testing::ElementsAre;
using testing::Key;

constexpr Verdict kOverload = make_verdict(Action::kRefused, Reason::kOverload);

TEST_P(RouterOverloadTest, client_within_its_fair_share_loses_no_packet) {
  run_load(5s, 2 * kPacketsPerMs - 6, 6);
  EXPECT_THAT(count_verdicts(/*is_quiet=*/true), ElementsAre(Key(kAccept)));
  EXPECT_THAT(count_verdicts(/*is_quiet=*/false), ElementsAre(Key(kAccept), Key(kOverload)));
}

TEST_P(RouterOverloadTest, lasting_overload_keeps_the_queue_at_half_of_max_hold) {
  run_load(3s, kPacketsPerMs, kPacketsPerMs);
  for (int index = 0; index < 20; ++index) {
    run_load(100ms, kPacketsPerMs, kPacketsPerMs);
    EXPECT_LE(router.get_pending_count(), 550 * kPacketsPerMs);
  }
  EXPECT_THAT(count_verdicts(/*is_quiet=*/true), ElementsAre(Key(kAccept), Key(kOverload)));
}

INSTANTIATE_TEST_SUITE_P(Buffers, RouterOverloadTest, testing::Values(8000, 100'000));

}  // namespace
}  // namespace flowring
