#include "traffic/bridge/frame_segmentation.h"

#include <linux/if_ether.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "packet/checksum.h"
#include "packet/ip_header.h"
#include "traffic/bridge/frame_classifier.h"

namespace flowring::bridge {
namespace {

constexpr std::uint8_t kIpv4InIpProtocol = 4;
constexpr std::uint8_t kIpv6InIpProtocol = 41;
constexpr std::size_t kUdpHeaderLength = 8;
constexpr std::size_t kMinTcpHeaderLength = 20;

/// An IP header and the header that follows it. Offsets are from the start of the frame.
struct Layer {
  std::size_t ip_offset;
  std::size_t transport_offset;
  std::uint8_t protocol;
  bool is_ipv6;
};

/// Returns nullopt unless an unfragmented packet starts at `offset` and ends with the frame.
std::optional<Layer> read_layer(PacketView frame, std::size_t offset) {
  const PacketView packet = frame.get_suffix(offset);
  const auto make_layer = [&](const auto& header, bool is_ipv6) -> std::optional<Layer> {
    if (header.total_length != packet.get_length() || header.header_length < header.kFixedLength ||
        header.has_more_fragments || header.fragment_offset != 0) {
      return std::nullopt;
    }
    // The checksum would cover the routing header's final destination.
    if (header.has_remaining_route &&
        (header.protocol == ip_protocol::kTcp || header.protocol == ip_protocol::kUdp)) {
      return std::nullopt;
    }
    return Layer{offset, offset + header.header_length, header.protocol, is_ipv6};
  };
  switch (packet.read_uint8(0) >> 4U) {
    case 4:
      return make_layer(read_ip_header<Ipv4Address>(packet), false);
    case 6:
      return make_layer(read_ip_header<Ipv6Address>(packet), true);
    default:
      return std::nullopt;
  }
}

std::optional<Layer> read_outer_layer(ByteSpan frame) {
  return read_layer({frame, frame.size()},
                    frame.size() - find_payload(frame, {}).bytes.get_length());
}

/// Returns the length of the first bundle of `chunks`, which has at least one chunk. The code of an
/// AUTH chunk covers the rest of its packet (RFC 4895), and Linux repeats it in each later packet.
std::size_t find_bundle_length(PacketView chunks, std::size_t max_length) {
  constexpr std::uint8_t kAuthChunkType = 15;
  bool is_authenticated = false;
  std::size_t offset = 0;
  while (offset < chunks.get_length()) {
    const std::size_t length = (std::size_t{chunks.read_uint16(offset + 2)} + 3) / 4 * 4;
    const bool is_auth_chunk = chunks.read_uint8(offset) == kAuthChunkType;
    if (length == 0) {
      return chunks.get_length();
    }
    if (offset != 0 && (is_auth_chunk || (!is_authenticated && offset + length > max_length))) {
      break;
    }
    is_authenticated |= is_auth_chunk;
    offset += length;
  }
  return std::min(offset, chunks.get_length());
}

/// The tunnel's own headers are unknown, so this searches backwards from `transport_offset`.
std::optional<Layer> find_inner_layer(PacketView frame, const Layer& outer,
                                      std::size_t transport_offset) {
  constexpr std::size_t kMaxIpHeaderLength = 256;
  std::size_t min_offset = outer.transport_offset;
  if (outer.protocol == ip_protocol::kUdp) {
    min_offset += kUdpHeaderLength;
  } else if (outer.protocol == ip_protocol::kGre) {
    min_offset += 4;
  } else if (outer.protocol != kIpv4InIpProtocol && outer.protocol != kIpv6InIpProtocol) {
    return std::nullopt;
  }
  for (std::size_t length = IpHeader<Ipv4Address>::kFixedLength;
       length <= kMaxIpHeaderLength && min_offset + length <= transport_offset; length += 4) {
    const std::optional<Layer> layer = read_layer(frame, transport_offset - length);
    if (layer && layer->transport_offset == transport_offset) {
      return layer;
    }
  }
  return std::nullopt;
}

/// Rewrites the headers of one segment, which start as a copy of the combined frame's.
class SegmentWriter {
 public:
  SegmentWriter(SocketFrame& segment, std::size_t segment_index)
      : offload_(segment.offload),
        bytes_(segment.bytes),
        view_(bytes_, bytes_.size()),
        segment_index_(segment_index) {}

