#pragma once

#include <rte_ethdev.h>
#include <rte_flow.h>

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

namespace flowring::bridge::dpdk {

/// Returns the RSS fields, among a device's `supported_fields`, that select a receive queue. With
/// the destination, two queues can interleave the datagrams of one source: see
/// make_fanout_program().
inline std::uint64_t select_hashed_fields(std::uint64_t supported_fields) {
  const std::uint64_t packet_types = supported_fields & RTE_ETH_RSS_IP;
  return packet_types == 0 ? 0 : packet_types | (supported_fields & RTE_ETH_RSS_L3_SRC_ONLY);
}

/// A flow rule that selects the hashed fields of one packet type.
struct HashRule {
  std::array<rte_flow_item, 4> pattern;
  std::uint64_t hashed_fields;
};

/// Returns the rules that make a device hash the source address alone, if its driver needs them.
/// i40e hashes only the packet types that are enabled, and by default with their ports. A pattern
/// without a transport header selects fragments and all other protocols.
inline std::vector<HashRule> make_hash_rules(std::string_view driver_name) {
  std::vector<HashRule> rules;
  if (driver_name != "net_i40e") return rules;
  for (const rte_flow_item_type network : {RTE_FLOW_ITEM_TYPE_IPV4, RTE_FLOW_ITEM_TYPE_IPV6}) {
    for (const rte_flow_item_type transport : {RTE_FLOW_ITEM_TYPE_END, RTE_FLOW_ITEM_TYPE_TCP,
                                               RTE_FLOW_ITEM_TYPE_UDP, RTE_FLOW_ITEM_TYPE_SCTP}) {
      HashRule& rule = rules.emplace_back();
      rule.pattern[0].type = RTE_FLOW_ITEM_TYPE_ETH;
      rule.pattern[1].type = network;
      rule.pattern[2].type = transport;
      rule.pattern[3].type = RTE_FLOW_ITEM_TYPE_END;
      rule.hashed_fields =
          RTE_ETH_RSS_L3_SRC_ONLY |
          (network == RTE_FLOW_ITEM_TYPE_IPV4 ? RTE_ETH_RSS_IPV4 : RTE_ETH_RSS_IPV6);
    }
  }
  return rules;
}

}  // namespace flowring::bridge::dpdk
