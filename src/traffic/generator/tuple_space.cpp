#include "traffic/generator/tuple_space.h"

#include <cstddef>

#include "packet/ip_protocol.h"
#include "traffic/generator/lanes.h"
#include "traffic/generator/random.h"

namespace flowring::generator {
namespace {

/// Builds addresses as 32-bit words in network byte order.
template <typename Address>
struct AddressPlan;

template <>
struct AddressPlan<Ipv4Address> {
  using Words = std::array<Lanes, 1>;
  /// 100.64.0.0/10
  static Words make_subscriber(Lanes bits) {
    return {reverse_bytes(0x64400000U | (bits & 0x3FFFFFU))};
  }
  /// 16.0.0.0/4
  static Words make_internet_host(Lanes bits) {
    return {reverse_bytes(0x10000000U | (bits & 0xFFFFFFFU))};
  }
  /// 198.51.100.0/28
  static Words make_public_server(Lanes bits) {
    return {reverse_bytes(0xC6336400U | (bits & 0xFU))};
  }
};

template <>
struct AddressPlan<Ipv6Address> {
  using Words = std::array<Lanes, 4>;
  static Lanes get_prefix() { return broadcast_value(__builtin_bswap32(0x20010DB8U)); }
  /// The interface identifier is pseudorandom, as that of a temporary address.
  static Words make_address(Lanes subnet) {
    return {get_prefix(), reverse_bytes(subnet), subnet * 0x9E3779B9U, subnet * 0x7F4A7C15U};
  }
  /// 2001:db8:1000::/36
  static Words make_subscriber(Lanes bits) {
    return make_address(0x10000000U | (bits & 0xFFFFFFFU));
  }
  /// 2001:db8:8000::/36
  static Words make_internet_host(Lanes bits) {
    return make_address(0x80000000U | (bits & 0xFFFFFFFU));
  }
  /// 2001:db8:f000::/124
  static Words make_public_server(Lanes bits) {
    return {get_prefix(), broadcast_value(__builtin_bswap32(0xF0000000U)), Lanes{},
            reverse_bytes(bits & 0xFU)};
  }
};

/// The members of 8 values of Packet.
struct PacketLanes {
  auto has_class(ConnectionClass value) const { return classes == static_cast<unsigned>(value); }
  auto has_step(Step value) const { return steps == static_cast<unsigned>(value); }

