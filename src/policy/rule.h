#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "policy/interval_set.h"
#include "policy/token.h"

namespace flowring::policy {

/// Indexes Rule::fields.
enum Field : std::uint8_t {
  kSourceAddress,
  kDestinationAddress,
  /// The first 16 bits of the transport header: for ICMP, `type << 8 | code`.
  kSourcePort,
  kDestinationPort,
  kZone,
  kProtocol,
  kState,
  kFamily,
  /// A name's bytes, most significant first, so that a trailing wildcard is an interval.
  kInputName,
  kInputGroup,
  kOutputName,
  kOutputGroup,
  kFieldCount,
};

/// The fields with enough distinct values to separate many rules.
inline constexpr std::array kSelectiveFields{kDestinationAddress, kSourceAddress, kDestinationPort,
                                             kSourcePort, kZone};

/// Packs a match so that the lowest result is that of the first rule.
constexpr std::uint32_t encode_result(std::size_t rule_index, bool is_accepted) {
  return static_cast<std::uint32_t>(rule_index) << 1U | (is_accepted ? 1U : 0U);
}
constexpr PolicyMatch decode_result(std::uint32_t result) {
  return {(result & 1U) != 0, result >> 1U};
}

/// The value of both port fields in a packet without a transport header.
inline constexpr std::uint32_t kAbsentPort = 1U << 16U;

/// Matches a packet if every field's value is in the corresponding set.
struct Rule {
  std::array<IntervalSet, kFieldCount> fields;
  /// Empty for a rule without a verdict, which decides no packet.
  std::optional<bool> is_accepted;
  Token source;

  /// True if any field from `first` to `last` excludes a value.
  bool tests_fields(Field first, Field last) const {
    return !std::all_of(&fields[first], &fields[last] + 1,
                        [](const IntervalSet& set) { return set.contains(0, kMaxFieldValue); });
  }
  bool tests_devices() const { return tests_fields(kInputName, kOutputGroup); }

  bool applies_to_family(std::uint8_t family) const {
    return is_accepted.has_value() && fields[kFamily].contains(family);
  }
};

}  // namespace flowring::policy
