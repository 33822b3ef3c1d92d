#include "packet/reply_frame.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "packet/checksum.h"
#include "packet/ip_header.h"
#include "packet/link_header.h"

namespace flowring {
namespace {

constexpr std::size_t kMacAddressLength = 6;
constexpr std::size_t kMinFrameLength = 60;
constexpr std::size_t kTcpHeaderLength = 20;
constexpr std::uint8_t kHopLimit = 64;
constexpr std::uint8_t kFinFlag = 0x01;

/// Excludes "this network", loopback, multicast and the limited broadcast.
bool is_host_address(const Ipv4Address& address) {
  return address[0] != 0 && address[0] != 127 && address[0] >> 4U != 0xE &&
         address != Ipv4Address{255, 255, 255, 255};
}

/// Excludes `::`, `::1` and multicast.
bool is_host_address(const Ipv6Address& address) {
  return address[0] != 0xFF &&
         address > Ipv6Address{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
}

/// The packet in one frame, and the reply to it.
template <typename Address>
class ReplyBuilder {
 public:
  ReplyBuilder(ByteSpan frame, std::size_t link_length, ReplyFrame& reply)
      : frame_(frame),
        link_length_(link_length),
        packet_(PacketView(frame, frame.size()).get_suffix(link_length)),
        header_(read_ip_header<Address>(packet_)),
        segment_(packet_.get_prefix(header_.total_length).get_suffix(header_.header_length)),
        reply_(reply) {}

  bool may_reply(bool is_checksum_verified) const {
    if (packet_.read_uint8(0) >> 4U != (kIsIpv4 ? 4 : 6) || header_.header_length < kIpLength ||
        header_.header_length > header_.total_length ||
        header_.total_length > packet_.get_length() ||
        link_length_ + kMaxErrorLength > reply_.bytes.size()) {
      return false;
    }
    const bool has_group_address =
        ((frame_[0] | frame_[kMacAddressLength]) & std::byte{1}) != std::byte{0};
    // As in Linux, the checksum of SCTP does not matter.
    const bool has_bad_checksum =
        (kIsIpv4 &&
         has_bad_ipv4_checksum(packet_.get_prefix(header_.header_length), ChecksumMode::kVerify)) ||
        (!is_checksum_verified && header_.protocol != ip_protocol::kSctp &&
         has_bad_transport_checksum({segment_, header_.protocol, !kIsIpv4}, get_addresses(packet_),
                                    ChecksumMode::kVerify));
    return !has_group_address && !has_bad_checksum && header_.fragment_offset == 0 &&
           !header_.has_more_fragments && is_host_address(header_.source_address) &&
           is_host_address(header_.destination_address);
  }

  TcpReply make_reset() const {
    const std::uint8_t flags = segment_.read_uint8(13);
    if ((flags & TcpReply::kAckFlag) != 0) {
      return {TcpReply::kResetFlag, segment_.read_uint32(8)};
    }
    const auto length = static_cast<std::uint32_t>(
        segment_.get_length() - std::size_t{4} * (segment_.read_uint8(12) >> 4U) +
        std::popcount<std::uint8_t>(flags & (TcpReply::kSynFlag | kFinFlag)));
    return {TcpReply::kResetFlag | TcpReply::kAckFlag, 0, segment_.read_uint32(4) + length};
  }

  bool build_segment(const TcpReply& fields) {
    if (header_.protocol != ip_protocol::kTcp || segment_.get_length() < kTcpHeaderLength ||
        (segment_.read_uint8(13) & TcpReply::kResetFlag) != 0) {
      return false;
    }
    append_headers(ip_protocol::kTcp, kTcpHeaderLength);
    append_words(segment_.read_uint16(2), segment_.read_uint16(0), fields.sequence >> 16U,
                 fields.sequence, fields.acknowledgement >> 16U, fields.acknowledgement,
                 kTcpHeaderLength / 4 << 12U | fields.flags, fields.window, 0, 0);
    finish_frame(ip_protocol::kTcp, 16);
    return true;
  }

  bool build_error(std::uint8_t code) {
    constexpr std::uint8_t kProtocol = ip_protocol::kIcmpOf<Address>;
    if (header_.protocol == kProtocol &&
        (segment_.get_length() == 0 || !is_icmp_query(segment_.read_uint8(0)))) {
      return false;
    }
    const std::size_t quote_length =
        std::min(header_.total_length, kMaxErrorLength - kIpLength - kIcmpHeaderLength);
    append_headers(kProtocol, kIcmpHeaderLength + quote_length);
    append_words((kIsIpv4 ? 3U : 1U) << 8U | code, 0, 0, 0);
    append_bytes(frame_.subspan(link_length_, quote_length));
    finish_frame(kProtocol, 2);
    return true;
  }

 private:
  static constexpr bool kIsIpv4 = sizeof(Address) == 4;
  static constexpr std::size_t kIpLength = IpHeader<Address>::kFixedLength;
  /// With the IP header (RFC 1812, 4.3.2.3; RFC 4443, 2.4).
  static constexpr std::size_t kMaxErrorLength = kIsIpv4 ? 576 : 1280;

  static PacketView get_addresses(PacketView packet) {
    return packet.get_prefix(kIpLength).get_suffix(kIpLength - 2 * sizeof(Address));
  }

  /// Returns false for an error or a redirect, and for an IPv4 type that may be one.
  static bool is_icmp_query(std::uint8_t type) {
    return kIsIpv4 ? type == 0 || (type >= 8 && type <= 10) || (type >= 13 && type <= 18)
                   : type >= 128 && type != 137;
  }

  void append_bytes(ByteSpan bytes) {
    std::ranges::copy(bytes, reply_.bytes.begin() + reply_.size);
    reply_.size += bytes.size();
  }
  /// Appends the low 16 bits of each, in network order.
  void append_words(auto... values) {
    const std::array words = {__builtin_bswap16(static_cast<std::uint16_t>(values))...};
    append_bytes(to_bytes(words));
  }
  PacketView view_reply(std::size_t offset) const {
    return PacketView(reply_.get_bytes(), reply_.size).get_suffix(offset);
  }
  void store_checksum(std::size_t offset, std::uint32_t sum) {
    const std::size_t size = std::exchange(reply_.size, offset);
    append_words((kChecksumModulus - sum % kChecksumModulus) % kChecksumModulus);
    reply_.size = size;
  }

  void append_headers(std::uint8_t protocol, std::size_t payload_length) {
    constexpr std::uint16_t kDontFragmentFlag = 0x4000;
    reply_.size = 0;
    append_bytes(frame_.subspan(kMacAddressLength, kMacAddressLength));
    append_bytes(frame_.first(kMacAddressLength));
    append_bytes(frame_.first(link_length_).subspan(2 * kMacAddressLength));
    if constexpr (kIsIpv4) {
      append_words(0x4500, kIpLength + payload_length, 0, kDontFragmentFlag,
                   unsigned{kHopLimit} << 8U | protocol, 0);
    } else {
      append_words(0x6000, 0, payload_length, unsigned{protocol} << 8U | kHopLimit);
    }
    append_bytes(to_bytes(header_.destination_address));
    append_bytes(to_bytes(header_.source_address));
    if constexpr (kIsIpv4) {
      store_checksum(link_length_ + 10, fold_words(view_reply(link_length_)));
    }
  }

  /// `checksum_offset` is in the transport header.
  void finish_frame(std::uint8_t protocol, std::size_t checksum_offset) {
    const PacketView payload = view_reply(link_length_ + kIpLength);
    const std::uint32_t pseudo_header_sum =
        protocol == ip_protocol::kIcmp
            ? 0
            : fold_words(get_addresses(packet_)) + protocol + payload.get_length();
    store_checksum(link_length_ + kIpLength + checksum_offset,
                   pseudo_header_sum + fold_words(payload));
    while (reply_.size < kMinFrameLength) {
      reply_.bytes[reply_.size++] = {};
    }
  }

  ByteSpan frame_;
  std::size_t link_length_;
  PacketView packet_;
  IpHeader<Address> header_;
  PacketView segment_;
  ReplyFrame& reply_;
};

/// Calls `bool build(ReplyBuilder<Address>&)` if the frame may get a reply.
bool build_reply(ByteSpan frame, bool is_checksum_verified, ReplyFrame& reply, auto build) {
  const PacketView view(frame, frame.size());
  const LinkHeader link = skip_vlan_tags(read_ethernet_header(view), view);
  const auto try_builder = [&](auto builder) {
    return builder.may_reply(is_checksum_verified) && build(builder);
  };
  return link.ether_type == kIpv4EtherType
             ? try_builder(ReplyBuilder<Ipv4Address>(frame, link.length, reply))
             : link.ether_type == kIpv6EtherType &&
                   try_builder(ReplyBuilder<Ipv6Address>(frame, link.length, reply));
}

}  // namespace

bool build_tcp_reply(ByteSpan frame, bool is_checksum_verified, const TcpReply& fields,
                     ReplyFrame& reply) {
  return build_reply(frame, is_checksum_verified, reply,
                     [&](auto& builder) { return builder.build_segment(fields); });
}

bool build_tcp_reset(ByteSpan frame, bool is_checksum_verified, ReplyFrame& reply) {
  return build_reply(frame, is_checksum_verified, reply,
                     [](auto& builder) { return builder.build_segment(builder.make_reset()); });
}

bool build_unreachable_error(ByteSpan frame, bool is_checksum_verified, std::uint8_t code,
                             ReplyFrame& reply) {
  return build_reply(frame, is_checksum_verified, reply,
                     [&](auto& builder) { return builder.build_error(code); });
}

}  // namespace flowring
