#include "traffic/bridge/dpdk/hashed_fields.h"

#include <gtest/gtest.h>

#include <set>

namespace flowring::bridge::dpdk {
namespace {

TEST(HashedFieldsTest, source_address_alone_selects_the_queue_if_the_device_can) {
  EXPECT_EQ(select_hashed_fields(UINT64_MAX), RTE_ETH_RSS_IP | RTE_ETH_RSS_L3_SRC_ONLY);
  EXPECT_EQ(select_hashed_fields(RTE_ETH_RSS_IP | RTE_ETH_RSS_UDP), RTE_ETH_RSS_IP);
  EXPECT_EQ(select_hashed_fields(RTE_ETH_RSS_UDP | RTE_ETH_RSS_L3_SRC_ONLY), 0);
}

TEST(HashedFieldsTest, i40e_gets_a_rule_without_ports_for_each_packet_type) {
  EXPECT_TRUE(make_hash_rules("net_ice").empty());
  std::set<std::pair<int, int>> packet_types;
  for (const HashRule& rule : make_hash_rules("net_i40e")) {
    packet_types.emplace(rule.pattern[1].type, rule.pattern[2].type);
    EXPECT_EQ(rule.pattern.back().type, RTE_FLOW_ITEM_TYPE_END);
    EXPECT_EQ(
        rule.hashed_fields ^ RTE_ETH_RSS_L3_SRC_ONLY,
        rule.pattern[1].type == RTE_FLOW_ITEM_TYPE_IPV4 ? RTE_ETH_RSS_IPV4 : RTE_ETH_RSS_IPV6);
  }
  EXPECT_EQ(packet_types.size(), 8U);
}

}  // namespace
}  // namespace flowring::bridge::dpdk
