#pragma once

#include <cstring>
#include <span>

#include "conntrack/record_summary.h"
#include "flowring/client.h"

namespace flowring {

/// Calls `visit(const Descriptor<Address>&)` with the record's tuple, and returns its result.
template <typename Visitor>
auto visit_descriptor(const RecordSummary& record, PacketKind kind, Visitor&& visit) {
  const auto make_descriptor = [&]<typename Address>(Address empty_address) {
    Descriptor<Address> descriptor{empty_address,
                                   empty_address,
                                   record.source_port,
                                   record.destination_port,
                                   record.zone,
                                   record.protocol,
                                   kind,
                                   0,
                                   0};
    std::memcpy(&descriptor.source_address, &record.source_address, sizeof(Address));
    std::memcpy(&descriptor.destination_address, &record.destination_address, sizeof(Address));
    return descriptor;
  };
  return record.ip_version == 4 ? visit(make_descriptor(Ipv4Address{}))
                                : visit(make_descriptor(Ipv6Address{}));
}

/// Returns once every tuple of `records` is absent from its owner and its replicas. A deletion that
/// is refused or times out is repeated. Throws std::runtime_error if that keeps happening.
void delete_records(Client& client, std::span<const RecordSummary> records);

}  // namespace flowring
