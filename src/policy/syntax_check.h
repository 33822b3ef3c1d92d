#pragma once

#include <string_view>
#include <vector>

#include "policy/policy_error.h"

namespace flowring::policy {

/// Returns the first error of each statement of `text` that is not nftables syntax. It looks up no
/// name and no value. The lines are those of `text`.
std::vector<PolicyMessage> find_syntax_errors(std::string_view text);

}  // namespace flowring::policy
