#include "traffic/bridge/frame_hasher.h"

#include <gtest/gtest.h>

#include "support/packet_builder.h"

namespace flowring::bridge {
namespace {

using namespace test_packets;

TEST(FrameHasher, fragments_share_their_flow_and_their_source) {
  FrameHasher hasher;
  const auto hash_packet = [&](const IpFields& fields) {
    const Bytes frame = join_bytes(
        {Bytes(12, 2), {8, 0}, make_ip_packet<Ipv4Address>(fields, make_udp_header(1, 2))});
    return hasher.compute_hash(std::as_bytes(std::span(frame)));
  };
  const FrameHasher::Result first = hash_packet({.fragment_id = 1, .has_more_fragments = true});
  const FrameHasher::Result last = hash_packet({.fragment_id = 1, .fragment_offset = 8});
  EXPECT_EQ(first.hash, hash_packet({}).hash);
  EXPECT_EQ(first.hash, last.hash);
  EXPECT_TRUE(last.is_later_fragment && !first.is_later_fragment);
  EXPECT_EQ(first.source_hash, hash_packet({.fragment_id = 2, .fragment_offset = 8}).source_hash);
  EXPECT_EQ(first.source_hash,
            hash_packet({.destination_host = 3, .has_more_fragments = true}).source_hash);
  EXPECT_NE(first.source_hash,
            hash_packet({.source_host = 3, .has_more_fragments = true}).source_hash);
}

}  // namespace
}  // namespace flowring::bridge
