#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "support/packet_builder.h"

namespace flowring::test_packets {
namespace {

using enum ChecksumMode;

struct Sample {
  std::string hex_packet;
  std::size_t checksum_offset;
  /// What Linux stores there for its device.
  std::string hex_offloaded_checksum;
};

Bytes decode_hex(const std::string& text) {
  Bytes bytes;
  boost::algorithm::unhex(text, std::back_inserter(bytes));
  return bytes;
}

bool is_valid(const Bytes& packet, ChecksumMode mode, std::size_t missing_length = 0) {
  const ParsedPacket parsed =
      parse_packet({.link_type = 101,
                    .bytes = std::as_bytes(std::span(packet).first(packet.size() - missing_length)),
                    .original_length = static_cast<std::uint32_t>(packet.size()),
                    .checksum_mode = mode});
  const auto* ipv4_steps = std::get_if<Ipv4PacketSteps>(&parsed);
  const auto* ipv6_steps = std::get_if<Ipv6PacketSteps>(&parsed);
  return (ipv4_steps != nullptr && ipv4_steps->get_descriptor().kind != PacketKind::kInvalid) ||
         (ipv6_steps != nullptr && ipv6_steps->get_descriptor().kind != PacketKind::kInvalid);
}

class ChecksumTest : public testing::TestWithParam<Sample> {
 protected:
  Bytes packet_ = decode_hex(GetParam().hex_packet);
};

TEST_P(ChecksumTest, corrupt_packet_is_invalid_unless_ignored_or_cut_short) {
  EXPECT_TRUE(is_valid(packet_, kVerify));
  packet_.back() ^= 1U;
  EXPECT_FALSE(is_valid(packet_, kVerify));
  EXPECT_FALSE(is_valid(packet_, kVerifyUnlessOffloaded));
  EXPECT_TRUE(is_valid(packet_, kIgnore));
  EXPECT_TRUE(is_valid(packet_, kVerify, 1));
}

TEST_P(ChecksumTest, offloaded_checksum_is_valid_only_in_a_capture) {
  std::ranges::copy(decode_hex(GetParam().hex_offloaded_checksum),
                    &packet_.at(GetParam().checksum_offset));
  EXPECT_FALSE(is_valid(packet_, kVerify));
  EXPECT_TRUE(is_valid(packet_, kVerifyUnlessOffloaded));
}

// A SYN, a UDP datagram and an echo request of each family, as Linux sent them; and an SCTP INIT.
INSTANTIATE_TEST_SUITE_P(
    protocols, ChecksumTest,
    testing::Values(
        Sample{"4500003c6b15400040064ba3c0000201c0000202cd5e0050b3316bef00000000a002faf09e950000020"
               "405b40402080a5cffe0a3000000000103030a",
               36, "8432"},
        Sample{"4500001f4e5d40004011686dc0000201c000020299160035000b1e26616263", 26, "8420"},
        Sample{"4500001fcb6240004001eb77c0000201c000020208009c4159bc0001000102", 22, "0000"},
        Sample{"600b889d0028064020010db800000000000000000000000120010db8000000000000000000000002847"
               "6005078bfe6f300000000a002fd20f5aa0000020405a00402080a4771cde5000000000103030a",
               56, "5ba3"},
        Sample{"6000d2ff000b114020010db800000000000000000000000120010db8000000000000000000000002962"
               "00035000b49ab616263",
               46, "5b91"},
        Sample{"600e9196000b3a4020010db800000000000000000000000120010db8000000000000000000000002800"
               "0c86059e20001000102",
               42, "5bba"},
        Sample{"600000000020844020010db800000000000000000000000120010db8000000000000000000000002000"
               "70009000000006c02aacb01000014010203040000ffff0001000100000001",
               48, "00000000"}));

TEST(Ipv4ChecksumTest, header_is_verified_but_tcp_data_and_udp_without_a_checksum_are_not) {
  for (Bytes packet : {make_ip_packet<Ipv4Address>({6}, make_tcp_segment(7, 80, 0x10)),
                       make_ip_packet<Ipv4Address>({17}, make_udp_header(7, 53))}) {
    EXPECT_TRUE(is_valid(packet, kVerifyUnlessOffloaded));
    int valid_count = 0;
    for (std::uint64_t checksum = 0; checksum <= UINT16_MAX; ++checksum) {
      std::ranges::copy(encode_integers(2, {checksum}), &packet.at(10));
      valid_count += is_valid(packet, kVerify) ? 1 : 0;
    }
    EXPECT_EQ(valid_count, 1);
  }
}

TEST(Ipv6ChecksumTest, packet_is_verified_only_at_the_end_of_its_route) {
  for (const std::uint8_t segments_left : {0, 1}) {
    const Bytes packet = make_ip_packet<Ipv6Address>(
        {43}, join_bytes({{6, 2, 4, segments_left}, Bytes(20), make_tcp_segment(7, 80, 0x02)}));
    EXPECT_EQ(is_valid(packet, kVerify), segments_left != 0);
  }
}

}  // namespace
}  // namespace flowring::test_packets