  Lanes indices;
  Lanes classes;
  Lanes steps;
};

template <typename Address>
struct ConnectionLanes {
  typename AddressPlan<Address>::Words client_address;
  typename AddressPlan<Address>::Words server_address;
  Lanes client_port;
  Lanes server_port;
  Lanes protocol;
  /// The client's initial sequence number. The server's is its complement.
  Lanes client_sequence;
};

/// A bijection: multiplication by an odd number and the shifted XOR are both invertible.
Lanes permute_bits(Lanes bits) {
  const Lanes product = (bits + 1) * 0x7FEB352DU;
  return product ^ product >> 15U;
}

template <typename Address>
void convert_to_flood(ConnectionLanes<Address>& connections, FloodKind kind, Lanes bits) {
  using Plan = AddressPlan<Address>;
  switch (kind) {
    case FloodKind::kSpoofed:
    case FloodKind::kRepeated:
      connections.client_address = connections.server_address;
      break;
    case FloodKind::kFewSources:
      connections.client_address = Plan::make_internet_host(1 + (bits >> 4U & 0xFU));
      connections.client_port = 1024 + multiply_high(bits, 65536 - 1024);
      break;
    case FloodKind::kUdp:
      connections.protocol = broadcast_value(ip_protocol::kUdp);
      break;
  }
  connections.server_address = Plan::make_public_server(bits);
}

template <typename Address>
ConnectionLanes<Address> make_connections(const PacketLanes& packets, std::uint32_t tag,
                                          FloodKind flood_kind) {
  using Plan = AddressPlan<Address>;
  const Lanes client_bits = permute_bits(packets.indices);
  const Lanes hash = client_bits * 0x846CA68BU;
  const Lanes server_bits = hash >> 4U ^ (tag << 3U | packets.classes);
  const auto is_dns = packets.has_class(ConnectionClass::kDns);
  const auto is_quic = (packets.has_class(ConnectionClass::kSession) |
                        packets.has_class(ConnectionClass::kUnanswered)) &
                       ~is_tcp_session(packets.indices);
  const Lanes allowed_port = is_dns ? broadcast_value(53) : 443;
  const Lanes blocked_port = (client_bits & 1U) != 0 ? broadcast_value(23) : 445;
  ConnectionLanes<Address> connections = {
      .client_address = Plan::make_subscriber(client_bits),
      .server_address = Plan::make_internet_host(server_bits),
      .client_port = 0x8000U | (tag >> 25U & 0x1FU) << 10U | client_bits >> 22U,
      .server_port = packets.has_class(ConnectionClass::kDenied) ? blocked_port : allowed_port,
      .protocol = (is_dns | is_quic) ? broadcast_value(ip_protocol::kUdp) : ip_protocol::kTcp,
      .client_sequence = hash};
  // The flood has its own streams, so one lane stands for all.
  if (packets.classes[0] >= static_cast<unsigned>(ConnectionClass::kFlood)) {
    const bool is_client = packets.has_class(ConnectionClass::kFloodClient)[0] != 0;
    convert_to_flood(connections, is_client ? FloodKind::kSpoofed : flood_kind,
                     permute_bits(server_bits));
    if (is_client) {  // No spoofed SYN has one of these ports.
      connections.client_port = 0x4000U | (connections.client_port & 0x3FFFU);
    }
  }
  return connections;
}

Lanes broadcast_kind(PacketKind kind) { return broadcast_value(static_cast<unsigned>(kind)); }

Lanes get_tcp_kinds(const PacketLanes& packets, PacketKind reset_kind) {
  const auto is_syn =
      packets.has_step(Step::kFirst) & ~packets.has_class(ConnectionClass::kUnknown);
  const auto is_fin = packets.has_step(Step::kFin) | packets.has_step(Step::kFinReply);
  Lanes kinds = is_syn ? broadcast_kind(PacketKind::kTcpSyn) : broadcast_kind(PacketKind::kData);
  kinds = packets.has_step(Step::kFirstReply) ? broadcast_kind(PacketKind::kTcpSynAck) : kinds;
  kinds = is_fin ? broadcast_kind(PacketKind::kTcpFin) : kinds;
  return packets.has_step(Step::kReset) ? broadcast_kind(reset_kind) : kinds;
}

/// Computes each 32-bit word of 8 descriptors in one register, then transposes the registers.
template <typename Address>
void write_descriptors(const PacketLanes& packets, const ConnectionLanes<Address>& connections,
                       unsigned side, std::uint32_t sequence_offset, Descriptor<Address>* output) {
  constexpr std::size_t kAddressWordCount = sizeof(Address) / 4;
  static_assert(offsetof(Descriptor<Address>, kind) == 2 * sizeof(Address) + 7 &&
                offsetof(Descriptor<Address>, sequence) == 2 * sizeof(Address) + 8);
  const Lanes reply_mask = -((packets.indices ^ side) & 1U);
  const auto order_endpoints = [&](Lanes client, Lanes server) {
    const Lanes difference = (client ^ server) & reply_mask;
    return std::array{client ^ difference, server ^ difference};
  };

  std::array<Lanes, 2 * kAddressWordCount + 4> words{};
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kAddressWordCount; ++index) {
    const auto [source, destination] =
        order_endpoints(connections.client_address[index], connections.server_address[index]);
    words[index] = source;
    words[kAddressWordCount + index] = destination;
  }
  const auto [source_port, destination_port] =
      order_endpoints(connections.client_port, connections.server_port);
  const auto is_tcp = connections.protocol == ip_protocol::kTcp;
  // An RST that follows further data is ahead of the last acknowledgement.
  const PacketKind reset_kind =
      sequence_offset != 0 ? PacketKind::kTcpRstAtSegmentEnd : PacketKind::kTcpRst;
  const Lanes kinds =
      is_tcp ? get_tcp_kinds(packets, reset_kind) : broadcast_kind(PacketKind::kData);
  // An RST carries its sender's sequence number, a SYN nothing, and the others the peer's.
  const Lanes own_sequence = connections.client_sequence ^ reply_mask;
  const Lanes sequence =
      (packets.has_step(Step::kReset) ? own_sequence : ~own_sequence) + sequence_offset;
  words[2 * kAddressWordCount] = source_port | destination_port << 16U;
  words[2 * kAddressWordCount + 1] = connections.protocol << 16U | kinds << 24U;
  words[2 * kAddressWordCount + 2] =
      (is_tcp & (kinds != broadcast_kind(PacketKind::kTcpSyn))) ? sequence : 0;

#pragma GCC unroll 3
  for (std::size_t index = 0; index < sizeof(*output) / 4; index += 4) {
    const std::size_t first_word = std::min(index, words.size() - 4);
    store_transposed(&words[first_word], reinterpret_cast<std::byte*>(output) + 4 * first_word,
                     sizeof(*output));
  }
}

}  // namespace

