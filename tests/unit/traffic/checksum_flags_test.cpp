#include "traffic/bridge/dpdk/checksum_flags.h"

#include <gtest/gtest.h>

namespace flowring::bridge::dpdk {
namespace {

bool is_trusted(std::uint32_t packet_type, std::uint64_t flags = RTE_MBUF_F_RX_L4_CKSUM_GOOD) {
  rte_mbuf buffer{};
  buffer.packet_type = RTE_PTYPE_L2_ETHER | RTE_PTYPE_L3_IPV4 | packet_type;
  buffer.ol_flags = flags;
  return is_checksum_verified(buffer);
}

TEST(ChecksumFlagsTest, good_flag_counts_only_for_unfragmented_tcp_and_udp) {
  EXPECT_TRUE(is_trusted(RTE_PTYPE_L4_TCP));
  EXPECT_TRUE(is_trusted(RTE_PTYPE_L4_UDP));
  for (const std::uint32_t type :
       {RTE_PTYPE_UNKNOWN, RTE_PTYPE_L4_ICMP, RTE_PTYPE_L4_FRAG, RTE_PTYPE_L4_SCTP,
        RTE_PTYPE_L4_NONFRAG, RTE_PTYPE_L4_UDP | RTE_PTYPE_TUNNEL_VXLAN | RTE_PTYPE_INNER_L4_TCP}) {
    EXPECT_FALSE(is_trusted(type)) << "packet_type=" << type;
  }
}

TEST(ChecksumFlagsTest, unknown_or_bad_checksum_is_not_verified) {
  EXPECT_FALSE(is_trusted(RTE_PTYPE_L4_TCP, RTE_MBUF_F_RX_L4_CKSUM_UNKNOWN));
  EXPECT_FALSE(is_trusted(RTE_PTYPE_L4_TCP, RTE_MBUF_F_RX_L4_CKSUM_BAD));
  EXPECT_FALSE(
      is_trusted(RTE_PTYPE_L4_TCP, RTE_MBUF_F_RX_L4_CKSUM_GOOD | RTE_MBUF_F_RX_IP_CKSUM_BAD));
}

}  // namespace
}  // namespace flowring::bridge::dpdk
