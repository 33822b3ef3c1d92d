#include "frames/frame_builder.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>

#include <bit>
#include <cstring>

#include "packet/ip_header.h"
#include "packet/link_header.h"

namespace flowring::frames {
namespace {

constexpr std::array<std::uint8_t, 12> kMacAddresses = {2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1};
constexpr std::size_t kIpOffset = 14;
/// Without the CRC.
constexpr std::size_t kMinFrameSize = 60;

/// Writes fields at even offsets, and computes their Internet checksum.
class FieldWriter {
 public:
  explicit FieldWriter(std::byte* start) : start_(start) {}

  template <typename Value>
  void write_field(std::size_t offset, const Value& value) {
    std::memcpy(start_ + offset, &value, sizeof value);
    add_to_checksum(value);
  }

  template <typename Value>
  void add_to_checksum(const Value& value) {
    std::array<std::uint32_t, (sizeof value + 3) / 4> words{};
    std::memcpy(words.data(), &value, sizeof value);
    for (const std::uint32_t word : words) {
      sum_ += word;
    }
  }

  /// Never writes 0, which UDP reserves.
  void write_checksum(std::size_t offset) {
    write_field(offset, static_cast<std::uint16_t>(0xFFFF - sum_ % 0xFFFF));
  }

 private:
  std::byte* start_;
  std::uint64_t sum_ = 0;
};

void write_ip_header(const Ipv4Descriptor& descriptor, std::uint16_t payload_length,
                     FieldWriter writer) {
  writer.write_field(0, htonl(0x45000000U + 20 + payload_length));
  writer.write_field(4, htonl(0x4000));  // Do not fragment.
  writer.write_field(8, htons(64U << 8U | descriptor.protocol));
  writer.write_field(12, descriptor.source_address);
  writer.write_field(16, descriptor.destination_address);
  writer.write_checksum(10);
}

void write_ip_header(const Ipv6Descriptor& descriptor, std::uint16_t payload_length,
                     FieldWriter writer) {
  writer.write_field(0, htonl(0x60000000));
  writer.write_field(4, htons(payload_length));
  writer.write_field(6, htons(descriptor.protocol << 8U | 64U));
  writer.write_field(8, descriptor.source_address);
  writer.write_field(24, descriptor.destination_address);
}

unsigned get_tcp_flags(PacketKind kind) {
  switch (kind) {
    case PacketKind::kTcpSyn:
      return TH_SYN;
    case PacketKind::kTcpSynAck:
      return TH_SYN | TH_ACK;
    case PacketKind::kTcpFin:
      return TH_FIN | TH_ACK;
    case PacketKind::kTcpRst:
      return TH_RST;
    default:
      return TH_ACK;
  }
}

}  // namespace

template <typename Address>
void build_frame(const Descriptor<Address>& descriptor, std::uint32_t tag, TestFrame& frame) {
  constexpr std::size_t kTransportOffset = kIpOffset + IpHeader<Address>::kFixedLength;
  const bool is_tcp = descriptor.protocol == ip_protocol::kTcp;
  frame.bytes = {};
  frame.size = std::max(kMinFrameSize, kTransportOffset + (is_tcp ? 20 : 8) + sizeof tag);
  const auto length = static_cast<std::uint16_t>(frame.size - kTransportOffset);
  FieldWriter link(frame.bytes.data());
  link.write_field(0, kMacAddresses);
  link.write_field(12, htons(sizeof(Address) == 4 ? kIpv4EtherType : kIpv6EtherType));
  write_ip_header(descriptor, length, FieldWriter(&frame.bytes[kIpOffset]));

  FieldWriter writer(&frame.bytes[kTransportOffset]);
  writer.add_to_checksum(descriptor.source_address);
  writer.add_to_checksum(descriptor.destination_address);
  writer.add_to_checksum(htons(descriptor.protocol + length));
  const std::uint32_t ports =
      std::uint32_t{descriptor.source_port} << 16U | descriptor.destination_port;
  writer.write_field(0, htonl(ports));
  if (is_tcp) {
    const unsigned flags = get_tcp_flags(descriptor.kind);
    writer.write_field(4, htonl(ports - ((flags & TH_SYN) != 0 ? 1 : 0)));
    writer.write_field(8, htonl((flags & TH_ACK) != 0 ? std::rotl(ports, 16) : 0));
    writer.write_field(12, htonl(0x5000FFFFU | flags << 16U));
  } else {
    writer.write_field(4, htons(length));
  }
  writer.write_field(length - sizeof tag, tag);
  writer.write_checksum(is_tcp ? 16 : 6);
}

template void build_frame(const Ipv4Descriptor&, std::uint32_t, TestFrame&);
template void build_frame(const Ipv6Descriptor&, std::uint32_t, TestFrame&);

std::optional<std::uint32_t> read_tag(ByteSpan bytes) {
  if (bytes.size() < kIpOffset ||
      std::memcmp(bytes.data(), kMacAddresses.data(), kMacAddresses.size()) != 0) {
    return std::nullopt;
  }
  std::uint32_t tag = 0;
  std::memcpy(&tag, bytes.last(sizeof tag).data(), sizeof tag);
  return tag;
}

}  // namespace flowring::frames
