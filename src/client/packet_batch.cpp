#include "client/packet_batch.h"

#include <cstddef>

#include "packet/flow_key.h"

namespace flowring {

std::uint8_t& PacketBatch::get_flags(std::uint32_t offset) const {
  const std::size_t kind_offset =
      is_ipv6() ? offsetof(Ipv6Descriptor, kind) : offsetof(Ipv4Descriptor, kind);
  return reinterpret_cast<std::uint8_t&>(get_packet_bytes(offset)[kind_offset]);
}

void PacketBatch::list_pending_ids() {
  std::vector<std::uint64_t> pending_ids;
  // A queued batch may take further packets.
  pending_ids.reserve(session != nullptr ? std::popcount(pending_mask) : kCapacity);
  for (std::uint64_t mask = pending_mask; mask != 0; mask &= mask - 1) {
    pending_ids.push_back(get_packet_id(std::countr_zero(mask)));
  }
  packet_ids = std::move(pending_ids);
}

void PacketBatch::prepare_resend() {
  list_pending_ids();
  pack_pending_packets(storage.get());
  count = static_cast<std::uint16_t>(packet_ids.size());
  numbers.keep_packets(pending_mask);
  step_mask = _pext_u64(step_mask, pending_mask);
  pending_mask = stored_mask = make_prefix_mask(count);
}

void PacketBatch::mark_resent(std::uint64_t packet_mask) {
  is_resent = true;
  for (; packet_mask != 0; packet_mask &= packet_mask - 1) {
    get_flags(std::countr_zero(packet_mask)) |= FlowKey<Ipv4Address>::kResentFlag;
  }
}

}  // namespace flowring
