#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "policy/rule.h"

namespace flowring::policy {

/// Returns the indexes of the rules that apply to `family`, in the order of their classifier bits.
/// Indexes ascend within each block of kRulesPerBlock. Rules that are selective in the same field
/// share blocks, so that one rule's wildcard does not make a block a candidate for every packet.
std::vector<std::uint32_t> compute_rule_order(std::span<const Rule> rules, std::uint8_t family);

}  // namespace flowring::policy
