#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "packet/checksum.h"
#include "support/packet_builder.h"
#include "unit/client/fragment_cluster.h"

namespace flowring::test_packets {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;

constexpr Verdict kAccepted = make_verdict(Action::kAccept, Reason::kNew);
constexpr std::uint8_t kSynFlag = 2;
constexpr std::size_t kFragmentSize = 64;

void store_checksum(Bytes& bytes, std::size_t offset, const Bytes& covered_bytes) {
  const std::uint32_t sum =
      fold_words({std::as_bytes(std::span(covered_bytes)), covered_bytes.size()});
  std::ranges::copy(encode_integers(2, {kChecksumModulus - sum}), &bytes.at(offset));
}

template <typename Address>
class FragmentChecksumTest : public testing::Test {
 protected:
  /// Returns a first packet of `length` bytes with random data and a valid checksum.
  Bytes make_segment(std::uint8_t protocol, std::uint16_t port, std::uint16_t length) {
    protocol_ = protocol;
    const std::uint16_t source_port = next_port_++;
    Bytes bytes = make_udp_header(source_port, port, length);
    if (protocol == ip_protocol::kTcp) {
      bytes = make_tcp_segment(source_port, port, kSynFlag);
    } else if (protocol == ip_protocol::kSctp) {  // An INIT chunk.
      bytes = encode_integers(2, {source_port, port, 0, 0, 0, 0, 0x100, length - 12U, 0, 1});
    } else if (protocol != ip_protocol::kUdp) {
      bytes = encode_integers(2, {kIsIpv6<Address> ? 0x8000U : 0x800U, 0, source_port, 0});
    }
    std::generate_n(std::back_inserter(bytes), length - bytes.size(), std::ref(random_));
    if (protocol == ip_protocol::kSctp) {
      const std::uint32_t crc = ~std::accumulate(
          bytes.begin(), bytes.end(), UINT32_MAX,
          [](std::uint32_t value, std::uint8_t byte) { return _mm_crc32_u8(value, byte); });
      std::memcpy(&bytes[8], &crc, sizeof crc);
      return bytes;
    }
    Bytes pseudo_header;
    if (protocol != ip_protocol::kIcmp) {
      pseudo_header = encode_integers(2, {protocol, length});
      for (const std::uint8_t host : {1, 2}) {
        std::ranges::copy(make_address<Address>(host), std::back_inserter(pseudo_header));
      }
    }
    const std::size_t offset =
        protocol == ip_protocol::kTcp ? 16 : (protocol == ip_protocol::kUdp ? 6 : 2);
    store_checksum(bytes, offset, join_bytes({pseudo_header, bytes}));
    return bytes;
  }

  void submit_fragment(const Bytes& payload, std::size_t index, std::size_t client_index = 0) {
    const std::size_t begin = index * kFragmentSize;
    const std::size_t end = std::min(begin + kFragmentSize, payload.size());
    Bytes packet = make_ip_packet<Address>({.protocol = protocol_,
                                            .fragment_offset = static_cast<std::uint16_t>(begin),
                                            .has_more_fragments = end != payload.size()},
                                           Bytes(payload.data() + begin, payload.data() + end));
    if (!kIsIpv6<Address>) {
      store_checksum(packet, 10, Bytes(packet.begin(), packet.begin() + 20));
    }
    const ParsedPacket fragment = parse_packet({.link_type = 101,
                                                .bytes = std::as_bytes(std::span(packet)),
                                                .checksum_mode = ChecksumMode::kVerify});
    last_descriptor_ = std::get<PacketSteps<Address>>(fragment).get_descriptor();
    cluster_.submit_fragment(fragment, client_index);
  }

  std::vector<Verdict> take_verdicts() { return cluster_.take_verdicts(); }
  std::size_t count_connections() const { return cluster_.connections.records.size(); }

