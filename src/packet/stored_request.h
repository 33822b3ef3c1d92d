#pragma once

#include <cstdint>

#include "flowring/verdict.h"
#include "packet/flow_key.h"

namespace flowring {

/// Bits of a request's format.
namespace request_format {
inline constexpr std::uint8_t kIpv6 = 1;
/// The packet is not kData, is re-sent, or is IPv6 DNS, which usually has no record.
inline constexpr std::uint8_t kFull = 2;
inline constexpr std::uint8_t kHasSequence = 4;
/// With kFull: the request would be short, but its link has an Expansion for it.
inline constexpr std::uint8_t kExpanded = 8;
/// With kFull: an IPv6 packet with kAuthenticationHeaderFlag.
inline constexpr std::uint8_t kAuthenticated = 16;
inline constexpr std::uint8_t kReversed = FlowKey<Ipv4Address>::kReversedFlag;
}  // namespace request_format

/// A packet as a router keeps it, without an IPv6 key's remainder.
struct ShortRequest {
  FlowId id;
  std::uint32_t sequence;
  /// As FlowKey::flags.
  std::uint8_t flags;
  std::uint8_t format;
  /// See RequestBatch::other_mask.
  Verdict verdict;
  std::uint8_t reserved;

  void mark_resent() {
    flags |= FlowKey<Ipv4Address>::kResentFlag;
    format |= request_format::kFull;
  }
  PacketKind get_kind() const {
    return static_cast<PacketKind>(flags & FlowKey<Ipv4Address>::kKindMask);
  }
  bool is_resent() const { return (flags & FlowKey<Ipv4Address>::kResentFlag) != 0; }
};

template <typename Address>
struct StoredRequest : ShortRequest {};

template <>
struct StoredRequest<Ipv6Address> : ShortRequest {
  KeyRemainder remainder;
};

static_assert(sizeof(StoredRequest<Ipv4Address>) == sizeof(Ipv4Descriptor) &&
              sizeof(StoredRequest<Ipv6Address>) == sizeof(Ipv6Descriptor));

}  // namespace flowring
