#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "policy/token.h"

namespace flowring::policy {

inline constexpr std::size_t kMaxRuleCount = 32'768;
/// Matches in one rule.
inline constexpr std::size_t kMaxMatchCount = 32;
/// Chains in one table.
inline constexpr std::size_t kMaxChainCount = 256;
/// Values in the whole policy. Each use of a variable or named set counts all of its values.
inline constexpr std::size_t kMaxValueCount = 1'000'000;
/// Sets within sets, directly or through variables.
inline constexpr std::size_t kMaxNestingDepth = 16;
/// The bit vectors of one packet field in one address family.
inline constexpr std::size_t kMaxFieldIndexBytes = std::size_t{16} << 20U;

/// Throws a PolicyError at `token` if `value` exceeds `limit`.
inline void check_limit(const Token& token, std::string_view name, std::size_t value,
                        std::size_t limit) {
  if (value > limit) {
    throw_error(token, std::string(name) + "=" + std::to_string(value) + " exceeds the limit of " +
                           std::to_string(limit));
  }
}

}  // namespace flowring::policy
