#include "traffic/bridge/frame_segmentation.h"

#include <gtest/gtest.h>

#include <random>

#include "packet/checksum.h"
#include "support/packet_builder.h"

namespace flowring::bridge {
namespace {

using namespace test_packets;

constexpr std::size_t kOuterEnd = 14 + 20;
constexpr std::uint8_t kFinAndAckFlags = 0x11;

/// Three TCP segments over IPv6, behind an IPv4 header with `protocol` and `tunnel_header`.
SocketFrame make_tunnel_frame(std::uint8_t protocol, const Bytes& tunnel_header) {
  const Bytes inner = make_ip_packet<Ipv6Address>(
      {.protocol = 6}, join_bytes({make_tcp_segment(1, 2, kFinAndAckFlags), Bytes(251, 7)}));
  const Bytes bytes = join_bytes(
      {Bytes(12, 2),
       {8, 0},
       make_ip_packet<Ipv4Address>({.protocol = protocol}, join_bytes({tunnel_header, inner}))});
  const auto checksum_start = static_cast<std::uint16_t>(kOuterEnd + tunnel_header.size() + 40);
  return make_socket_frame({OffloadHeader::kNeedsChecksumFlag, 4, 0, 100, checksum_start, 16},
                           std::as_bytes(std::span(bytes)), std::nullopt);
}

TEST(FrameSegmentation, segments_of_gre_and_ip_tunnels_are_valid) {
  for (const Bytes& header : {Bytes{}, Bytes{0x80, 0, 0x86, 0xDD, 0, 0, 0, 0}}) {
    const auto segments = split_combined_frame(make_tunnel_frame(header.empty() ? 41 : 47, header));
    ASSERT_EQ(segments.size(), 3);
    for (std::size_t index = 0; index < segments.size(); ++index) {
      const ByteSpan bytes = segments[index].bytes;
      const PacketView view(bytes, bytes.size());
      const std::size_t inner_offset = kOuterEnd + header.size();
      EXPECT_EQ(bytes.size(), inner_offset + 60 + (index == 2 ? 51 : 100));
      EXPECT_EQ(view.read_uint16(16), bytes.size() - 14);
      EXPECT_EQ(view.read_uint16(18), index);
      EXPECT_EQ(fold_words(view.get_prefix(kOuterEnd).get_suffix(14)), 0);
      EXPECT_TRUE(header.empty() || fold_words(view.get_suffix(kOuterEnd)) == 0);
      EXPECT_EQ(view.read_uint32(inner_offset + 44), 1000 + 100 * index);
      const ParsedPacket inner = parse_packet({.link_type = 101,
                                               .bytes = bytes.subspan(inner_offset),
                                               .checksum_mode = ChecksumMode::kVerifyAll});
      EXPECT_EQ(std::get<Ipv6PacketSteps>(inner).get_descriptor().kind,
                index == 2 ? PacketKind::kTcpFin : PacketKind::kData);
    }
  }
}

TEST(FrameSegmentation, damaged_frame_gives_no_segment_or_shorter_ones) {
  std::mt19937 random(1);
  for (int round = 0; round < 20'000; ++round) {
    SocketFrame frame = make_tunnel_frame(47, {0x80, 0, 0x86, 0xDD, 0, 0, 0, 0});
    frame.bytes[random() % 110] = static_cast<std::byte>(random());
    frame.offload.checksum_start += random() % 8 == 0 ? random() % 400 : 0;
    for (const SocketFrame& segment : split_combined_frame(frame)) {
      ASSERT_LT(segment.bytes.size(), frame.bytes.size());
    }
  }
}

}  // namespace
}  // namespace flowring::bridge
