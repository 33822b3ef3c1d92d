// The part of PacketRouter that gives pending packets back to an embedding client.

#include <cstring>

#include "packet/packet_kind.h"
#include "steering/packet_router.h"

namespace flowring {
namespace {

template <typename Address>
void restore_descriptor(const FlowHasher& hasher, const std::byte* source, std::uint32_t extension,
                        std::byte* target) {
  const Request<Address> request =
      hasher.restore_request(*reinterpret_cast<const StoredRequest<Address>*>(source));
  FlowKey<Address> key = request.key;
  if (request.is_reversed()) {
    std::swap(key.low_address, key.high_address);
    std::swap(key.low_port, key.high_port);
  }
  Descriptor<Address> descriptor{key.low_address,    key.high_address, key.low_port,
                                 key.high_port,      key.zone,         key.protocol,
                                 request.get_kind(), request.sequence, extension};
  set_kind(descriptor, descriptor.kind, request.is_authenticated);
  std::memcpy(target, &descriptor, sizeof descriptor);
}

}  // namespace

void PacketRouter::restore_descriptors(
    const std::function<std::byte*(std::uint32_t, std::uint32_t)>& get_target) {
  const std::span batches = context_.pool.get_batches();
  for (std::uint32_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
    const RequestBatch& batch = batches[batch_index];
    const auto restore =
        batch.is_ipv6() ? restore_descriptor<Ipv6Address> : restore_descriptor<Ipv4Address>;
    for (std::uint64_t mask = batch.pending_mask; mask != 0; mask &= mask - 1) {
      const std::uint32_t offset = std::countr_zero(mask);
      const PendingPacket packet =
          PendingPacket(batch_index, batch.is_ipv6()).select_packet(offset, 0);
      const PacketKind kind = context_.pool.get_request(packet).get_kind();
      restore(hasher_, batch.get_packet_bytes(offset),
              context_.pool.get_origins().get_extension(packet, kind),
              get_target(batch.batch_id, offset));
    }
  }
}

}  // namespace flowring
