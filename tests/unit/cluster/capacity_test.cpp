#include "cluster/capacity.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

constexpr std::uint64_t kCapacity = 123'456'789;
constexpr std::uint32_t kCardCount = 12;

/// Three cards on each of four hosts.
class CapacityModelTest : public testing::Test {
 protected:
  CapacityModelTest() {
    for (std::uint32_t index = 0; index < kCardCount; ++index) {
      Member& card = members_.emplace_back();
      card.card_id = index + 1;
      card.address.host = "host" + std::to_string(index / 3);
      card.record_limit = compute_unit_record_limit(kCapacity, kCardCount - 1);
    }
  }

  CapacityModel make_model() const { return CapacityModel(members_); }
  CapacityStatus get_status() const { return make_model().get_status({kCapacity}); }

  std::vector<Member> members_;
};

TEST_F(CapacityModelTest, capacity_is_the_requested_one_also_with_a_dead_card) {
  EXPECT_EQ(get_status().capacity, kCapacity);
  members_[0].state = MemberState::kDead;
  EXPECT_EQ(get_status().capacity, kCapacity);
  members_.push_back(members_[0]);
  members_.back().state = MemberState::kActive;
  EXPECT_EQ(get_status().capacity, kCapacity);
}

TEST_F(CapacityModelTest, drained_and_leaving_cards_add_no_capacity) {
  members_[0].is_drained_by_operator = true;
  members_[3].is_leaving = true;
  EXPECT_NEAR(get_status().capacity, kCapacity * 9.0 / 11, 10);
}

TEST_F(CapacityModelTest, card_whose_weight_exceeds_its_limit_lowers_the_capacity) {
  members_[0].weight = 2;
  EXPECT_NEAR(get_status().capacity, kCapacity / 2.0, kCapacity / 1000.0);
}

TEST_F(CapacityModelTest, survivors_are_those_of_the_largest_failure_domain) {
  EXPECT_NEAR(get_status().capacity_without_largest_domain, kCapacity * 9.0 / 11, 10);
  for (std::size_t index = 3; index < 9; ++index) {
    members_[index].failure_domain = "east";
  }
  EXPECT_EQ(get_status().largest_domain, "east");
  EXPECT_NEAR(get_status().capacity_without_largest_domain, kCapacity * 6.0 / 11, 10);
}

TEST_F(CapacityModelTest, host_needs_the_memory_for_its_share_of_another_host) {
  members_[4].host_memory_bytes = 1;
  const HostMemoryDemand demand = make_model().find_limiting_host();
  EXPECT_EQ(demand.host, "host1");
  // A third of all connections, with placement's 13% and one card's share.
  const double table_bytes = 200 * (kCapacity / 3.0) * 1.13 * 12 / 11;
  EXPECT_GT(demand.required_bytes, table_bytes);
  EXPECT_LT(demand.required_bytes, table_bytes + 3 * 62e6 + 420e6);
  // Only the reserve is given up, however low the reading.
  EXPECT_NEAR(make_model().compute_limit_fraction(), 0.75 / 1.13, 0.001);

  members_[4].host_memory_bytes = demand.required_bytes * 9 / 10;
  EXPECT_NEAR(make_model().compute_limit_fraction(), 0.9, 0.01);
  members_[4].host_memory_bytes = demand.required_bytes;
  EXPECT_EQ(make_model().compute_limit_fraction(), 1);
}

TEST_F(CapacityModelTest, single_host_and_the_survivors_of_a_host_keep_no_reserve) {
  members_[4].host_memory_bytes = 1;
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_LT(make_model().compute_limit_fraction(), 1);
    members_[index].is_suspected = true;
  }
  EXPECT_EQ(make_model().compute_limit_fraction(), 1);
  members_ = {members_.begin() + 3, members_.begin() + 6};
  EXPECT_EQ(make_model().compute_limit_fraction(), 1);
}

TEST_F(CapacityModelTest, cluster_without_service_cards_has_no_capacity) {
  members_.clear();
  EXPECT_EQ(get_status().capacity, 0);
  EXPECT_EQ(make_model().compute_planned_capacity(), 0);
}

}  // namespace
}  // namespace flowring
