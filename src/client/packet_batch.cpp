#include "client/packet_batch.h"

#include <cstddef>

#include "packet/flow_key.h"

namespace flowring {

std::uint8_t& PacketBatch::get_flags(std::uint32_t offset) const {
  const std::size_t kind_offset =
      is_ipv6() ? offsetof(Ipv6Descriptor, kind) : offsetof(Ipv4Descriptor, kind);
  return reinterpret_cast<std::uint8_t&>(get_packet_bytes(offset)[kind_offset]);
}

void PacketBatch::prepare_resend() {
  PacketBatch packed;
  for (std::uint64_t mask = pending_mask; mask != 0; mask &= mask - 1) {
    std::uint64_t packet_bit = mask & -mask;
    const bool is_step = (step_mask & packet_bit) != 0;
    const ResultGroup group = take_first_run(packet_bit, {});
    packed.append_packets({group.first_packet_id + std::countr_zero(group.packet_mask)}, 1,
                          is_step);
  }
  pack_pending_packets(storage.get());
  numbers.keep_packets(pending_mask);
  count = packed.count;
  step_mask = packed.step_mask;
  first_run_ids = packed.first_run_ids;
  run_mask = packed.run_mask;
  run_ids = std::move(packed.run_ids);
  pending_mask = stored_mask = packed.pending_mask;
}

void PacketBatch::mark_resent(std::uint64_t packet_mask) {
  is_resent = true;
  for (; packet_mask != 0; packet_mask &= packet_mask - 1) {
    get_flags(std::countr_zero(packet_mask)) |= FlowKey<Ipv4Address>::kResentFlag;
  }
}

}  // namespace flowring
