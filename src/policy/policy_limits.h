#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "policy/token.h"

namespace flowring::policy {

/// As written, and again after the expansion of chains, maps and concatenations.
inline constexpr std::size_t kMaxRuleCount = 32'768;
/// Matches in one rule.
inline constexpr std::size_t kMaxMatchCount = 32;
/// Chains in one table.
inline constexpr std::size_t kMaxChainCount = 4096;
/// Values in the text, and in one set after the expansion of its variables.
inline constexpr std::size_t kMaxLiteralCount = 4'000'000;
/// Values in the classifier. Each use of a variable or named set counts all of its values.
inline constexpr std::size_t kMaxValueCount = 1'000'000;
/// Of sets and variables, of jumps, and of included files.
inline constexpr std::size_t kMaxNestingDepth = 16;
/// The bit vectors of one packet field in one address family.
inline constexpr std::size_t kMaxFieldIndexBytes = std::size_t{16} << 20U;
/// That of Linux.
inline constexpr std::size_t kMaxLogPrefixLength = 127;

inline constexpr std::size_t kMaxErrorCount = 1000;

/// Ends the search for further errors.
class LimitError : public PolicyError {
 public:
  using PolicyError::PolicyError;
};

/// Throws a LimitError at `token` if `value` exceeds `limit`.
inline void check_limit(const Token& token, std::string_view name, std::size_t value,
                        std::size_t limit) {
  if (value > limit) {
    throw LimitError(token.line, token.text,
                     std::string(name) + "=" + std::to_string(value) + " exceeds the limit of " +
                         std::to_string(limit));
  }
}

}  // namespace flowring::policy
