#pragma once

#include "flowring/descriptor.h"

namespace flowring {

/// Returns false for the auxiliary steps of a packet and for commands, so each packet counts once.
constexpr bool is_counted_packet(PacketKind kind) {
  return kind != PacketKind::kRelatedLookup && kind != PacketKind::kFragmentVerdict &&
         kind != PacketKind::kDeleteRecord;
}

/// Returns true if the policy alone decides the packet, without a record.
constexpr bool is_stateless(PacketKind kind) {
  return (kind >= PacketKind::kRelated && kind <= PacketKind::kUntracked) ||
         kind == PacketKind::kTruncated;
}

}  // namespace flowring
