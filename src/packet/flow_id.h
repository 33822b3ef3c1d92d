#pragma once

#include <array>
#include <cstdint>
#include <type_traits>

#include "base/partition.h"
#include "flowring/descriptor.h"

namespace flowring {

template <typename Address>
inline constexpr bool kIsIpv6 = std::is_same_v<Address, Ipv6Address>;

/// A keyed pseudorandom function of a flow key, which identifies the flow. See FlowHasher.
struct FlowId {
  std::array<std::uint64_t, 2> words;

  FlowHash get_hash() const { return words[0] >> 32U; }
  /// Returns the position within the partition, whose high half is the low half of get_hash().
  std::uint32_t get_position() const { return words[0] >> 16U; }

  bool operator==(const FlowId& other) const {
    return ((words[0] ^ other.words[0]) | (words[1] ^ other.words[1])) == 0;
  }
};

/// The bytes that give the whole key of an IPv6 flow, together with its FlowId.
struct KeyRemainder {
  std::array<std::uint8_t, 8> high_address_prefix;
  Ipv6Address low_address;
};

/// The whole key of an IPv6 flow.
struct SplitKey {
  FlowId id;
  KeyRemainder remainder;
};

static_assert(sizeof(FlowId) == 16 && sizeof(KeyRemainder) == 24);

}  // namespace flowring
