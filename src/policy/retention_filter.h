#pragma once

#include "policy/ruleset.h"

namespace flowring::policy {

/// Returns a ruleset made of the rules that differ. If both it and `previous` accept a query, so
/// does `next`. The texts of both arguments must outlive the result.
Ruleset make_retention_filter(const Ruleset& previous, const Ruleset& next);

}  // namespace flowring::policy
