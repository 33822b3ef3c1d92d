#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "flowring/descriptor.h"
#include "policy/interval_set.h"

namespace flowring::policy {

/// Returns an address as an integer, whose order is that of prefixes and ranges.
inline std::uint32_t get_address_value(const Ipv4Address& address) {
  return __builtin_bswap32(std::bit_cast<std::uint32_t>(address));
}

inline FieldValue get_address_value(const Ipv6Address& address) {
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(address);
  return FieldValue{__builtin_bswap64(words[0])} << 64U | __builtin_bswap64(words[1]);
}

}  // namespace flowring::policy