  void update_tcp_header(std::size_t offset, std::size_t payload_offset, bool is_last) {
    constexpr unsigned kFinAndPushFlags = 0x09;
    constexpr unsigned kCwrFlag = 0x80;
    const std::size_t sequence = view_.read_uint32(offset + 4) + payload_offset;
    write_uint16(offset + 4, sequence >> 16U);
    write_uint16(offset + 6, sequence);
    write_uint16(offset + 12, view_.read_uint16(offset + 12) & ~(is_last ? 0 : kFinAndPushFlags) &
                                  ~(segment_index_ == 0 ? 0 : kCwrFlag));
  }

  /// Sets the lengths and checksums, so it must follow the updates of the layer's payload.
  void update_layer(const Layer& layer, bool is_tunnel) {
    constexpr std::uint8_t kGreChecksumFlag = 0x80;
    const auto [ip_offset, offset, protocol, is_ipv6] = layer;
    if (is_ipv6) {
      write_uint16(ip_offset + 4, bytes_.size() - ip_offset - IpHeader<Ipv6Address>::kFixedLength);
    } else {
      write_uint16(ip_offset + 2, bytes_.size() - ip_offset);
      write_uint16(ip_offset + 4, view_.read_uint16(ip_offset + 4) + segment_index_);
      write_checksum(ip_offset + 10, view_.get_prefix(offset).get_suffix(ip_offset), 0);
    }
    const PacketView segment = view_.get_suffix(offset);
    const PacketView addresses = is_ipv6 ? view_.get_suffix(ip_offset + 8).get_prefix(32)
                                         : view_.get_suffix(ip_offset + 12).get_prefix(8);
    const std::size_t pseudo_header_sum = fold_words(addresses) + protocol + segment.get_length();
    if (protocol == ip_protocol::kUdp) {
      write_uint16(offset + 4, segment.get_length());
    }
    if ((offload_.flags & OffloadHeader::kNeedsChecksumFlag) != 0) {
      write_uint16(offset + (protocol == ip_protocol::kTcp ? 16 : 6),
                   pseudo_header_sum % kChecksumModulus);
    } else if (protocol == ip_protocol::kTcp) {
      write_checksum(offset + 16, segment, pseudo_header_sum);
    } else if (protocol == ip_protocol::kUdp) {
      if (!is_tunnel || segment.read_uint16(6) != 0) {
        write_checksum(offset + 6, segment, pseudo_header_sum, true);
      }
    } else if (protocol == ip_protocol::kGre && (segment.read_uint8(0) & kGreChecksumFlag) != 0) {
      write_checksum(offset + 4, segment, 0);
    }
  }

 private:
  void write_uint16(std::size_t offset, std::size_t value) {
    bytes_.at(offset) = static_cast<std::byte>(value >> 8U);
    bytes_.at(offset + 1) = static_cast<std::byte>(value);
  }

  void write_checksum(std::size_t offset, PacketView covered_bytes, std::size_t initial_sum,
                      bool is_zero_reserved = false) {
    write_uint16(offset, 0);
    const std::size_t sum = (initial_sum + fold_words(covered_bytes)) % kChecksumModulus;
    write_uint16(offset, sum != 0 || is_zero_reserved ? kChecksumModulus - sum : 0);
  }

