#pragma once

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
  kFieldCount,
};

/// The value of both port fields in a packet without a transport header.
inline constexpr std::uint32_t kAbsentPort = 1U << 16U;

/// Matches a packet if every field's value is in the corresponding set.
struct Rule {
  std::array<IntervalSet, kFieldCount> fields;
  /// Empty for a rule without a verdict, which decides no packet.
  std::optional<bool> is_accepted;
  Token source;

  bool applies_to_family(std::uint8_t family) const {
    return is_accepted.has_value() && fields[kFamily].contains(family);
  }
};

}  // namespace flowring::policy
