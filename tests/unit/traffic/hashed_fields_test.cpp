#include "traffic/bridge/dpdk/hashed_fields.h"

#include <gtest/gtest.h>

namespace flowring::bridge::dpdk {
namespace {

TEST(HashedFieldsTest, source_address_alone_selects_the_queue_if_the_device_can) {
  EXPECT_EQ(select_hashed_fields(UINT64_MAX), RTE_ETH_RSS_IP | RTE_ETH_RSS_L3_SRC_ONLY);
  EXPECT_EQ(select_hashed_fields(RTE_ETH_RSS_IP | RTE_ETH_RSS_UDP), RTE_ETH_RSS_IP);
  EXPECT_EQ(select_hashed_fields(RTE_ETH_RSS_UDP | RTE_ETH_RSS_L3_SRC_ONLY), 0);
}

}  // namespace
}  // namespace flowring::bridge::dpdk
