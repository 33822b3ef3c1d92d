#include <gtest/gtest.h>

#include "support/packet_builder.h"

namespace flowring::test_packets {
namespace {

/// Returns a TCP data segment whose IP length field is `length_field`.
template <typename Address>
Bytes make_packet(std::uint8_t length_field, std::size_t data_length) {
  Bytes packet =
      make_ip_packet<Address>({6}, join_bytes({make_tcp_segment(1, 2, 0x10), Bytes(data_length)}));
  const std::size_t offset = sizeof(Address) == 4 ? 2 : 4;
  packet[offset] = 0;
  packet[offset + 1] = length_field;
  if constexpr (sizeof(Address) == 4) {
    unsigned sum = 0;
    for (std::size_t index = 0; index < 20; index += 2) {
      sum += packet[index] * 256U + packet[index + 1];
    }
    std::ranges::copy(encode_integers(2, {~(sum % UINT16_MAX)}), packet.begin() + 10);
  }
  return packet;
}

bool is_malformed(const Bytes& packet, ChecksumMode mode) {
  CapturedFrame frame{101, std::as_bytes(std::span(packet))};
  frame.checksum_mode = mode;
  return std::holds_alternative<Verdict>(parse_packet(frame));
}

TEST(IpLengthTest, ipv4_header_beyond_the_total_length_is_malformed) {
  Bytes packet = make_packet<Ipv4Address>(40, 100);
  EXPECT_FALSE(is_malformed(packet, ChecksumMode::kVerify));
  packet[0] = 0x4F;
  EXPECT_TRUE(is_malformed(packet, ChecksumMode::kIgnore));
}

TEST(IpLengthTest, length_of_zero_needs_a_capture_or_a_packet_that_the_field_cannot_describe) {
  for (const auto make : {make_packet<Ipv4Address>, make_packet<Ipv6Address>}) {
    EXPECT_TRUE(is_malformed(make(0, 2000), ChecksumMode::kVerify));
    EXPECT_FALSE(is_malformed(make(0, 70000), ChecksumMode::kVerify));
    EXPECT_FALSE(is_malformed(make(0, 2000), ChecksumMode::kVerifyUnlessOffloaded));
  }
}

TEST(IpLengthTest, ipv6_packet_may_have_no_payload) {
  const Bytes packet = make_ip_packet<Ipv6Address>({59}, {});
  EXPECT_FALSE(is_malformed(packet, ChecksumMode::kVerify));
  EXPECT_FALSE(is_malformed(join_bytes({packet, Bytes(6)}), ChecksumMode::kVerify));
}

}  // namespace
}  // namespace flowring::test_packets
