#include "controller/failure/slow_cards.h"

#include <gmock/gmock.h>

namespace flowring {
namespace {

TEST(SlowCardsTest, only_the_cards_of_a_slow_host_are_named) {
  ClusterStatus status;
  for (NodeId node = 1; node <= 6; ++node) {
    status.service_cards.emplace_back().member.node_id = node;
  }
  for (const std::vector<NodeId>& peers : {std::vector<NodeId>{3, 4, 5, 6}, {1, 2}, {1}}) {
    status.interface_cards.emplace_back().statistics.slow_peers = peers;
  }
  mark_slow_cards(status);
  for (const MemberStatus& card : status.service_cards) {
    EXPECT_EQ(card.slowness_reason.empty(), card.member.node_id > 2);
  }
  EXPECT_THAT(status.service_cards[0].slowness_reason, testing::HasSubstr("of 2 interface"));
  EXPECT_THAT(status.interface_cards[0].slowness_reason, testing::HasSubstr("for 4 service"));
  EXPECT_EQ(status.interface_cards[1].slowness_reason, "");
}

}  // namespace
}  // namespace flowring