TupleSpace::TupleSpace(const GeneratorOptions& options, std::uint32_t worker_index)
    : tag_(static_cast<std::uint32_t>(derive_seed(options.seed, options.run_id)) + worker_index),
      flood_kind_(options.flood_kind) {}

template <typename Address>
Descriptor<Address> TupleSpace::make_descriptor(Packet packet, unsigned side,
                                                std::uint32_t sequence_offset) const {
  PacketBatch batch;
  batch.side = static_cast<std::uint8_t>(side);
  batch.sequence_offset = sequence_offset;
  batch.append_control_packet(packet);
  std::array<Descriptor<Address>, kLaneCount> descriptors{};
  make_descriptors(batch, descriptors.data());
  return descriptors.front();
}

template <typename Address>
void TupleSpace::make_descriptors(const PacketBatch& batch, Descriptor<Address>* output) const {
  const auto write_group = [&](std::uint32_t offset, Lanes classes, Lanes steps,
                               std::uint32_t sequence_offset) {
    const PacketLanes packets = {load_lanes(&batch.connection_indices[offset]), classes, steps};
    write_descriptors(packets, make_connections<Address>(packets, tag_, flood_kind_), batch.side,
                      sequence_offset, output + offset);
  };
  const Lanes data_class = broadcast_value(static_cast<unsigned>(ConnectionClass::kSession));
  const Lanes data_step = broadcast_value(static_cast<unsigned>(Step::kData));
  std::uint32_t offset = 0;
  for (; offset < batch.control_count; offset += kLaneCount) {
    const auto is_control = Lanes{0, 1, 2, 3, 4, 5, 6, 7} < batch.control_count - offset;
    write_group(offset, is_control ? load_lanes(&batch.connection_classes[offset]) : data_class,
                is_control ? load_lanes(&batch.steps[offset]) : data_step, batch.sequence_offset);
  }
  // With a constant class and step, the compiler removes most of the work.
  const auto write_data_groups = [&](std::uint32_t sequence_offset) {
    for (; offset < batch.packet_count; offset += kLaneCount) {
      write_group(offset, data_class, data_step, sequence_offset);
    }
  };
  batch.sequence_offset == 0 ? write_data_groups(0) : write_data_groups(batch.sequence_offset);
}

template Ipv4Descriptor TupleSpace::make_descriptor(Packet, unsigned, std::uint32_t) const;
template Ipv6Descriptor TupleSpace::make_descriptor(Packet, unsigned, std::uint32_t) const;
template void TupleSpace::make_descriptors(const PacketBatch&, Ipv4Descriptor*) const;
template void TupleSpace::make_descriptors(const PacketBatch&, Ipv6Descriptor*) const;

}  // namespace flowring::generator
