#pragma once

#include <cstring>
#include <functional>
#include <span>
#include <vector>

#include "conntrack/loaded_record.h"
#include "flowring/client.h"
#include "packet/packet_kind.h"

namespace flowring {

/// `Address` must be that of the record's `ip_version`.
template <typename Address>
Descriptor<Address> make_command_descriptor(const RecordSummary& record, PacketKind kind) {
  Descriptor<Address> descriptor{{},
                                 {},
                                 record.source_port,
                                 record.destination_port,
                                 record.zone,
                                 record.protocol,
                                 kind,
                                 kind == PacketKind::kLoadRecord ? encode_loaded_record(record) : 0,
                                 0};
  std::memcpy(&descriptor.source_address, &record.source_address, sizeof(Address));
  std::memcpy(&descriptor.destination_address, &record.destination_address, sizeof(Address));
  set_kind(descriptor, kind, (record.status & RecordSummary::kAuthenticatedFlag) != 0);
  return descriptor;
}

/// Calls `visit(const Descriptor<Address>&)` with the record's tuple, and returns its result.
template <typename Visitor>
auto visit_descriptor(const RecordSummary& record, PacketKind kind, Visitor&& visit) {
  return record.ip_version == 4 ? visit(make_command_descriptor<Ipv4Address>(record, kind))
                                : visit(make_command_descriptor<Ipv6Address>(record, kind));
}

struct CommandOptions {
  /// Lowers the limit on outstanding commands, which delay packets. At least 64.
  std::size_t max_pending_count = SIZE_MAX;
  /// Polled. It may throw to abandon the commands.
  std::function<void()> check_interruption = [] {};
};

/// Sends a kDeleteRecord or kLoadRecord for each of `records`, and returns their verdicts, which
/// follow replication. A command is repeated if it times out, or is refused for another reason than
/// a full table. Throws std::runtime_error if that keeps happening. A command that has timed out
/// and then finds a record gets (accept, unknown). The `device_path_id` of a loaded record is a
/// path index of `client`.
std::vector<Verdict> run_record_commands(Client& client, PacketKind kind,
                                         std::span<const RecordSummary> records,
                                         const CommandOptions& options = {});

}  // namespace flowring
