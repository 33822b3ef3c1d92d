// The part of PacketRouter that gives pending packets back to an embedding client.

#include <cstring>

#include "packet/packet_kind.h"
#include "steering/packet_router.h"

namespace flowring {
namespace {

template <typename Address>
void restore_descriptor(const FlowHasher& hasher, const std::byte* source, std::byte* target) {
  const Request<Address> request =
      hasher.restore_request(*reinterpret_cast<const StoredRequest<Address>*>(source));
  FlowKey<Address> key = request.key;
  if (request.is_reversed()) {
    std::swap(key.low_address, key.high_address);
    std::swap(key.low_port, key.high_port);
  }
  Descriptor<Address> descriptor{key.low_address,    key.high_address, key.low_port,
                                 key.high_port,      key.zone,         key.protocol,
                                 request.get_kind(), request.sequence, 0};
  set_kind(descriptor, descriptor.kind, request.is_authenticated);
  std::memcpy(target, &descriptor, sizeof descriptor);
}

}  // namespace

void PacketRouter::restore_descriptors(
    const std::function<std::byte*(std::uint32_t, std::uint32_t)>& get_target) {
  for (const RequestBatch& batch : context_.pool.get_batches()) {
    const auto restore =
        batch.is_ipv6() ? restore_descriptor<Ipv6Address> : restore_descriptor<Ipv4Address>;
    for (std::uint64_t mask = batch.pending_mask; mask != 0; mask &= mask - 1) {
      const std::uint32_t offset = std::countr_zero(mask);
      restore(hasher_, batch.get_packet_bytes(offset), get_target(batch.batch_id, offset));
    }
  }
}

}  // namespace flowring
