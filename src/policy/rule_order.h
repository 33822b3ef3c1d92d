#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "policy/rule.h"

namespace flowring::policy {

/// Permutes the ascending rule indexes in `order` into the order of their classifier bits.
/// Indexes ascend within each block of kRulesPerBlock. Rules that are selective in the same field
/// share blocks, so that one rule's wildcard does not make a block a candidate for every packet.
std::vector<std::uint32_t> compute_rule_order(std::span<const Rule> rules,
                                              std::vector<std::uint32_t> order);

}  // namespace flowring::policy
