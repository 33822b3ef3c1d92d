#include "simulation/checks/history.h"

#include "simulation/runtime/environment.h"

namespace flowring::simulation {

std::string format_verdict(Verdict verdict) {
  return fmt::format("{}/{}", to_string(get_action(verdict)), to_string(get_reason(verdict)));
}

std::string format_operation(const Flow& flow, const Operation& operation) {
  static const std::map<PacketKind, std::string_view> kind_names = {
      {PacketKind::kData, "data"},
      {PacketKind::kTcpSyn, "SYN"},
      {PacketKind::kTcpSynAck, "SYN-ACK"},
      {PacketKind::kTcpFin, "FIN"},
      {PacketKind::kTcpRst, "RST"},
      {PacketKind::kTcpRstAtSegmentEnd, "RST at segment end"},
      {PacketKind::kRelatedLookup, "lookup"},
      {PacketKind::kDeleteRecord, "delete"}};
  return fmt::format(
      "flow {} ({}, partition {}): {} {} from the {} on ingress {} during {:.3f}-{:.3f} ms: {}{}{}",
      flow.index, std::array{"TCP", "UDP"}[static_cast<std::size_t>(flow.type)], flow.partition,
      kind_names.at(operation.packet.kind), operation.packet.sequence,
      operation.packet.is_from_server ? "server" : "client", operation.ingress_id,
      to_milliseconds(operation.start_time), to_milliseconds(operation.end_time),
      operation.verdict ? format_verdict(*operation.verdict) : "no result",
      operation.is_resent ? ", re-sent" : "",
      operation.is_resent_by_client ? " by the client" : "");
}

}  // namespace flowring::simulation
