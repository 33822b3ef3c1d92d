#include "packet/packet_parser.h"

#include <gtest/gtest.h>

#include "packet/flow_hasher.h"
#include "support/packet_builder.h"

namespace flowring::test_packets {
namespace {

constexpr Verdict kAccepted = make_verdict(Action::kAccept, Reason::kNew);
constexpr Verdict kDropped = make_verdict(Action::kDrop, Reason::kUnknown);
constexpr Verdict kRefused = make_verdict(Action::kRefused, Reason::kTableFull);

template <typename Address>
class PacketParserTest : public testing::Test {
 protected:
  static constexpr bool kIsIpv4 = sizeof(Address) == 4;
  static constexpr std::uint8_t kIcmp = kIsIpv4 ? 1 : 58;

  static PacketSteps<Address> parse_steps(const IpFields& fields, const Bytes& payload) {
    return std::get<PacketSteps<Address>>(parse_bytes(make_ip_packet<Address>(fields, payload)));
  }

  static PacketKind parse_kind(std::uint8_t protocol, const Bytes& payload) {
    return parse_steps({protocol}, payload).get_descriptor().kind;
  }

  /// Returns an ICMP error about a UDP packet from host 1 to host 2.
  static Bytes make_error_message() {
    return join_bytes(
        {{3, 4, 0, 0, 0, 0, 0, 0}, make_ip_packet<Address>({}, make_udp_header(7, 53))});
  }

