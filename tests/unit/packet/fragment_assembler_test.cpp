#include "packet/fragment_assembler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/flow_hasher.h"
#include "packet/fragment_request.h"
#include "support/packet_builder.h"

namespace flowring::test_packets {
namespace {

using enum FragmentOutcome;
using testing::ElementsAre;

std::vector<FragmentOutcome> add_extents(bool is_ipv6, const std::vector<FragmentExtent>& extents) {
  FragmentSet set(is_ipv6);
  std::vector<FragmentOutcome> outcomes;
  outcomes.reserve(extents.size());
  for (const FragmentExtent& extent : extents) {
    outcomes.push_back(set.add_fragment({.extent = extent}));
  }
  return outcomes;
}

TEST(FragmentSetTest, fragment_within_one_run_is_ignored_and_any_other_overlap_discards) {
  EXPECT_THAT(add_extents(false, {{0, 16, true}, {16, 32, true}, {8, 24, true}, {32, 40}}),
              ElementsAre(kAdded, kAdded, kIgnored, kCompleted));
  EXPECT_THAT(add_extents(false, {{16, 32, true}, {0, 16, true}, {0, 16, true}, {8, 24, true}}),
              ElementsAre(kAdded, kAdded, kRepeated, kDiscarded));
}

TEST(FragmentSetTest, wrong_end_discards_an_ipv4_datagram_and_only_an_ipv6_fragment) {
  for (const FragmentExtent& extent : {FragmentExtent{8, 16}, {32, 40, true}, {8, 8, true}}) {
    EXPECT_THAT(add_extents(false, {{16, 32}, extent}), ElementsAre(kAdded, kDiscarded));
    EXPECT_THAT(add_extents(true, {{16, 32}, extent, {0, 16, true}}),
                ElementsAre(kAdded, kIgnored, kCompleted));
  }
}

TEST(FragmentSetTest, datagram_that_is_only_partly_ecn_capable_is_discarded) {
  FragmentSet set(false);
  set.add_fragment({.extent = {0, 8, true}, .is_ecn_capable = true});
  EXPECT_EQ(set.add_fragment({.extent = {8, 16}}), kDiscarded);
}

/// Returns the descriptor of `segment` after it is split at `offset` and assembled.
Ipv4Descriptor assemble_segment(const Bytes& segment, std::uint16_t offset, bool is_last_hop) {
  const Bytes first =
      make_ip_packet<Ipv4Address>({.protocol = 6, .has_more_fragments = true, .hop_limit = 1},
                                  Bytes(segment.begin(), segment.begin() + offset));
  const AnyPacketSteps first_steps =
      parse_packet({101, std::as_bytes(std::span(first)), 0, 0, is_last_hop}).get_steps();
  FragmentAssembler assembler(make_datagram_key(first_steps));
  assembler.add_fragment(first_steps);
  const Bytes last = make_ip_packet<Ipv4Address>({.protocol = 6, .fragment_offset = offset},
                                                 Bytes(segment.begin() + offset, segment.end()));
  EXPECT_EQ(assembler.add_fragment(parse_bytes(last).get_steps()), kCompleted);
  return std::get<Ipv4PacketSteps>(assembler.assemble_steps()).get_descriptor();
}

TEST(FragmentAssemblerTest, split_tcp_header_gives_the_descriptor_of_the_whole_segment) {
  for (int flags = 0; flags < 64; ++flags) {
    for (const std::size_t length : {19, 20}) {
      Bytes segment = make_tcp_segment(1000, 443, static_cast<std::uint8_t>(flags));
      segment.resize(length);
      const Ipv4Descriptor expected =
          std::get<Ipv4PacketSteps>(
              parse_bytes(make_ip_packet<Ipv4Address>({.protocol = 6}, segment)))
              .get_descriptor();
      for (const std::uint16_t offset : {8, 16}) {
        const Ipv4Descriptor descriptor = assemble_segment(segment, offset, false);
        ASSERT_EQ(descriptor.kind, expected.kind) << "flags=" << flags << " offset=" << offset;
        ASSERT_TRUE(descriptor.sequence == expected.sequence ||
                    descriptor.kind == PacketKind::kInvalid);
        ASSERT_EQ(assemble_segment(segment, offset, true).kind, PacketKind::kInvalid);
      }
    }
  }
}

TEST(FragmentRequestTest, only_the_digest_selects_the_owner_and_all_fields_reach_it) {
  const FlowHasher hasher{HashKey{}};
  const FragmentRequest request{
      FragmentRequest::Type::kPublish,
      true,
      UINT64_MAX - 1,
      {0, {65528, 65535, true}, {FragmentChecksum::Type::kCrc, 1, 2, 3}, 4, 0, true},
      make_verdict(Action::kDrop, Reason::kPolicy)};
  const Ipv6Descriptor descriptor = encode_fragment_request({1, 2, 3}, request);
  const Ipv6Request received = hasher.make_request(descriptor);
  EXPECT_EQ(std::memcmp(&received.key, &descriptor, sizeof received.key), 0);
  const FragmentRequest decoded = decode_fragment_request(received).value();
  EXPECT_EQ(std::tie(decoded.type, decoded.is_ipv6, decoded.part_id, decoded.header),
            std::tie(request.type, request.is_ipv6, request.part_id, request.header));
  EXPECT_EQ(decoded.verdict, request.verdict);
  EXPECT_EQ(hasher.make_request(encode_fragment_request({1, 2, 3}, {})).id, received.id);
  for (std::size_t index = 0; index < sizeof(DatagramDigest); ++index) {
    DatagramDigest digest{1, 2, 3};
    ++digest.at(index);
    EXPECT_NE(hasher.make_request(encode_fragment_request(digest, request)).id, received.id);
  }
}

}  // namespace
}  // namespace flowring::test_packets
