#include "traffic/generator/history.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "packet/ip_protocol.h"
#include "traffic/generator/random.h"

namespace flowring::generator {
namespace {

constexpr std::array kKindNames = {"data", "syn", "syn_ack", "fin", "rst"};
constexpr std::array kClassNames = {"session", "dns",     "short_tcp", "unanswered",
                                    "denied",  "unknown", "flood"};
constexpr std::array kStepNames = {
    "first", "first_reply", "handshake_ack", "data",  "keepalive",       "probe",
    "fin",   "fin_reply",   "last_ack",      "reset", "ack_before_reset"};

template <typename Address>
std::array<char, INET6_ADDRSTRLEN> format_address(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(address.size() == 4 ? AF_INET : AF_INET6, address.data(), text.data(), text.size());
  return text;
}

/// Returns the columns from `protocol` to `step`.
std::string format_packet(const TupleSpace& tuples, const PendingBatch& batch,
                          std::uint32_t offset) {
  const Packet packet = batch.packets.get_packet(offset);
  const auto format_descriptor = [&](const auto& descriptor) {
    const PacketKind kind = packet.step == Step::kReset ? PacketKind::kTcpRst : descriptor.kind;
    return fmt::format("{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}",
                       descriptor.protocol == ip_protocol::kTcp ? "tcp" : "udp",
                       format_address(descriptor.source_address).data(), descriptor.source_port,
                       format_address(descriptor.destination_address).data(),
                       descriptor.destination_port, kKindNames.at(static_cast<std::size_t>(kind)),
                       descriptor.sequence,
                       kClassNames.at(static_cast<std::size_t>(packet.connection_class)),
                       kStepNames.at(static_cast<std::size_t>(packet.step)));
  };
  const unsigned side = batch.packets.side;
  const std::uint32_t sequence_offset = batch.packets.sequence_offset;
  return batch.is_ipv6
             ? format_descriptor(tuples.make_descriptor<Ipv6Address>(packet, side, sequence_offset))
             : format_descriptor(
                   tuples.make_descriptor<Ipv4Address>(packet, side, sequence_offset));
}

}  // namespace

bool is_sampled(Packet packet, std::uint32_t sample_period) {
  return multiply_high(derive_seed(packet.connection_index, 0), sample_period) == 0;
}

void append_history_line(const TupleSpace& tuples, const PendingBatch& batch, std::uint32_t offset,
                         std::optional<Verdict> verdict, TimePoint receive_time,
                         std::string& output) {
  fmt::format_to(std::back_inserter(output), "{}\t{}\t{}\t{}\t{}\t{}\t{}\n",
                 to_monotonic_ns(batch.get_due_time(offset)), to_monotonic_ns(batch.send_time),
                 to_monotonic_ns(receive_time), batch.ingress_index,
                 format_packet(tuples, batch, offset),
                 verdict ? to_string(get_action(*verdict)) : "missing",
                 verdict ? to_string(get_reason(*verdict)) : "missing");
}

std::string describe_wrong_verdict(const TupleSpace& tuples, const PendingBatch& batch,
                                   std::uint32_t offset, Verdict verdict) {
  std::string packet_text = format_packet(tuples, batch, offset);
  std::replace(packet_text.begin(), packet_text.end(), '\t', ' ');
  const Verdict expected = get_expected_verdict(batch.packets.get_packet(offset));
  return fmt::format("expected={}/{} actual={}/{} ingress={} packet=[{}]",
                     to_string(get_action(expected)), to_string(get_reason(expected)),
                     to_string(get_action(verdict)), to_string(get_reason(verdict)),
                     batch.ingress_index, packet_text);
}

}  // namespace flowring::generator
