#include "packet/packet_parser.h"

#include <optional>

#include "packet/checksum.h"
#include "packet/ip_header.h"
#include "packet/link_header.h"
#include "packet/plain_packet.h"
#include "packet/sctp_header.h"
#include "packet/tcp_udp_header.h"

namespace flowring {
namespace {

PacketView get_frame_view(const CapturedFrame& frame) {
  return make_frame_view(frame.bytes, frame.original_length);
}

template <typename Address>
TransportSegment get_segment(const IpHeader<Address>& header, PacketView packet) {
  return {packet.get_suffix(header.header_length), header.protocol, kIsIpv6<Address>,
          header.has_more_fragments};
}

constexpr std::size_t kTcpHeaderLength = 20;
/// The only offset at which a fragment can begin before the TCP flags.
constexpr std::size_t kTcpSplitOffset = 8;

/// Applies Linux's rules for single fragments to `header`. Returns false if it drops the fragment.
template <typename Address>
bool normalize_fragment(IpHeader<Address>& header) {
  const std::size_t length =
      header.total_length - std::min(header.fragment_data_offset, header.total_length);
  const std::size_t end = header.fragment_offset + length;
  if constexpr (kIsIpv6<Address>) {
    // Such a first fragment is not reassembled (RFC 8200, section 4.5), and so is invalid.
    if (header.fragment_offset == 0 && header.protocol == ip_protocol::kTcp &&
        header.total_length < header.header_length + kTcpHeaderLength) {
      header.has_more_fragments = false;
    }
  } else if (header.has_more_fragments && end / 8 * 8 >= kTcpHeaderLength) {
    // The frame is forwarded with the excess bytes, so those must not be in a transport header.
    header.total_length -= end % 8;
  }
  return (kIsIpv6<Address> ? end : length) <= UINT16_MAX;
}

template <typename Address>
FragmentHeader make_fragment_header(const IpHeader<Address>& header, PacketView packet) {
  // IPv6's length field omits the fixed header, and reassembly removes the fragment header.
  constexpr std::size_t kOmittedLength = kIsIpv6<Address> ? 48 : 0;
  constexpr unsigned kEcnMask = kIsIpv6<Address> ? 0x30 : 0x03;
  const auto saturate_length = [](std::size_t length) {
    return static_cast<std::uint16_t>(std::min<std::size_t>(length, UINT16_MAX));
  };
  const PacketView data = packet.get_suffix(header.fragment_data_offset);
  FragmentHeader fragment{
      .datagram_id = header.fragment_id,
      .extent = {header.fragment_offset,
                 static_cast<std::uint32_t>(header.fragment_offset + data.get_length()),
                 header.has_more_fragments},
      .header_length = saturate_length(header.fragment_data_offset - kOmittedLength),
      .is_ecn_capable = (packet.read_uint8(1) & kEcnMask) != 0};
  const bool is_tcp = header.protocol == ip_protocol::kTcp;
  if (header.fragment_offset == 0 && (is_tcp || header.protocol == ip_protocol::kUdp)) {
    const PacketView segment = packet.get_suffix(header.header_length);
    fragment.min_length =
        saturate_length(header.header_length - header.fragment_data_offset +
                        (is_tcp ? 4 * (segment.read_uint8(12) >> 4U) : segment.read_uint16(4)));
  }
  if (!kIsIpv6<Address> && is_tcp) {
    fragment.splits_tcp_header = fragment.extent == FragmentExtent{0, kTcpSplitOffset, true};
    if (fragment.splits_tcp_header || header.fragment_offset == kTcpSplitOffset) {
      fragment.tcp_bytes = data.read_raw<decltype(fragment.tcp_bytes)>(
          fragment.splits_tcp_header ? kPortsLength : 0);
    }
  }
  return fragment;
}

constexpr std::size_t kRedirectHeaderLength = 40;
/// After the header of the option that holds the packet.
constexpr std::size_t kRedirectQuoteOffset = kRedirectHeaderLength + 8;

/// Returns true for an ICMPv6 redirect that Linux tracks as an error. `addresses` starts with the
/// source address.
bool is_quoting_redirect(const TransportSegment& segment, PacketView addresses,
                         std::uint8_t hop_limit) {
  constexpr std::uint8_t kRedirectedHeaderOption = 4;
  return segment.is_ipv6 && segment.protocol == ip_protocol::kIcmpv6 &&
         segment.bytes.read_uint16(0) == make_icmp_port(137, 0) && hop_limit == 255 &&
         (addresses.read_uint16(0) & 0xFFC0U) == 0xFE80 &&
         segment.bytes.read_uint8(kRedirectHeaderLength) == kRedirectedHeaderOption &&
         segment.bytes.read_uint8(kRedirectHeaderLength + 1) != 0;
}

/// Returns the steps of the ICMP error `error`, whose payload is `quoted_packet`.
template <typename Address>
PacketSteps<Address> make_error_steps(Descriptor<Address> error, PacketView quoted_packet) {
  auto header = read_ip_header<Address>(quoted_packet);
  const TransportSegment segment = get_segment(header, quoted_packet);
  const std::optional<PortPair> ports = read_flow_ports(segment);
  // An error must travel to the sender of the quoted packet. Otherwise, quoting any known flow
  // would carry a payload to any host.
  if (!ports || header.fragment_offset != 0 || header.source_address != error.destination_address ||
      std::max(header.header_length, header.kFixedLength) > quoted_packet.get_captured_length()) {
    set_kind(error, PacketKind::kInvalid);
    return PacketSteps<Address>(error);
  }
  const bool is_icmp_reply = segment.protocol == ip_protocol::kIcmpOf<Address> &&
                             parse_transport_header(segment).kind == PacketKind::kIcmpReply;
  PacketSteps<Address> steps(make_descriptor(
      header, {*ports, PacketKind::kRelatedLookup, is_icmp_reply ? 1U : 0U}, error.zone));
  steps.append_step(error);
  return steps;
}

template <typename Address>
bool has_valid_lengths(const IpHeader<Address>& header, PacketView packet, ChecksumMode mode) {
  // A capture can show a header before segmentation offload has filled in its length and checksum.
  const bool may_be_capture =
      mode == ChecksumMode::kIgnore || mode == ChecksumMode::kVerifyUnlessOffloaded;
  // IPv6 extension headers beyond the payload make the packet invalid, but not its IP header.
  const std::size_t min_length = kIsIpv6<Address> ? header.kFixedLength : header.header_length;
  return packet.get_captured_length() >= header.kFixedLength &&
         header.header_length >= header.kFixedLength && header.total_length >= min_length &&
         header.total_length <= packet.get_length() &&
         (!header.has_zero_length_field || may_be_capture || header.total_length > UINT16_MAX ||
          (kIsIpv6<Address> && header.header_length == header.kFixedLength &&
           header.protocol == ip_protocol::kNoNextHeader));
}

template <typename Address>
[[gnu::noinline]] ParsedPacket parse_general_packet(const CapturedFrame& frame,
                                                    std::size_t link_header_length) {
  PacketView packet = get_frame_view(frame).get_suffix(link_header_length);
  auto header = read_ip_header<Address>(packet);
  if (!has_valid_lengths(header, packet, frame.checksum_mode)) {
    return kMalformedVerdict;
  }
  if (!kIsIpv6<Address> && frame.checksum_mode != ChecksumMode::kIgnore &&
      has_bad_ipv4_checksum(packet.get_prefix(header.header_length), frame.checksum_mode)) {
    return kMalformedVerdict;
  }
  if ((header.has_more_fragments || header.fragment_offset != 0) && !normalize_fragment(header)) {
    return kMalformedVerdict;
  }
  packet = packet.get_prefix(header.total_length);
  if (header.fragment_offset != 0) {
    PacketSteps<Address> steps(
        make_descriptor(header, {{}, PacketKind::kLaterFragment}, frame.zone));
    steps.fragment = make_fragment_header(header, packet);
    steps.fragment.checksum = compute_later_fragment_checksum(
        packet.get_suffix(header.fragment_data_offset), frame.checksum_mode);
    return steps;
  }

  TransportSegment segment = get_segment(header, packet);
  TransportHeader transport = {{}, PacketKind::kTruncated};
  if (header.header_length <= packet.get_captured_length()) {
    transport = parse_transport_header(segment);
  }
  const PacketView addresses =
      packet.get_prefix(header.kFixedLength).get_suffix(header.kFixedLength - 2 * sizeof(Address));
  // No router forwards a packet from a link-local address.
  const bool is_redirect = transport.kind == PacketKind::kInvalid && !frame.is_routed &&
                           is_quoting_redirect(segment, addresses, header.hop_limit);
  if (is_redirect) {
    transport.kind = PacketKind::kRelated;
  }
  const bool is_verified = transport.kind != PacketKind::kTruncated &&
                           needs_checksum(frame.checksum_mode, header.protocol, transport.kind) &&
                           !header.has_remaining_route;
  Descriptor<Address> descriptor = make_descriptor(header, transport, frame.zone);
  const bool is_last_hop = frame.is_routed && header.hop_limit <= 1;
  if (transport.kind != PacketKind::kTruncated &&
      (is_last_hop ||
       (is_verified && has_bad_transport_checksum(segment, addresses, frame.checksum_mode)))) {
    transport.kind = PacketKind::kInvalid;
    invalidate_descriptor(descriptor);
  }
  if (header.protocol == ip_protocol::kTcp && frame.segment_ends != nullptr) {
    frame.segment_ends->apply_segment(segment.bytes, descriptor);
  }
  set_kind(descriptor, descriptor.kind, header.has_authentication_header);
  PacketSteps<Address> steps(descriptor);
  if (transport.kind == PacketKind::kRelated) {
    steps = make_error_steps(descriptor, segment.bytes.get_suffix(is_redirect ? kRedirectQuoteOffset
                                                                              : kIcmpHeaderLength));
  } else if (transport.kind == PacketKind::kSctpInitAck) {
    set_kind(steps.get_descriptor(), PacketKind::kSctpTaggedInitAck);
    steps.get_descriptor().reserved = read_sctp_verification_tag(segment);
  }
  if (header.has_more_fragments) {
    steps.fragment = make_fragment_header(header, packet);
    steps.fragment.splits_tcp_header &= !is_last_hop && transport.kind != PacketKind::kTruncated;
    if (is_verified) {
      steps.fragment.checksum = compute_first_fragment_checksum(
          segment, addresses, header.header_length - header.fragment_data_offset,
          frame.checksum_mode);
    }
  }
  return steps;
}

template <typename Address>
ParsedPacket parse_ip_packet(const CapturedFrame& frame, std::size_t link_header_length) {
  if (Descriptor<Address> descriptor;
      parse_plain_packet(get_frame_view(frame).get_suffix(link_header_length), frame.zone,
                         frame.checksum_mode, frame.segment_ends, descriptor)) [[likely]] {
    return ParsedPacket(std::in_place_type<PacketSteps<Address>>, descriptor);
  }
  return parse_general_packet<Address>(frame, link_header_length);
}

}  // namespace

[[gnu::flatten]] ParsedPacket parse_packet(const CapturedFrame& frame) {
  PacketView bytes = get_frame_view(frame);
  const auto [header_length, ether_type] = find_link_header(frame.link_type, bytes);
  if (ether_type != kIpv4EtherType && ether_type != kIpv6EtherType) {
    return kNotIpVerdict;
  }
  PacketView packet = bytes.get_suffix(header_length);
  if (ether_type != get_raw_ether_type(packet)) {
    return kMalformedVerdict;
  }
  return ether_type == kIpv4EtherType ? parse_ip_packet<Ipv4Address>(frame, header_length)
                                      : parse_ip_packet<Ipv6Address>(frame, header_length);
}

bool is_supported_link_type(std::uint32_t link_type) {
  return read_link_header(link_type, {}).has_value();
}

}  // namespace flowring