  FragmentCluster cluster_{"ct state invalid drop; udp dport 23 drop; accept"};
  std::uint8_t protocol_ = 0;
  std::uint16_t next_port_ = 1000;
  Descriptor<Address> last_descriptor_{};
  std::mt19937 random_{1};
};

using AddressTypes = testing::Types<Ipv4Address, Ipv6Address>;
TYPED_TEST_SUITE(FragmentChecksumTest, AddressTypes);

TYPED_TEST(FragmentChecksumTest, only_an_intact_datagram_creates_a_record) {
  for (const std::uint8_t protocol : {ip_protocol::kTcp, ip_protocol::kUdp, ip_protocol::kSctp,
                                      ip_protocol::kIcmpOf<TypeParam>}) {
    for (int round = 0; round < 40; ++round) {
      Bytes payload = this->make_segment(protocol, 443, protocol == ip_protocol::kSctp ? 152 : 151);
      if (kIsIpv6<TypeParam> && round % 4 < 2) {
        payload = join_bytes({{protocol, 0, 1, 4, 0, 0, 0, 0}, payload});
        this->protocol_ = ip_protocol::kDestinationOptions;
      }
      const bool is_corrupt = round % 2 == 1;
      payload[40 + this->random_() % 110] ^= is_corrupt ? 1 : 0;
      std::array indexes = {0, 1, 2};
      std::ranges::shuffle(indexes, this->random_);
      const std::size_t connection_count = this->count_connections();
      for (const int index : indexes) {
        this->submit_fragment(payload, index, round < 20 ? 0 : this->random_() % 2);
        this->cluster_.advance_time(this->random_() % 2 * 5ms);
      }
      ASSERT_THAT(this->take_verdicts(), Each(is_corrupt ? kMalformedVerdict : kAccepted))
          << "protocol " << int{protocol} << ", round " << round;
      ASSERT_EQ(this->count_connections(), connection_count + (is_corrupt ? 0 : 1));
    }
  }
}

TYPED_TEST(FragmentChecksumTest, datagram_shorter_than_its_udp_length_creates_no_record) {
  Bytes payload = this->make_segment(ip_protocol::kUdp, 443, 100);
  payload[6] = payload[7] = 0;
  payload.pop_back();
  for (const std::size_t client_index : {0, 1}) {
    this->submit_fragment(payload, 0);
    this->submit_fragment(payload, 1, client_index);
    EXPECT_THAT(this->take_verdicts(), Each(kMalformedVerdict));
  }
  EXPECT_EQ(this->count_connections(), 0);
}

TYPED_TEST(FragmentChecksumTest, corrupt_icmp_reply_is_decided_by_its_type) {
  constexpr bool kIsIpv6Test = kIsIpv6<TypeParam>;
  this->cluster_.connections.load_policy(make_chain_text(
      kIsIpv6Test ? "icmpv6 type echo-reply drop; accept" : "icmp type echo-reply drop; accept"));
  for (const std::uint16_t length : {40, 100}) {
    Bytes payload = this->make_segment(ip_protocol::kIcmpOf<TypeParam>, 0, length);
    payload[0] = kIsIpv6Test ? 129 : 0;
    for (std::size_t index = 0; index * kFragmentSize < length; ++index) {
      this->submit_fragment(payload, index);
    }
    EXPECT_THAT(this->take_verdicts(), Each(kMalformedVerdict)) << length;
  }
}

TYPED_TEST(FragmentChecksumTest, unfragmented_corrupt_icmp_reply_has_its_type_and_code) {
  constexpr std::uint8_t kReplyType = kIsIpv6<TypeParam> ? 129 : 0;
  Bytes payload = this->make_segment(ip_protocol::kIcmpOf<TypeParam>, 0, 40);
  payload[0] = kReplyType;
  this->submit_fragment(payload, 0);
  EXPECT_EQ(this->last_descriptor_.kind, PacketKind::kInvalid);
  EXPECT_EQ(this->last_descriptor_.destination_port, make_icmp_port(kReplyType, 0));
}

TYPED_TEST(FragmentChecksumTest, corrupt_datagram_with_a_late_fragment_creates_no_record) {
  for (const std::size_t client_index : {0, 1}) {
    Bytes payload = this->make_segment(ip_protocol::kUdp, 443, 100);
    payload.back() ^= 1;
    this->submit_fragment(payload, 0);
    this->cluster_.advance_time(100ms);
    this->submit_fragment(payload, 1, client_index);
    EXPECT_THAT(this->take_verdicts(), Each(kMalformedVerdict));
  }
  EXPECT_EQ(this->count_connections(), 0);
}

TYPED_TEST(FragmentChecksumTest, fragment_of_a_later_datagram_makes_an_incomplete_one_invalid) {
  this->submit_fragment(this->make_segment(ip_protocol::kUdp, 443, 100), 0);
  this->submit_fragment(this->make_segment(ip_protocol::kUdp, 23, 100), 1);
  EXPECT_THAT(this->take_verdicts(), Each(kMalformedVerdict));
}

}  // namespace
}  // namespace flowring::test_packets
