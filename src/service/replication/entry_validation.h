#pragma once

#include <bit>

#include "conntrack/tracker.h"

// Generations differ between cards, so an EntryItem's argument names the policy that permits its
// record by the version, or is 0. For a side generation, its top two bits are one more than the
// side.

namespace flowring {

inline constexpr unsigned kValidationSideShift = 30;

inline std::uint32_t encode_validation(const RecordValue& value, const TrackerRules& rules) {
  if (value.policy_generation == rules.policy_generation) [[likely]] {
    return rules.policy_version;
  }
  if (const auto side = TrackerRules::find_forward_side(value, rules.policy_generation);
      side && rules.has_sides) {
    return rules.policy_version + ((*side + 1) << kValidationSideShift);
  }
  return rules.is_validated(value) ? rules.policy_version : 0;
}

/// Returns the record's generation on this card.
inline std::uint8_t decode_validation(std::uint32_t argument, const TrackerRules& rules) {
  if (argument == rules.policy_version) [[likely]] {
    return rules.policy_generation;
  }
  const std::uint32_t side = std::rotr(argument - rules.policy_version, kValidationSideShift) - 1;
  return side <= 1 && rules.has_sides
             ? TrackerRules::get_side_generation(rules.policy_generation, side)
             : 0;
}

}  // namespace flowring
