#pragma once

#include <rte_mbuf_core.h>
#include <rte_mbuf_ptype.h>

#include <cstdint>

namespace flowring::bridge::dpdk {

/// ixgbe, i40e and ice report a good transport checksum whenever they saw no error, also if they
/// verified none. For a tunnel, the flag may describe the inner packet.
inline bool is_checksum_verified(const rte_mbuf& buffer) {
  const std::uint32_t type = buffer.packet_type & (RTE_PTYPE_L4_MASK | RTE_PTYPE_TUNNEL_MASK);
  // RTE_MBUF_F_RX_L4_CKSUM_NONE, which means verified by other means, includes the first flag.
  return (buffer.ol_flags & RTE_MBUF_F_RX_L4_CKSUM_GOOD) != 0 &&
         (buffer.ol_flags & RTE_MBUF_F_RX_IP_CKSUM_MASK) != RTE_MBUF_F_RX_IP_CKSUM_BAD &&
         (type == RTE_PTYPE_L4_TCP || type == RTE_PTYPE_L4_UDP);  // A fragment has neither type.
}

}  // namespace flowring::bridge::dpdk