  const OffloadHeader& offload_;
  std::vector<std::byte>& bytes_;
  PacketView view_;
  std::size_t segment_index_;
};

}  // namespace

std::vector<SocketFrame> split_combined_frame(const SocketFrame& frame, bool is_forced) {
  const OffloadHeader& offload = frame.offload;
  const std::optional<std::uint8_t> protocol = offload.get_segmented_protocol();
  if (!protocol || offload.segment_size == 0) {
    return {};
  }
  const ByteSpan bytes = frame.bytes;
  const PacketView view(bytes, bytes.size());
  const std::optional<Layer> outer = read_outer_layer(bytes);
  const bool has_offsets = (offload.flags & OffloadHeader::kNeedsChecksumFlag) != 0;
  const bool is_tunnel = outer && has_offsets && offload.checksum_start != outer->transport_offset;
  if (!outer || (has_offsets && !is_tunnel && !is_forced)) {
    return {};
  }
  const std::optional<Layer> inner =
      is_tunnel ? find_inner_layer(view, *outer, offload.checksum_start) : outer;
  if (!inner || inner->protocol != *protocol) {
    return {};
  }
  const bool is_tcp = *protocol == ip_protocol::kTcp;
  const std::size_t transport_length =
      is_tcp ? std::size_t{4} * (view.read_uint8(inner->transport_offset + 12) >> 4U)
             : kUdpHeaderLength;
  if (is_tcp && transport_length < kMinTcpHeaderLength) {
    return {};
  }
  const std::size_t header_length = inner->transport_offset + transport_length;
  // A packet socket lets only a combined frame exceed the MTU by other tags than one of 802.1Q.
  // The kernel transmits one that is within its segment size as an ordinary frame.
  OffloadHeader segment_offload;
  if (has_offsets && !is_tunnel &&
      (outer->ip_offset > ETH_HLEN + 4 || view.read_uint16(ETH_HLEN - 2) == ETH_P_8021AD)) {
    segment_offload = offload;
    segment_offload.header_length = static_cast<std::uint16_t>(header_length);
    // It counts the TCP options as payload, and reserves UINT16_MAX.
    segment_offload.segment_size = static_cast<std::uint16_t>(
        std::min<std::size_t>(offload.segment_size + transport_length, UINT16_MAX - 1));
  }
  std::vector<SocketFrame> segments;
  for (std::size_t offset = header_length; offset < bytes.size(); offset += offload.segment_size) {
    const std::size_t length = std::min<std::size_t>(offload.segment_size, bytes.size() - offset);
    segments.push_back(
        {{},
         segment_offload,
         concatenate_bytes({bytes.first(header_length), bytes.subspan(offset, length)})});
    SegmentWriter writer(segments.back(), segments.size() - 1);
    if (is_tcp) {
      writer.update_tcp_header(inner->transport_offset, offset - header_length,
                               offset + length == bytes.size());
    }
    writer.update_layer(*inner, false);
    if (is_tunnel) {
      writer.update_layer(*outer, true);
    }
  }
  return segments;
}

std::vector<SocketFrame> split_sctp_frame(const SocketFrame& frame, std::size_t mtu) {
  constexpr std::size_t kCommonHeaderLength = 12;
  constexpr std::size_t kMinPathMtu = 1280;
  const ByteSpan bytes = frame.bytes;
  const std::optional<Layer> layer = read_outer_layer(bytes);
  if (!layer || layer->transport_offset + kCommonHeaderLength > bytes.size()) {
    return {frame};
  }
  const OffloadHeader offload{.flags = OffloadHeader::kNeedsChecksumFlag,
                              .checksum_start = static_cast<std::uint16_t>(layer->transport_offset),
                              .checksum_offset = kSctpChecksumOffset};
  if (bytes.size() - layer->ip_offset <= mtu) {
    return {{{}, offload, frame.bytes}};
  }
  const std::size_t header_length = layer->transport_offset + kCommonHeaderLength;
  const std::size_t max_size = layer->ip_offset + std::min(mtu, kMinPathMtu);
  std::vector<SocketFrame> packets;
  for (ByteSpan chunks = bytes.subspan(header_length); !chunks.empty();) {
    const std::size_t length =
        find_bundle_length({chunks, chunks.size()}, max_size - std::min(max_size, header_length));
    packets.push_back(
        {{}, {}, concatenate_bytes({bytes.first(header_length), chunks.first(length)})});
    SegmentWriter(packets.back(), packets.size() - 1).update_layer(*layer, false);
    packets.back().offload = offload;
    chunks = chunks.subspan(length);
  }
  return packets;
}

void complete_sctp_checksum(SocketFrame& frame) {
  // No other protocol with checksum offload has its field at this offset.
  const OffloadHeader& offload = frame.offload;
  const std::size_t field_offset = offload.checksum_start + kSctpChecksumOffset;
  if ((offload.flags & OffloadHeader::kNeedsChecksumFlag) == 0 || offload.segmentation_type != 0 ||
      offload.checksum_offset != kSctpChecksumOffset ||
      field_offset + sizeof(std::uint32_t) > frame.bytes.size()) {
    return;
  }
  const std::uint32_t checksum = ~compute_sctp_crc(
      PacketView(frame.bytes, frame.bytes.size()).get_suffix(offload.checksum_start));
  std::memcpy(&frame.bytes[field_offset], &checksum, sizeof checksum);
  frame.offload = {};
}

}  // namespace flowring::bridge
