#pragma once

#include <cstdint>
#include <variant>

#include "base/bytes.h"
#include "flowring/checksum_mode.h"
#include "packet/packet_steps.h"
#include "packet/segment_end_cache.h"

namespace flowring {

/// One frame as it was captured.
struct CapturedFrame {
  /// A LINKTYPE_ value of the pcap file format. 1 is Ethernet and 101 is raw IP.
  std::uint32_t link_type = 1;
  ByteSpan bytes;
  /// The length before truncation to a snapshot length. Smaller values mean `bytes.size()`.
  std::uint32_t original_length = 0;
  std::uint16_t zone = 0;
  /// The firewall is a router, so a packet whose hop limit is 0 or 1 is invalid.
  bool is_routed = false;
  ChecksumMode checksum_mode = ChecksumMode::kIgnore;
  /// Of the frames that precede this one. May be nullptr.
  SegmentEndCache* segment_ends = nullptr;
};

inline constexpr Verdict kNotIpVerdict = make_verdict(Action::kSkip, Reason::kNotIp);
inline constexpr Verdict kMalformedVerdict = make_verdict(Action::kDrop, Reason::kInvalid);

/// The steps of an IP packet, or kNotIpVerdict, or kMalformedVerdict for a bad IP header.
struct ParsedPacket : std::variant<Verdict, Ipv4PacketSteps, Ipv6PacketSteps> {
  using variant::variant;

  bool is_fragment() const {
    const auto* ipv4_steps = std::get_if<Ipv4PacketSteps>(this);
    const auto* ipv6_steps = std::get_if<Ipv6PacketSteps>(this);
    return ipv4_steps != nullptr ? ipv4_steps->is_fragment()
                                 : ipv6_steps != nullptr && ipv6_steps->is_fragment();
  }
  /// Requires an IP packet.
  AnyPacketSteps get_steps() const {
    const auto* ipv4_steps = std::get_if<Ipv4PacketSteps>(this);
    return ipv4_steps != nullptr ? AnyPacketSteps(*ipv4_steps) : std::get<Ipv6PacketSteps>(*this);
  }
};

inline ParsedPacket make_parsed_packet(const AnyPacketSteps& steps) {
  return std::visit([](const auto& value) { return ParsedPacket(value); }, steps);
}

/// Accepts any bytes and never throws. A frame of an unsupported link type is not IP.
ParsedPacket parse_packet(const CapturedFrame& frame);

bool is_supported_link_type(std::uint32_t link_type);

}  // namespace flowring
