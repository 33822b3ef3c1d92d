#pragma once

#include <rte_ethdev.h>

#include <cstdint>

namespace flowring::bridge::dpdk {

/// Returns the RSS fields, among a device's `supported_fields`, that select a receive queue. With
/// the destination, two queues can interleave the datagrams of one source: see
/// make_fanout_program().
inline std::uint64_t select_hashed_fields(std::uint64_t supported_fields) {
  const std::uint64_t packet_types = supported_fields & RTE_ETH_RSS_IP;
  return packet_types == 0 ? 0 : packet_types | (supported_fields & RTE_ETH_RSS_L3_SRC_ONLY);
}

}  // namespace flowring::bridge::dpdk
