#pragma once

#include <array>
#include <string>
#include <vector>

#include "policy/data_type.h"
#include "policy/rule.h"

namespace flowring::policy {

/// Per-family arrays are in this order.
inline constexpr std::array<std::uint8_t, 2> kAddressFamilies{kIpv4Family, kIpv6Family};
template <typename Address>
inline constexpr std::size_t kFamilyIndex = sizeof(Address) == sizeof(Ipv4Address) ? 0 : 1;

/// The meaning of a policy text, which must outlive it: the first matching rule decides.
struct Ruleset {
  std::vector<Rule> rules;
  std::array<bool, kAddressFamilies.size()> is_accepted_by_default{true, true};
  std::vector<std::string> warnings;
};

/// Throws PolicyError.
Ruleset parse_ruleset(std::string_view text);

}  // namespace flowring::policy
