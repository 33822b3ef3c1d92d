#include "service/flow_log/packet_logger.h"

#include "conntrack/record_policy.h"

namespace flowring {
namespace {

/// Returns the tuple in the packet's own direction.
template <typename Address>
RecordSummary summarize_packet(const Request<Address>& request) {
  const PolicyQuery<Address> query =
      make_query(request.key, request.is_reversed(), kUnnamedDevicePath, TrackingState::kNew,
                 request.get_kind());
  RecordSummary summary{.source_port = query.source_port,
                        .destination_port = query.destination_port,
                        .zone = query.zone,
                        .protocol = query.protocol,
                        .ip_version = kIsIpv6<Address> ? 6 : 4};
  std::memcpy(summary.source_address.data(), &query.source_address, sizeof(Address));
  std::memcpy(summary.destination_address.data(), &query.destination_address, sizeof(Address));
  if (request.get_kind() == PacketKind::kIcmpReply) {
    summary.source_port = query.destination_port;  // The identifier.
    summary.destination_port = make_icmp_port(query.icmp_type, query.icmp_code);
  }
  return summary;
}

}  // namespace

template <typename Address>
void PacketLogger::add_records(std::span<const std::uint32_t> log_indexes,
                               const Request<Address>& request, DevicePathId path_id,
                               Verdict verdict, TimePoint now) const {
  const RecordSummary summary = summarize_packet(request);
  for (const std::uint32_t log_index : log_indexes) {
    const LogStatement& statement = rules_.policy->get_logs()[log_index];
    flow_log_.add_packet(
        store_.get_header(store_.to_partition(request.id)), summary,
        {rules_.get_device_path(path_id),
         static_cast<std::uint32_t>(rules_.policy->get_rule_line(statement.rule_index)), verdict},
        statement.prefix, now);
  }
}

template void PacketLogger::add_records(std::span<const std::uint32_t>, const Ipv4Request&,
                                        DevicePathId, Verdict, TimePoint) const;
template void PacketLogger::add_records(std::span<const std::uint32_t>, const Ipv6Request&,
                                        DevicePathId, Verdict, TimePoint) const;

}  // namespace flowring
