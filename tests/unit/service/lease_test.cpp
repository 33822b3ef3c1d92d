#include "service/replication/lease.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

class HeldLeaseTest : public testing::Test {
 protected:
  static constexpr Duration kDuration = 20ms;

  void renew_lease(Duration round_trip) {
    lease_.start_request(kDuration, now_);
    now_ += round_trip;
    lease_.flush_request([&](const LeaseRequest& request) {
      EXPECT_TRUE(lease_.accept_grant({{}, request.request_id, {}}, kDuration, now_));
      return true;
    });
  }

  HeldLease lease_;
  TimePoint now_{100s};
};

TEST_F(HeldLeaseTest, rare_stalls_are_no_recurring_late_grants) {
  for (int index = 0; index < 10; ++index) {
    renew_lease(100ms);
    renew_lease(1ms);
    EXPECT_FALSE(lease_.has_recurring_late_grants(now_));
    now_ += 1s;
  }
}

TEST_F(HeldLeaseTest, late_grants_recur_until_the_stalls_have_ended) {
  for (int index = 0; index < 3; ++index) {
    renew_lease(16ms);
    renew_lease(1ms);
  }
  EXPECT_TRUE(lease_.has_recurring_late_grants(now_));
  EXPECT_FALSE(lease_.has_recurring_late_grants(now_ + 1s));
}

}  // namespace
}  // namespace flowring
