#pragma once

#include <optional>

#include "policy/token.h"

namespace flowring::policy {

/// Checks a statement that the grammar skips for the mistakes that would make it hide other
/// statements: an open bracket or string, or a reserved word that starts another declaration.
std::optional<PolicyMessage> find_structure_error(const Token& statement, bool is_object);

}  // namespace flowring::policy
