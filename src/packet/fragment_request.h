#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "flowring/verdict.h"
#include "packet/flow_key.h"
#include "packet/fragment_header.h"

// What clients ask of a datagram's owner. See "Fragments" in docs/protocol.md.
//
// A request travels as an Ipv6Descriptor of the kind kFragmentRequest, whatever the family of its
// datagram. The bytes that make an IPv6 request's KeyRemainder, and `sequence`, hold a
// FragmentRequest. The other bytes of the key hold a DatagramDigest, and only they make the FlowId.

namespace flowring {

/// A collision-resistant hash of a DatagramKey and an input group.
using DatagramDigest = std::array<std::uint8_t, 14>;

struct FragmentRequest {
  enum class Type : std::uint8_t {
    /// The reply is the datagram's verdict, or to its first fragment one of the two codes below.
    kAdd = 0,
    /// As kAdd, for a first fragment whose client has decided the datagram.
    kPublish = 1,
    /// Takes the fragments of `part_id` from incomplete datagrams. Those get kWithdrawnReply.
    kWithdraw = 2,
    /// As kPublish, if the owner has the fragment of `part_id`, and otherwise without effect. No
    /// result waits for it, so it can arrive after the identifier's reuse.
    kReject = 3,
  };

  Type type = Type::kAdd;
  bool is_ipv6 = false;
  /// Names the fragments of one datagram at one client, which have distinct offsets.
  std::uint64_t part_id = 0;
  /// Without `datagram_id`, `splits_tcp_header` and `tcp_bytes`.
  FragmentHeader header{};
  /// Of kPublish and kReject.
  Verdict verdict{};
};

/// Replies that no application sees. FragmentSet::is_corrupt() selects one of the first two.
inline constexpr Verdict kIntactDatagramReply = make_verdict(Action::kSkip, Reason::kEstablished);
inline constexpr Verdict kCorruptDatagramReply = make_verdict(Action::kSkip, Reason::kInvalid);
inline constexpr Verdict kWithdrawnReply = make_verdict(Action::kSkip, Reason::kUnknown);

/// The verdict of a fragment whose datagram stays incomplete.
inline constexpr Verdict kOrphanFragmentVerdict = make_verdict(Action::kDrop, Reason::kUnknown);

Ipv6Descriptor encode_fragment_request(const DatagramDigest& digest,
                                       const FragmentRequest& request);

/// Returns nullopt if a field is out of range.
std::optional<FragmentRequest> decode_fragment_request(const Ipv6Request& request);

}  // namespace flowring
