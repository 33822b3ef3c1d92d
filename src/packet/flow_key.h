#pragma once

#include <immintrin.h>

#include <cstdint>
#include <cstring>

#include "flowring/descriptor.h"
#include "packet/flow_id.h"

namespace flowring {

/// A tuple with its endpoints in canonical order, so both directions have the same key.
/// It has the layout of the start of a Descriptor.
template <typename Address>
struct FlowKey {
  static constexpr std::uint8_t kKindMask = 0x3F;
  /// An earlier attempt of this packet may have been applied.
  static constexpr std::uint8_t kResentFlag = 0x40;
  /// The packet travels from the high endpoint to the low one.
  static constexpr std::uint8_t kReversedFlag = 0x80;

  Address low_address;
  Address high_address;
  std::uint16_t low_port;
  std::uint16_t high_port;
  std::uint16_t zone;
  std::uint8_t protocol;
  std::uint8_t flags;
};

/// Compares two keys in full, ignoring `flags`.
template <typename Address>
inline bool is_same_flow(const FlowKey<Address>& left, const FlowKey<Address>& right) {
  constexpr auto kLastWordMask = (std::int64_t{1} << 56U) - 1;
  const auto compute_difference = [&](std::size_t offset) {
    __m128i left_block;
    __m128i right_block;
    std::memcpy(&left_block, reinterpret_cast<const char*>(&left) + offset, sizeof left_block);
    std::memcpy(&right_block, reinterpret_cast<const char*>(&right) + offset, sizeof right_block);
    return left_block ^ right_block;
  };
  const __m128i last_block_mask = _mm_set_epi64x(kLastWordMask, -1);
  if constexpr (sizeof left == 16) {
    return _mm_testz_si128(compute_difference(0), last_block_mask) != 0;
  } else {
    const __m128i difference = compute_difference(0) | compute_difference(16) |
                               (compute_difference(sizeof left - 16) & last_block_mask);
    return _mm_testz_si128(difference, difference) != 0;
  }
}

inline KeyRemainder get_remainder(const FlowKey<Ipv4Address>& /*key*/) { return {}; }
inline KeyRemainder get_remainder(const FlowKey<Ipv6Address>& key) {
  KeyRemainder remainder{{}, key.low_address};
  std::memcpy(&remainder.high_address_prefix, &key.high_address,
              sizeof remainder.high_address_prefix);
  return remainder;
}

inline bool has_remainder(const FlowKey<Ipv6Address>& key, const KeyRemainder& remainder) {
  return std::memcmp(&key.low_address, &remainder.low_address, sizeof key.low_address) == 0 &&
         std::memcmp(&key.high_address, &remainder.high_address_prefix,
                     sizeof remainder.high_address_prefix) == 0;
}

/// A packet with its whole key, as the tracker decides it.
template <typename Address>
struct Request {
  FlowKey<Address> key;
  FlowId id;
  std::uint32_t sequence;
  /// See kAuthenticationHeaderFlag.
  bool is_authenticated;
  /// Valid only for a kind with has_extension().
  std::uint32_t extension = 0;

  PacketKind get_kind() const {
    return static_cast<PacketKind>(key.flags & FlowKey<Address>::kKindMask);
  }
  bool is_resent() const { return (key.flags & FlowKey<Address>::kResentFlag) != 0; }
  bool is_reversed() const { return (key.flags & FlowKey<Address>::kReversedFlag) != 0; }
};

using Ipv4Request = Request<Ipv4Address>;
using Ipv6Request = Request<Ipv6Address>;
static_assert(sizeof(FlowKey<Ipv4Address>) == 16 && sizeof(FlowKey<Ipv6Address>) == 40);

}  // namespace flowring