  static bool has_same_key(const Descriptor<Address>& left, const Descriptor<Address>& right) {
    const FlowHasher hasher(HashKey{});
    return is_same_flow(hasher.make_request(left).key, hasher.make_request(right).key);
  }
};

using AddressTypes = testing::Types<Ipv4Address, Ipv6Address>;
TYPED_TEST_SUITE(PacketParserTest, AddressTypes);

TYPED_TEST(PacketParserTest, icmp_of_the_other_family_has_its_type_and_code) {
  const std::uint8_t protocol = this->kIsIpv4 ? 58 : 1;
  const auto descriptor = this->parse_steps({protocol}, {8, 3, 0, 0, 0, 7, 0, 0}).get_descriptor();
  EXPECT_EQ(descriptor.kind, PacketKind::kInvalid);
  EXPECT_EQ(descriptor.destination_port, make_icmp_port(8, 3));
}

TYPED_TEST(PacketParserTest, every_link_type_gives_the_same_descriptor) {
  const Bytes packet = make_ip_packet<TypeParam>({6}, make_tcp_segment(40000, 443, 0x18));
  const Bytes ether_type = encode_integers(2, {this->kIsIpv4 ? 0x0800U : 0x86DDU});
  const std::uint8_t family = this->kIsIpv4 ? 2 : 30;
  const std::vector<std::pair<std::uint32_t, Bytes>> headers = {
      {1, join_bytes({Bytes(12), ether_type})},
      {1, join_bytes({Bytes(12), encode_integers(2, {0x88A8, 10, 0x8100, 20}), ether_type})},
      {113, join_bytes({Bytes(14), ether_type})},
      {276, join_bytes({ether_type, Bytes(18)})},
      {0, {family, 0, 0, 0}},
      {108, {0, 0, 0, family}},
      {101, {}}};
  const Descriptor<TypeParam> expected = {make_address<TypeParam>(1),
                                          make_address<TypeParam>(2),
                                          40000,
                                          443,
                                          0,
                                          6,
                                          PacketKind::kData,
                                          2000,
                                          0};
  for (const auto& [link_type, header] : headers) {
    const auto steps = std::get<PacketSteps<TypeParam>>(
        parse_bytes(join_bytes({header, packet, Bytes(6)}), link_type));
    EXPECT_EQ(std::memcmp(&steps.get_descriptor(), &expected, sizeof expected), 0)
        << "link_type=" << link_type;
    EXPECT_FALSE(steps.has_follow_up());
  }
}

TYPED_TEST(PacketParserTest, snapshot_truncation_differs_from_a_short_packet) {
  Bytes packet =
      make_ip_packet<TypeParam>({}, join_bytes({make_udp_header(7, 53, 108), Bytes(100)}));
  const auto original_length = static_cast<std::uint32_t>(packet.size());
  packet.resize(packet.size() - 100);
  const ParsedPacket parsed =
      parse_packet({101, std::as_bytes(std::span(packet)), original_length});
  EXPECT_EQ(std::get<PacketSteps<TypeParam>>(parsed).get_descriptor().kind, PacketKind::kData);
  for (; !packet.empty(); packet.pop_back()) {
    EXPECT_EQ(std::get<Verdict>(parse_bytes(packet)), kMalformedVerdict);
  }
}

TYPED_TEST(PacketParserTest, bad_transport_headers_are_invalid) {
  for (const std::uint8_t flags : {0x00, 0x01, 0x03, 0x06, 0x15, 0x29}) {
    EXPECT_EQ(this->parse_kind(6, make_tcp_segment(1, 2, flags)), PacketKind::kInvalid);
  }
  EXPECT_EQ(this->parse_kind(6, make_tcp_segment(1, 2, 0xC2)), PacketKind::kTcpSyn);
  EXPECT_EQ(this->parse_kind(17, make_udp_header(1, 2, 7)), PacketKind::kInvalid);
  EXPECT_EQ(this->parse_kind(17, make_udp_header(1, 2, 9)), PacketKind::kInvalid);
  EXPECT_EQ(this->parse_kind(132, Bytes(12)), PacketKind::kInvalid);
  EXPECT_EQ(this->parse_kind(this->kIsIpv4 ? 58 : 1, Bytes(8, 8)), PacketKind::kInvalid);
  EXPECT_EQ(this->parse_kind(6, Bytes(3)), PacketKind::kTruncated);
}

TYPED_TEST(PacketParserTest, last_hop_is_invalid_only_on_a_router) {
  const Bytes packet = make_ip_packet<TypeParam>({.hop_limit = 1}, make_udp_header(7, 53));
  for (const bool is_routed : {false, true}) {
    const ParsedPacket parsed =
        parse_packet({101, std::as_bytes(std::span(packet)), 0, 0, is_routed});
    EXPECT_EQ(std::get<PacketSteps<TypeParam>>(parsed).get_descriptor().kind,
              is_routed ? PacketKind::kInvalid : PacketKind::kData);
  }
}

TYPED_TEST(PacketParserTest, echo_is_keyed_by_identifier_and_direction) {
  const auto parse_echo = [&](bool is_request, std::uint8_t source_host, std::uint8_t identifier) {
    const std::array<std::uint8_t, 4> types = {129, 128, 0, 8};
    return this
        ->parse_steps({this->kIcmp, source_host, static_cast<std::uint8_t>(3 - source_host)},
                      {types.at((this->kIsIpv4 ? 2 : 0) + (is_request ? 1 : 0)), 0, 0, 0, 0,
                       identifier, 0, 1})
        .get_descriptor();
  };
  EXPECT_TRUE(this->has_same_key(parse_echo(true, 1, 5), parse_echo(false, 2, 5)));
  EXPECT_FALSE(this->has_same_key(parse_echo(true, 1, 5), parse_echo(false, 2, 6)));
  EXPECT_FALSE(this->has_same_key(parse_echo(true, 1, 5), parse_echo(true, 2, 5)));
}

TYPED_TEST(PacketParserTest, icmp_error_looks_up_the_quoted_tuple_then_sends_its_own_header) {
  for (const Verdict lookup_verdict : {kAccepted, kDropped}) {
    auto steps = this->parse_steps({this->kIcmp, 9, 1}, this->make_error_message());
    EXPECT_TRUE(this->has_same_key(steps.get_descriptor(),
                                   this->parse_steps({}, make_udp_header(7, 53)).get_descriptor()));
    EXPECT_EQ(PacketSteps(steps).apply_verdict(kRefused), kRefused);
    ASSERT_EQ(steps.apply_verdict(lookup_verdict), std::nullopt);
    EXPECT_EQ(steps.get_descriptor().kind,
              lookup_verdict == kAccepted ? PacketKind::kRelated : PacketKind::kUnrelated);
    EXPECT_EQ(steps.get_descriptor().source_address, make_address<TypeParam>(9));
    EXPECT_EQ(steps.get_descriptor().destination_port, make_icmp_port(3, 4));
    EXPECT_EQ(steps.apply_verdict(kDropped), kDropped);
  }
}

TYPED_TEST(PacketParserTest, icmp_error_to_a_third_host_is_invalid) {
  const auto steps = this->parse_steps({this->kIcmp, 9, 8}, this->make_error_message());
  EXPECT_EQ(steps.get_descriptor().kind, PacketKind::kInvalid);
}

TYPED_TEST(PacketParserTest, first_fragment_without_tcp_flags_is_invalid_by_itself) {
  const auto steps = this->parse_steps({.protocol = 6, .has_more_fragments = true}, Bytes(8, 1));
  EXPECT_EQ(steps.get_descriptor().kind, PacketKind::kInvalid);
  EXPECT_EQ(steps.is_fragment(), !kIsIpv6<TypeParam>);
}

TEST(FragmentParserTest, ipv4_fragment_loses_its_excess_bytes_unless_a_header_may_be_there) {
  for (const auto& [length, end] : {std::pair(15, 15), {23, 23}, {31, 24}}) {
    const Bytes packet = make_ip_packet<Ipv4Address>({.has_more_fragments = true}, Bytes(length));
    EXPECT_EQ(std::get<Ipv4PacketSteps>(parse_bytes(packet)).fragment.extent.end, end);
  }
}

TEST(IcmpRedirectTest, only_a_redirect_from_a_neighbor_looks_up_its_quoted_packet) {
  Bytes packet = make_ip_packet<Ipv6Address>(
      {.protocol = 58, .destination_host = 1, .hop_limit = 255},
      join_bytes({{137, 0},
                  Bytes(38),
                  {4, 7},
                  Bytes(6),
                  make_ip_packet<Ipv6Address>({}, make_udp_header(7, 53))}));
  const auto parse_descriptor = [](const Bytes& bytes) {
    return std::get<Ipv6PacketSteps>(parse_bytes(bytes)).get_descriptor();
  };
  packet[8] = 0xFE;
  packet[9] = 0x80;
  EXPECT_EQ(parse_descriptor(packet).kind, PacketKind::kRelatedLookup);
  EXPECT_EQ(parse_descriptor(packet).destination_port, 53);
  // The hop limit, the source address, the code, and the option's type and length.
  for (const auto& [offset, value] : {std::pair(7, 254), {9, 0xC0}, {41, 1}, {80, 2}, {81, 0}}) {
    Bytes changed_packet = packet;
    changed_packet[offset] = static_cast<std::uint8_t>(value);
    EXPECT_EQ(parse_descriptor(changed_packet).kind, PacketKind::kInvalid) << offset;
  }
}

TEST(IpHeaderTest, skips_ipv4_options_and_ipv6_extension_headers) {
  Bytes ipv4_packet =
      make_ip_packet<Ipv4Address>({}, join_bytes({Bytes(8, 1), make_udp_header(7, 53)}));
  ipv4_packet[0] = 0x47;
  EXPECT_EQ(std::get<Ipv4PacketSteps>(parse_bytes(ipv4_packet)).get_descriptor().destination_port,
            53);
  const Bytes ipv6_packet = make_ip_packet<Ipv6Address>({0}, join_bytes({{43, 0},
                                                                         Bytes(6),
                                                                         {44, 1},
                                                                         Bytes(14),
                                                                         {60, 0},
                                                                         Bytes(6),
                                                                         {17, 0},
                                                                         Bytes(6),
                                                                         make_udp_header(7, 53)}));
  const auto steps = std::get<Ipv6PacketSteps>(parse_bytes(ipv6_packet));
  EXPECT_EQ(steps.get_descriptor().destination_port, 53);
  EXPECT_FALSE(steps.has_follow_up());
}

TEST(IpHeaderTest, arp_and_unsupported_link_types_are_not_ip) {
  EXPECT_EQ(std::get<Verdict>(parse_bytes(join_bytes({Bytes(12), {8, 6}, Bytes(28)}), 1)),
            kNotIpVerdict);
  EXPECT_EQ(std::get<Verdict>(parse_bytes(Bytes(60, 0x45), 127)), kNotIpVerdict);
  EXPECT_EQ(std::get<Verdict>(parse_bytes({}, 1)), kNotIpVerdict);
}

}  // namespace
}  // namespace flowring::test_packets
