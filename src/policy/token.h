#pragma once

#include <cstddef>
#include <string_view>

#include "policy/policy.h"

namespace flowring::policy {

/// A part of the policy text, which must outlive it.
struct Token {
  std::string_view text;
  std::size_t line = 0;
};

[[noreturn]] inline void throw_error(const Token& token, std::string_view reason) {
  throw PolicyError(token.line, token.text, reason);
}

}  // namespace flowring::policy
