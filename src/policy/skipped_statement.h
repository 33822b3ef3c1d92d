#pragma once

#include <cstdint>
#include <optional>

#include "policy/token.h"

namespace flowring::policy {

enum class StatementKind : std::uint8_t { kRule, kSetStatement, kElements, kObject };

/// Checks a statement that the grammar skips for the mistakes that would make it hide other
/// statements: an open bracket or string, or a reserved word that starts another declaration.
std::optional<PolicyMessage> find_structure_error(const Token& statement, StatementKind kind);

/// Returns the first word of `statement` that is not nftables syntax. The statement must have no
/// structure error.
std::optional<Token> find_syntax_error(const Token& statement, StatementKind kind);

}  // namespace flowring::policy
