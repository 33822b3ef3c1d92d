#include "service/maintenance/sweep_filter.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

constexpr std::uint32_t kNever = UINT32_MAX;

class SweepFilterTest : public testing::Test {
 protected:
  static RecordValue make_value(RecordState state, std::uint8_t local_flags,
                                std::uint8_t shared_flags = 0) {
    RecordValue value{};
    value.state = state;
    value.shared_flags = shared_flags;
    value.local_flags = local_flags;
    return value;
  }

  /// Returns the lowest idle time at which `value` is a candidate, or kNever.
  std::uint32_t find_min_idle_ms(const RecordValue& value,
                                 std::uint32_t promotion_age_ms = UINT32_MAX) const {
    constexpr std::size_t kIndex = 37;
    SweepFilter filter;
    filter.set_timeouts(timeouts, history);
    std::array<Slot, SweepFilter::kMaxSlotCount> slots{};
    slots[kIndex].value = value;
    std::uint32_t low = 0;
    for (std::uint32_t high = kNever; low != high;) {
      const std::uint32_t middle = low + (high - low) / 2;
      const std::uint64_t mask = filter.find_candidates(slots, promotion_age_ms, middle);
      EXPECT_EQ(mask & ~(std::uint64_t{1} << kIndex), 0);
      (mask != 0 ? high : low) = middle + (mask != 0 ? 0 : 1);
    }
    return low;
  }

  Timeouts timeouts;
  TimeoutHistory history;
  const RecordValue steady_udp = make_value(RecordState::kReplied, RecordValue::kSteadyFlag);
  const RecordValue steady_tcp = make_value(RecordState::kEstablished, RecordValue::kSteadyFlag);
  const RecordValue saved_tcp =
      make_value(RecordState::kEstablished, RecordValue::kSteadyFlag | tcp_flags::kAcksSaved);
  const RecordValue exact_tcp =
      make_value(RecordState::kEstablished, 0, RecordValue::kExactAgeFlag);
};

TEST_F(SweepFilterTest, skips_an_open_record_until_its_next_write) {
  EXPECT_EQ(find_min_idle_ms(steady_udp), timeouts.udp_replied_ms / kExactAgeDivisor);
  EXPECT_EQ(find_min_idle_ms(steady_tcp), kAckReplicationAgeMs);
  EXPECT_EQ(find_min_idle_ms(saved_tcp), timeouts.tcp_established_ms / kExactAgeDivisor);
  EXPECT_EQ(find_min_idle_ms(exact_tcp), timeouts.tcp_established_ms);
  EXPECT_EQ(find_min_idle_ms(make_value(RecordState::kReplied, 0, RecordValue::kExactAgeFlag)),
            timeouts.dns_ms);
}

TEST_F(SweepFilterTest, selects_every_other_entry) {
  EXPECT_EQ(find_min_idle_ms(make_value(RecordState::kEmpty, 0), 0), kNever);
  EXPECT_EQ(find_min_idle_ms(make_value(RecordState::kTombstone, 0)), 0);
  EXPECT_EQ(find_min_idle_ms(make_value(RecordState::kTimeWait, 0)), 0);
  EXPECT_EQ(find_min_idle_ms(make_value(RecordState::kReplied, RecordValue::kRestartedTimerFlag)),
            0);
}

TEST_F(SweepFilterTest, applies_port_overrides_and_earlier_timeouts) {
  timeouts.port_overrides.push_back({ip_protocol::kTcp, 22, 4000});
  EXPECT_EQ(find_min_idle_ms(exact_tcp), 4000);
  history.record_timeouts(timeouts, 1, 0);
  timeouts = {};
  history.record_timeouts(timeouts, 2, 0);
  EXPECT_EQ(find_min_idle_ms(exact_tcp), 4000);
}

TEST_F(SweepFilterTest, selects_the_records_whose_timers_a_promotion_has_restarted) {
  EXPECT_EQ(find_min_idle_ms(make_value(RecordState::kEstablished, 0), 50), 50);
  EXPECT_EQ(find_min_idle_ms(saved_tcp, 50), kAckReplicationAgeMs);
  EXPECT_EQ(find_min_idle_ms(saved_tcp, 20'000), 20'000);
  EXPECT_EQ(find_min_idle_ms(exact_tcp, 50), timeouts.tcp_established_ms);
}

}  // namespace
}  // namespace flowring
