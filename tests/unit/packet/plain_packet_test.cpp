#include "packet/plain_packet.h"

#include <gtest/gtest.h>

#include <random>

#include "support/packet_builder.h"

namespace flowring {
namespace {

using namespace test_packets;

void write_checksum(const Bytes& covered_bytes, std::uint8_t* field) {
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < covered_bytes.size(); ++index) {
    sum += covered_bytes[index] << (index % 2 == 0 ? 8U : 0U);
  }
  const Bytes checksum = encode_integers(2, {0xFFFF - sum % 0xFFFF});
  std::copy(checksum.begin(), checksum.end(), field);
}

/// Returns a SYN or a UDP datagram with valid checksums.
template <typename Address>
Bytes make_valid_packet(std::uint8_t protocol, std::uint8_t hop_limit, const Bytes& payload) {
  const bool is_tcp = protocol == ip_protocol::kTcp;
  const Bytes segment = join_bytes(
      {is_tcp ? make_tcp_segment(1, 2, 0x02) : make_udp_header(1, 2, 8 + payload.size()), payload});
  Bytes packet = make_ip_packet<Address>({.protocol = protocol, .hop_limit = hop_limit}, segment);
  const auto segment_start = packet.begin() + IpHeader<Address>::kFixedLength;
  write_checksum(join_bytes({encode_integers(2, {protocol, segment.size()}),
                             Bytes(segment_start - 2 * sizeof(Address), packet.end())}),
                 &segment_start[is_tcp ? 16 : 6]);
  if (sizeof(Address) == 4) {
    write_checksum({packet.begin(), segment_start}, &packet[10]);
  }
  return packet;
}

template <typename Address>
class PlainPacketTest : public testing::Test {};
using AddressTypes = testing::Types<Ipv4Address, Ipv6Address>;
TYPED_TEST_SUITE(PlainPacketTest, AddressTypes);

TYPED_TEST(PlainPacketTest, agrees_with_the_general_parser_and_refuses_corruption) {
  std::mt19937 random_engine(1);
  Descriptor<TypeParam> descriptor{};
  const auto is_plain = [&](const Bytes& packet) {
    return parse_plain_packet({std::as_bytes(std::span(packet)), packet.size()}, 0,
                              ChecksumMode::kVerify, nullptr, descriptor);
  };
  for (Bytes payload; payload.size() < 100; payload.push_back(random_engine())) {
    for (const std::uint8_t protocol : {ip_protocol::kTcp, ip_protocol::kUdp}) {
      Bytes packet = make_valid_packet<TypeParam>(protocol, 1, payload);
      ASSERT_FALSE(is_plain(packet));
      const auto expected = std::get<PacketSteps<TypeParam>>(parse_bytes(packet)).get_descriptor();
      packet = make_valid_packet<TypeParam>(protocol, 64, payload);
      ASSERT_TRUE(is_plain(packet));
      ASSERT_EQ(std::memcmp(&descriptor, &expected, sizeof expected), 0);
      ASSERT_TRUE(is_plain(join_bytes({packet, {1, 2, 3}})));  // Link-layer padding.
      ASSERT_FALSE(is_plain({packet.begin(), packet.end() - 1}));
      // No checksum covers the first 8 bytes of an IPv6 header.
      for (std::size_t offset = sizeof(TypeParam) == 4 ? 0 : 8; offset < packet.size(); ++offset) {
        packet[offset] ^= 0x10;
        ASSERT_FALSE(is_plain(packet)) << "offset=" << offset;
        packet[offset] ^= 0x10;
      }
    }
  }
}

}  // namespace
}  // namespace flowring
