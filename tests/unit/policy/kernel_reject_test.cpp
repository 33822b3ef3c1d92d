// Compares the replies of `reject` with those of a Linux router.

#include <future>

#include "packet/checksum.h"
#include "packet/reply_frame.h"
#include "unit/policy/kernel_router.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

using namespace test_packets;

/// The addresses, an 802.1ad tag and an 802.1Q tag.
const Bytes kLinkPrefix = {2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1, 0x88, 0xA8, 0, 5, 0x81, 0, 0xE0, 7};
constexpr std::size_t kLinkLength = 22;

template <typename Address>
constexpr std::size_t kIpLength = sizeof(Address) == 4 ? 20 : 40;

std::uint32_t fold_bytes(std::span<const std::uint8_t> bytes) {
  return fold_words({std::as_bytes(bytes), bytes.size()});
}

template <typename Address>
std::uint32_t sum_transport_words(std::span<const std::uint8_t> packet) {
  const std::uint8_t protocol = packet[sizeof(Address) == 4 ? 9 : 6];
  const std::size_t length = packet.size() - kIpLength<Address>;
  return (protocol == IPPROTO_ICMP
              ? fold_bytes(packet.last(length))
              : fold_bytes(packet.last(length + 2 * sizeof(Address))) + protocol + length) %
         kChecksumModulus;
}

/// Returns a packet from host 1 to host 2, whose checksums are right.
template <typename Address>
Bytes build_packet(std::uint8_t protocol, Bytes segment, std::size_t payload_length) {
  segment.resize(segment.size() + payload_length, 0xA5);
  Bytes packet = make_ip_packet<Address>({.protocol = protocol}, segment);
  const auto store_checksum = [&](std::size_t offset, std::uint32_t sum) {
    std::ranges::copy(encode_integers(2, {~sum}), &packet[offset]);
  };
  if (sizeof(Address) == 4) {
    store_checksum(10, fold_bytes(std::span(packet).first(20)));
  }
  const std::size_t offset = protocol == IPPROTO_TCP ? 16 : protocol == IPPROTO_UDP ? 6 : 2;
  store_checksum(kIpLength<Address> + offset, sum_transport_words<Address>(packet));
  return packet;
}

template <typename Address>
std::vector<Bytes> list_packets() {
  std::vector<Bytes> packets;
  for (const std::size_t length : {0, 7, 1400}) {
    for (const std::uint8_t flags : {0x00, 0x01, 0x02, 0x03, 0x04, 0x10, 0x12, 0x14}) {
      packets.push_back(build_packet<Address>(IPPROTO_TCP, make_tcp_segment(9, 23, flags), length));
    }
    packets.push_back(
        build_packet<Address>(IPPROTO_UDP, make_udp_header(9, 53, 8 + length), length));
    for (const std::uint8_t type : {0, 1, 3, 5, 8, 11, 13, 40, 128, 129, 200}) {
      packets.push_back(build_packet<Address>(ip_protocol::kIcmpOf<Address>,
                                              {type, 0, 0, 0, 0, 1, 0, 1}, length));
    }
  }
  for (Bytes packet : std::vector(packets)) {
    ++packet.back();
    packets.push_back(packet);
  }
  return packets;
}

/// Returns the IP packet of the reply to `packet`, or nothing.
template <typename Address>
Bytes build_reply(const RejectReply& rejection, const Bytes& packet) {
  const Bytes frame = join_bytes(
      {kLinkPrefix, encode_integers(2, {sizeof(Address) == 4 ? 0x0800U : 0x86DDU}), packet});
  const ByteSpan bytes = std::as_bytes(std::span(frame));
  const std::uint8_t code = sizeof(Address) == 4 ? rejection.icmp_code : rejection.icmpv6_code;
  ReplyFrame reply{};
  if (!(rejection.is_tcp_reset ? build_tcp_reset(bytes, false, reply)
                               : build_unreachable_error(bytes, false, code, reply))) {
    return {};
  }
  const auto* const start = reinterpret_cast<const std::uint8_t*>(reply.bytes.data());
  Bytes link_header(frame.begin(), frame.begin() + kLinkLength);
  std::swap(link_header[5], link_header[11]);
  EXPECT_EQ(Bytes(start, start + kLinkLength), link_header);
  return {start + kLinkLength, start + reply.size};
}

