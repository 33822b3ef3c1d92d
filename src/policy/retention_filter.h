#pragma once

#include <optional>

#include "policy/ruleset.h"

namespace flowring::policy {

/// Returns a ruleset made of the rules that differ. If both it and `previous` accept a query, so
/// does `next`. The texts of both arguments must outlive the result.
Ruleset make_retention_filter(const Ruleset& previous, const Ruleset& next);

/// For two policies that differ only in their stored sets. Returns a ruleset that drops the queries
/// with an added or deleted address, or nothing if there are many of those.
std::optional<Ruleset> make_element_filter(const StoredSets& previous, const StoredSets& next);

}  // namespace flowring::policy
