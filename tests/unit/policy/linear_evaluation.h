#pragma once

#include <netinet/in.h>

#include <algorithm>

#include "policy/address_value.h"
#include "policy/policy.h"
#include "policy/ruleset.h"

namespace flowring::policy {

/// The reference for the classifier: tries each rule in order.
template <typename Address>
PolicyMatch evaluate_linearly(const Ruleset& ruleset, const PolicyQuery<Address>& query) {
  const bool is_icmp = query.protocol == IPPROTO_ICMP || query.protocol == IPPROTO_ICMPV6;
  const std::uint32_t source_port =
      is_icmp ? query.icmp_type * 256U + query.icmp_code : query.source_port;
  std::array<FieldValue, kFieldCount> values{};
  values[kSourceAddress] = get_address_value(query.source_address);
  values[kDestinationAddress] = get_address_value(query.destination_address);
  values[kSourcePort] = query.has_transport_header ? source_port : kAbsentPort;
  values[kDestinationPort] = query.has_transport_header ? query.destination_port : kAbsentPort;
  values[kZone] = query.zone;
  values[kProtocol] = query.protocol;
  values[kState] = static_cast<unsigned>(query.state);
  values[kFamily] = kAddressFamilies[kFamilyIndex<Address>];
  values[kInputName] = get_address_value(query.device_path->input.name);
  values[kInputGroup] = query.device_path->input.group;
  values[kOutputName] = get_address_value(query.device_path->output.name);
  values[kOutputGroup] = query.device_path->output.group;
  std::uint32_t rule_index = 0;
  for (const Rule& rule : ruleset.rules) {
    if (rule.is_accepted &&
        std::equal(rule.fields.begin(), rule.fields.end(), values.begin(),
                   [](const IntervalSet& set, FieldValue value) { return set.contains(value); })) {
      return {*rule.is_accepted, rule_index};
    }
    ++rule_index;
  }
  return {ruleset.is_accepted_by_default[kFamilyIndex<Address>], rule_index};
}

}  // namespace flowring::policy
