#include "packet/segment_end_cache.h"

#include <gtest/gtest.h>

#include "support/packet_builder.h"

namespace flowring {
namespace {

using namespace test_packets;

constexpr std::uint8_t kFinAck = 0x11;
constexpr std::uint8_t kSynAck = 0x12;
constexpr std::uint8_t kRst = 0x04;
constexpr std::uint8_t kAck = 0x10;

template <typename Address>
class SegmentEndCacheTest : public testing::Test {
 protected:
  PacketKind parse_segment(std::uint8_t flags, std::uint32_t sequence, std::size_t length = 0,
                           std::uint16_t source_port = 40000) {
    const Bytes segment =
        join_bytes({encode_integers(2, {source_port, 443}), encode_integers(4, {sequence, 0}),
                    encode_integers(2, {0x5000U | flags, 0, 0, 0}), Bytes(length)});
    const Bytes packet = make_ip_packet<Address>({.protocol = 6, .hop_limit = hop_limit_}, segment);
    const ParsedPacket parsed = parse_packet(
        {.link_type = 101, .bytes = std::as_bytes(std::span(packet)), .segment_ends = &cache_});
    return std::get<PacketSteps<Address>>(parsed).get_descriptor().kind;
  }

  bool is_reset_verified(std::uint32_t sequence, std::uint16_t source_port = 40000) {
    return parse_segment(kRst, sequence, 0, source_port) == PacketKind::kTcpRstAtSegmentEnd;
  }

  SegmentEndCache cache_;
  std::uint8_t hop_limit_ = 64;
};

using Addresses = testing::Types<Ipv4Address, Ipv6Address>;
TYPED_TEST_SUITE(SegmentEndCacheTest, Addresses);

TYPED_TEST(SegmentEndCacheTest, verifies_only_the_highest_end_of_the_same_direction) {
  EXPECT_FALSE(this->is_reset_verified(0));
  this->parse_segment(kAck, UINT32_MAX - 99, 50);
  this->parse_segment(kAck, UINT32_MAX - 49, 150);
  this->parse_segment(kAck, UINT32_MAX - 99, 50);
  EXPECT_FALSE(this->is_reset_verified(UINT32_MAX - 49));
  EXPECT_FALSE(this->is_reset_verified(101));
  EXPECT_FALSE(this->is_reset_verified(100, 40001));
  EXPECT_TRUE(this->is_reset_verified(100));
}

TYPED_TEST(SegmentEndCacheTest, end_is_the_same_after_any_number_of_other_segments) {
  for (std::uint32_t count = 0; count < 40; ++count) {
    this->parse_segment(kAck, 100 * count, 100);
    for (std::uint32_t index = 0; index < count; ++index) {
      this->parse_segment(kAck, 7, 0, 1 + index);
      this->parse_segment(kAck, 100 * count, 1);
    }
    EXPECT_TRUE(this->is_reset_verified(100 * count + 100)) << "count=" << count;
    EXPECT_EQ(this->is_reset_verified(7, 1), count != 0);
  }
}

TYPED_TEST(SegmentEndCacheTest, syn_and_fin_count_on_the_general_path_too) {
  this->hop_limit_ = 1;
  this->parse_segment(kSynAck, 1000);
  EXPECT_TRUE(this->is_reset_verified(1001));
  this->parse_segment(kFinAck, 1001, 10);
  EXPECT_TRUE(this->is_reset_verified(1012));
}

}  // namespace
}  // namespace flowring
