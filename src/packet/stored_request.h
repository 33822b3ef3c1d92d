#pragma once

#include <cstdint>

#include "packet/flow_key.h"

namespace flowring {

/// A packet as a router keeps it, without an IPv6 key's remainder.
struct ShortRequest {
  FlowId id;
  std::uint32_t sequence;
  /// As FlowKey::flags.
  std::uint8_t flags;
  std::uint8_t reserved;
  /// 1 for IPv6 to or from the DNS port. Such a packet usually has no record.
  std::uint16_t needs_remainder;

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
