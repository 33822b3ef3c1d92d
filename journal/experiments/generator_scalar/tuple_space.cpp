#include "traffic/generator/tuple_space.h"

#include <bit>
#include <cstddef>
#include <cstring>

#include "packet/ip_protocol.h"
#include "traffic/generator/random.h"

namespace flowring::generator {
namespace {

/// Builds addresses as little-endian words, which stay in registers.
template <typename Address>
struct AddressPlan;

template <>
struct AddressPlan<Ipv4Address> {
  using Words = std::array<std::uint32_t, 1>;
  static Words make_address(std::uint32_t value) { return {__builtin_bswap32(value)}; }
  /// 100.64.0.0/10
  static Words make_subscriber(std::uint32_t bits) {
    return make_address(0x64400000U | (bits & 0x3FFFFFU));
  }
  /// 16.0.0.0/4
  static Words make_internet_host(std::uint32_t bits) {
    return make_address(0x10000000U | (bits & 0xFFFFFFFU));
  }
  /// 198.51.100.0/28
  static Words make_public_server(std::uint32_t bits) {
    return make_address(0xC6336400U | (bits & 0xFU));
  }
};

template <>
struct AddressPlan<Ipv6Address> {
  using Words = std::array<std::uint64_t, 2>;
  /// The interface identifier is pseudorandom, as that of a temporary address.
  static Words make_address(std::uint64_t prefix) {
    return {__builtin_bswap64(prefix), prefix * 0x9E3779B97F4A7C15ULL};
  }
  /// 2001:db8:1000::/36
  static Words make_subscriber(std::uint32_t bits) {
    return make_address(0x20010DB810000000ULL | (bits & 0xFFFFFFFU));
  }
  /// 2001:db8:8000::/36
  static Words make_internet_host(std::uint32_t bits) {
    return make_address(0x20010DB880000000ULL | (bits & 0xFFFFFFFU));
  }
  /// 2001:db8:f000::/124
  static Words make_public_server(std::uint32_t bits) {
    return {__builtin_bswap64(0x20010DB8F0000000ULL), __builtin_bswap64(bits & 0xFU)};
  }
};

template <typename Address>
struct Connection {
  typename AddressPlan<Address>::Words client_address;
  typename AddressPlan<Address>::Words server_address;
  std::uint32_t client_port;
  std::uint32_t server_port;
  bool is_tcp;
  /// The client's next sequence number. The server's is its complement.
  std::uint32_t client_sequence;
};

/// A bijection: multiplication by an odd number and the shifted XOR are both invertible.
std::uint32_t permute_index(std::uint32_t index) {
  const std::uint32_t product = (index + 1) * 0x7FEB352DU;
  return product ^ product >> 15U;
}

template <typename Address>
void aim_at_public_server(Connection<Address>& connection, FloodKind kind, std::uint32_t bits) {
  using Plan = AddressPlan<Address>;
  connection.is_tcp = kind != FloodKind::kUdp;
  if (kind == FloodKind::kSpoofed) {
    connection.client_address = connection.server_address;
  } else if (kind == FloodKind::kFewSources) {
    connection.client_address = Plan::make_internet_host(1 + (bits >> 4U & 0xFU));
    connection.client_port = 1024 + (bits >> 8U) % (65536 - 1024);
  }
  connection.server_address = Plan::make_public_server(bits);
}

template <typename Address>
[[gnu::always_inline]] inline Connection<Address> make_connection(Packet packet, std::uint32_t tag,
                                                                  FloodKind flood_kind) {
  using Plan = AddressPlan<Address>;
  const std::uint32_t client_bits = permute_index(packet.connection_index);
  const std::uint32_t hash = client_bits * 0x846CA68BU;
  const std::uint32_t server_bits =
      hash >> 4U ^ (tag << 3U | static_cast<std::uint32_t>(packet.connection_class));
  Connection<Address> connection = {
      .client_address = Plan::make_subscriber(client_bits),
      .server_address = Plan::make_internet_host(server_bits),
      .client_port = 0x8000U | (tag >> 25U & 0x1FU) << 10U | client_bits >> 22U,
      .server_port = 443,
      .is_tcp = true,
      .client_sequence = hash};
  switch (packet.connection_class) {
    case ConnectionClass::kSession:
    case ConnectionClass::kUnanswered:
      connection.is_tcp = is_tcp_session(packet.connection_index);
      break;
    case ConnectionClass::kDns:
      connection.is_tcp = false;
      connection.server_port = 53;
      break;
    case ConnectionClass::kDenied:
      connection.server_port = (client_bits & 1U) != 0 ? 23 : 445;
      break;
    case ConnectionClass::kFlood:
      aim_at_public_server(connection, flood_kind, permute_index(server_bits));
      break;
    default:
      break;
  }
  return connection;
}

constexpr PacketKind get_tcp_kind(Packet packet) {
  switch (packet.step) {
    case Step::kFirst:
      return packet.connection_class == ConnectionClass::kUnknown ? PacketKind::kData
                                                                  : PacketKind::kTcpSyn;
    case Step::kFirstReply:
      return PacketKind::kTcpSynAck;
    case Step::kFin:
    case Step::kFinReply:
      return PacketKind::kTcpFin;
    case Step::kReset:
      return PacketKind::kTcpRst;
    default:
      return PacketKind::kData;
  }
}

/// The direction and the protocol are unpredictable, so both select by mask and not by branch.
template <typename Address>
[[gnu::always_inline]] inline void write_descriptor(const Connection<Address>& connection,
                                                    Packet packet, unsigned side,
                                                    Descriptor<Address>& output) {
  using Word = typename AddressPlan<Address>::Words::value_type;
  const Word reply_mask = -static_cast<Word>(is_reply(packet.connection_index, side));
  for (std::size_t index = 0; index < connection.client_address.size(); ++index) {
    const Word difference =
        (connection.client_address[index] ^ connection.server_address[index]) & reply_mask;
    const Word source = connection.client_address[index] ^ difference;
    const Word destination = connection.server_address[index] ^ difference;
    std::memcpy(&output.source_address[index * sizeof(Word)], &source, sizeof(Word));
    std::memcpy(&output.destination_address[index * sizeof(Word)], &destination, sizeof(Word));
  }
  const std::uint32_t ports = std::rotl(connection.client_port | connection.server_port << 16U,
                                        static_cast<int>(reply_mask & 16U));
  output.source_port = static_cast<std::uint16_t>(ports);
  output.destination_port = static_cast<std::uint16_t>(ports >> 16U);
  const std::uint32_t tcp_mask = -static_cast<std::uint32_t>(connection.is_tcp);
  output.zone = 0;
  output.protocol = ip_protocol::kUdp ^ ((ip_protocol::kUdp ^ ip_protocol::kTcp) & tcp_mask);
  const PacketKind tcp_kind = get_tcp_kind(packet);
  output.kind = connection.is_tcp ? tcp_kind : PacketKind::kData;
  // An RST carries its sender's sequence number, a SYN nothing, and the others the peer's.
  const auto acknowledgement = static_cast<std::uint32_t>(~connection.client_sequence ^ reply_mask);
  const std::uint32_t sequence = packet.step == Step::kReset ? ~acknowledgement : acknowledgement;
  output.sequence = tcp_kind == PacketKind::kTcpSyn ? 0 : sequence & tcp_mask;
  output.request_id = 0;
}

}  // namespace

TupleSpace::TupleSpace(const GeneratorOptions& options, std::uint32_t worker_index)
    : tag_(static_cast<std::uint32_t>(derive_seed(options.seed, options.run_id)) + worker_index),
      flood_kind_(options.flood_kind) {}

template <typename Address>
Descriptor<Address> TupleSpace::make_descriptor(Packet packet, unsigned side) const {
  Descriptor<Address> descriptor{};
  write_descriptor(make_connection<Address>(packet, tag_, flood_kind_), packet, side, descriptor);
  return descriptor;
}

template <typename Address>
void TupleSpace::make_descriptors(const PacketBatch& batch, Descriptor<Address>* output) const {
  // Copies, because the stores to `output` may alias the originals.
  const std::uint32_t tag = tag_;
  const unsigned side = batch.side;
  const std::size_t packet_count = batch.packet_count;
  for (std::uint32_t offset = 0; offset < batch.control_count; ++offset) {
    const Packet packet = batch.get_packet(offset);
    write_descriptor(make_connection<Address>(packet, tag, flood_kind_), packet, side,
                     output[offset]);
  }
  // With a constant class and step, this loop has no branches.
  for (std::size_t offset = batch.control_count; offset < packet_count; ++offset) {
    const Packet packet = {batch.connection_indices[offset], ConnectionClass::kSession,
                           Step::kData};
    write_descriptor(make_connection<Address>(packet, tag, {}), packet, side, output[offset]);
  }
}

template Ipv4Descriptor TupleSpace::make_descriptor(Packet, unsigned) const;
template Ipv6Descriptor TupleSpace::make_descriptor(Packet, unsigned) const;
template void TupleSpace::make_descriptors(const PacketBatch&, Ipv4Descriptor*) const;
template void TupleSpace::make_descriptors(const PacketBatch&, Ipv6Descriptor*) const;

}  // namespace flowring::generator
