#include "packet/sctp_header.h"

namespace flowring {
namespace {

struct ChunkClass {
  PacketKind kind;
  /// In a bundle, the first chunk of the highest priority determines the packet's kind.
  int priority;
};

/// The chunk types are those of RFC 9260, section 3.2.
ChunkClass classify_chunk(PacketView chunk) {
  const bool is_reflected = (chunk.read_uint8(1) & 1U) != 0;
  switch (chunk.read_uint8(0)) {
    case 1:
      return {PacketKind::kSctpInit, 4};
    case 2:
      return {PacketKind::kSctpInitAck, 4};
    case 4:  // Passes with any tag, which must not extend to the other chunks of its packet.
      return {PacketKind::kSctpHeartbeatRequest, 1};
    case 5:
      return {PacketKind::kSctpHeartbeatAck, 3};
    case 6:
      return {is_reflected ? PacketKind::kSctpReflected : PacketKind::kSctpAbort, 5};
    case 7:
      return {PacketKind::kSctpShutdown, 4};
    case 8:
      return {PacketKind::kSctpShutdownAck, 4};
    case 9:
      return {PacketKind::kSctpError, 3};
    case 10:
      return {PacketKind::kSctpCookieEcho, 4};
    case 11:
      return {PacketKind::kSctpCookieAck, 4};
    case 14:
      return {is_reflected ? PacketKind::kSctpReflectedShutdownComplete
                           : PacketKind::kSctpShutdownComplete,
              4};
    default:
      return {PacketKind::kSctpPayload, 2};
  }
}

bool has_initiate_tag(PacketKind kind) {
  return kind == PacketKind::kSctpInit || kind == PacketKind::kSctpInitAck;
}

/// Returns kInvalid if there is no chunk, or if the captured chunks may not be bundled.
PacketKind classify_chunks(PacketView chunks) {
  constexpr std::size_t kChunkHeaderLength = 4;
  ChunkClass packet_class = {PacketKind::kInvalid, 0};
  bool must_be_alone = false;
  bool has_heartbeat = false;
  for (bool is_first = true; chunks.get_captured_length() >= kChunkHeaderLength; is_first = false) {
    const auto [kind, priority] = classify_chunk(chunks);
    const std::size_t length = chunks.read_uint16(2);
    must_be_alone |= has_initiate_tag(kind) || kind == PacketKind::kSctpShutdownComplete ||
                     kind == PacketKind::kSctpReflectedShutdownComplete;
    const bool must_be_first =
        must_be_alone || kind == PacketKind::kSctpCookieEcho || kind == PacketKind::kSctpCookieAck;
    if (length == 0 || (must_be_first && !is_first)) {
      return PacketKind::kInvalid;
    }
    has_heartbeat |= kind == PacketKind::kSctpHeartbeatRequest;
    if (priority > packet_class.priority) {
      packet_class = {kind, priority};
    }
    chunks = chunks.get_suffix((length + 3) / 4 * 4);
  }
  return has_heartbeat && packet_class.kind == PacketKind::kSctpPayload
             ? PacketKind::kSctpBundledHeartbeat
             : packet_class.kind;
}

}  // namespace

TransportHeader parse_sctp_header(const TransportSegment& segment, PortPair ports) {
  constexpr std::size_t kHeaderLength = 12;
  constexpr std::size_t kInitChunkLength = 20;
  const std::uint32_t verification_tag = read_sctp_verification_tag(segment);
  const PacketView chunks = segment.bytes.get_suffix(kHeaderLength);
  const PacketKind kind = classify_chunks(chunks);
  if (!has_initiate_tag(kind)) {
    return {ports, kind, verification_tag};
  }
  if ((chunks.get_length() < kInitChunkLength && !segment.is_fragment) ||
      (kind == PacketKind::kSctpInit && verification_tag != 0)) {
    return {ports, PacketKind::kInvalid};
  }
  return {ports, kind, chunks.read_uint32(4)};
}

}  // namespace flowring