/// Returns the number of replies.
template <typename Address>
int compare_replies(KernelRouter& router, const RejectReply& rejection) {
  constexpr std::size_t kHeaderLength = kIpLength<Address>;
  const Device device = make_device(kDeviceNames[0], 0);
  int reply_count = 0;
  for (const Bytes& packet : list_packets<Address>()) {
    SCOPED_TRACE(fmt::format("{:02x}", fmt::join(std::span(packet).first(kHeaderLength + 8), "")));
    std::vector<Bytes> expected = router.exchange_packets({device, device}, packet);
    // The router also sends discovery messages.
    std::erase_if(expected, [](const Bytes& bytes) {
      return bytes[kHeaderLength - 1] != 1 || bytes[kHeaderLength - sizeof(Address)] != 32;
    });
    const Bytes reply = build_reply<Address>(rejection, packet);
    EXPECT_EQ(reply.size(), expected.empty() ? 0 : expected[0].size());
    if (!expected.empty() && reply.size() == expected[0].size()) {
      ++reply_count;
      EXPECT_EQ(sum_transport_words<Address>(reply), 0U);
      EXPECT_TRUE(sizeof(Address) != 4 || fold_bytes(std::span(reply).first(20)) == 0);
      // The router's error comes from its own address.
      const auto get_comparable_part = [&](Bytes bytes) {
        if (!rejection.is_tcp_reset) {
          bytes[kHeaderLength + 2] = bytes[kHeaderLength + 3] = 0;
        }
        const std::size_t address_length = (rejection.is_tcp_reset ? 2 : 1) * sizeof(Address);
        return Bytes(bytes.begin() + kHeaderLength - address_length, bytes.end());
      };
      EXPECT_EQ(get_comparable_part(reply), get_comparable_part(expected[0]));
    }
  }
  return reply_count;
}

void compare_rejections() {
  if (!enter_network_namespace()) {
    GTEST_SKIP() << "requires root, /dev/net/tun and nft";
  }
  KernelRouter router;
  ASSERT_TRUE(run_program("sh -e", R"(
    echo 0 > /proc/sys/net/ipv4/icmp_ratemask; echo > /proc/sys/net/ipv6/icmp/ratemask
    ip address add 32.1.0.9/32 dev lan0; ip address add 2001::9/128 dev lan0 nodad
    ip route add 32.1.0.1 dev lan0; ip route add 2001::1 dev lan0
    ip route add 32.1.0.2 dev lan1; ip route add 2001::2 dev lan1)"));
  for (const char* reply :
       {"", "with tcp reset", "with icmpx no-route", "with icmpx host-unreachable",
        "with icmpx type admin-prohibited", "with icmp host-prohibited", "with icmpv6 5"}) {
    SCOPED_TRACE(reply);
    // On this hook, the quoted packet still has its hop limit.
    const std::string text = fmt::format(
        "flush ruleset\n{}table inet u {{ chain c {{ type filter hook prerouting priority 0; "
        "reject {}; }}; }}\n",
        make_policy_text("drop"), reply);
    ASSERT_TRUE(run_program("nft -f -", text));
    const auto policy = compile_policy(text);
    const auto compare_family = [&]<typename Address>(PolicyQuery<Address> query) {
      query.protocol = IPPROTO_TCP;
      const RejectReply* rejection = policy->find_reject_reply(policy->evaluate(query).rule_index);
      return rejection != nullptr ? compare_replies<Address>(router, *rejection) : 0;
    };
    EXPECT_GE(
        compare_family(PolicyQuery<Ipv4Address>{}) + compare_family(PolicyQuery<Ipv6Address>{}),
        30);
  }
}

TEST(KernelComparisonTest, reject_sends_the_kernel_replies) {
  std::async(std::launch::async, compare_rejections).get();
}

TEST(ReplyFrameTest, frame_of_a_group_or_a_fragment_gets_no_reply) {
  const Bytes frame =
      join_bytes({{2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1, 0x86, 0xDD},
                  build_packet<Ipv6Address>(IPPROTO_UDP, make_udp_header(1, 2), 0)});
  const auto has_reply = [](const Bytes& bytes) {
    ReplyFrame reply{};
    return build_unreachable_error(std::as_bytes(std::span(bytes)), true, 4, reply);
  };
  EXPECT_TRUE(has_reply(frame));
  for (const std::size_t offset : {0, 6, 14 + 8, 14 + 24}) {
    Bytes changed_frame = frame;
    changed_frame[offset] = 0xFF;
    EXPECT_FALSE(has_reply(changed_frame)) << offset;
  }
  EXPECT_FALSE(has_reply({frame.begin(), frame.end() - 1}));
  EXPECT_FALSE(has_reply(join_bytes(
      {{frame.begin(), frame.begin() + 14},
       make_ip_packet<Ipv6Address>({.has_more_fragments = true}, make_udp_header(1, 2))})));
}

}  // namespace
}  // namespace flowring::policy
