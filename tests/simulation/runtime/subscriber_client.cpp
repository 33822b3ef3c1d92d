#include "simulation/runtime/subscriber_client.h"

#include <bit>
#include <cmath>

#include "packet/ip_protocol.h"

namespace flowring::simulation {
namespace {

/// Returns `visit(const Descriptor<Address>&)`.
template <typename Visitor>
auto visit_descriptor(const SubscriberPacket& packet, const Visitor& visit) {
  const auto complete = [&](auto descriptor) {
    descriptor.source_port = descriptor.destination_port = 443;
    descriptor.protocol = packet.is_udp ? ip_protocol::kUdp : ip_protocol::kTcp;
    descriptor.kind = packet.kind;
    if (packet.is_reply) {
      std::swap(descriptor.source_address, descriptor.destination_address);
    }
    return visit(std::as_const(descriptor));
  };
  const std::uint32_t source = __builtin_bswap32(10U << 24U | packet.subscriber);
  const std::uint32_t destination = packet.flow << 8U | 20U;
  if (packet.is_ipv6) {
    Ipv6Descriptor descriptor{};
    descriptor.source_address =
        std::bit_cast<Ipv6Address>(std::array{0xFDU, source, 0U, packet.flow});
    descriptor.destination_address =
        std::bit_cast<Ipv6Address>(std::array{0x20U, 0U, 0U, destination});
    return complete(descriptor);
  }
  Ipv4Descriptor descriptor{};
  descriptor.source_address = std::bit_cast<Ipv4Address>(source);
  descriptor.destination_address = std::bit_cast<Ipv4Address>(destination);
  return complete(descriptor);
}

}  // namespace

SubscriberClient::SubscriberClient(Cluster& cluster)
    : Process(cluster.network, "subscriber client", cluster.make_address(kFirstClientPort)),
      core_({.seed_addresses = {cluster.make_address(kFirstInterfaceCardId)},
             .nonce_seed = kFirstClientPort},
            *this) {
  post_action([](TimePoint) {});
  if (!environment_.run_until([&] { return core_.is_fully_connected(); }, 5s)) {
    throw Violation("{} could not connect", name);
  }
}

const SubscriberPacket& SubscriberClient::submit_packet(const SubscriberPacket& packet) {
  ++unfinished_count_;
  packets_.push_back({packet.subscriber, packet.flow, packet.kind, packet.is_reply, packet.is_udp,
                      packet.is_ipv6, packet.ingress_index, environment_.get_time()});
  post_action([this, id = packets_.size() - 1](TimePoint now) {
    const auto submit_descriptor = [&](const auto& descriptor) {
      return core_.submit(
          packets_[id].ingress_index.value_or(packets_[id].flow % core_.get_ingress_count()),
          std::span(&descriptor, 1), id, now);
    };
    if (visit_descriptor(packets_[id], submit_descriptor) != 1) {
      throw Violation("{} has no room for packet {}", name, id);
    }
  });
  return packets_.back();
}

void SubscriberClient::start_flows(const SubscriberPacket& packet, std::uint32_t count,
                                   double flows_per_second, bool is_even) {
  if (count == 0) {
    return;
  }
  ++unfinished_count_;
  const double uniform = static_cast<double>(environment_.random.draw_bits() >> 11U) * 0x1p-53;
  const auto delay = 1.0s * (is_even ? 1 : -std::log1p(-uniform)) / flows_per_second;
  environment_.schedule_event(std::chrono::ceil<Duration>(delay), [=, this] {
    SubscriberPacket first_packet = packet;
    first_packet.flow = next_flow_++;
    submit_packet(first_packet);
    start_flows(packet, count - 1, flows_per_second, is_even);
    --unfinished_count_;
  });
}

void SubscriberClient::wait_for_verdicts() {
  if (!environment_.run_until([&] { return unfinished_count_ == 0; }, 10min)) {
    throw Violation("{} has {} packets without a verdict", name, unfinished_count_);
  }
}

std::vector<SubscriberPacket> SubscriberClient::list_packets(std::uint32_t subscriber) const {
  std::vector<SubscriberPacket> packets;
  std::ranges::copy_if(packets_, std::back_inserter(packets),
                       [&](const auto& packet) { return packet.subscriber == subscriber; });
  return packets;
}

void SubscriberClient::finish_cycle() {
  PacketResult result{};
  while (core_.take_results({&result, 1}) != 0) {
    SubscriberPacket& packet = packets_[result.packet_id];
    packet.verdict = result.verdict;
    packet.verdict_time = environment_.get_time();
    --unfinished_count_;
  }
}

}  // namespace flowring::simulation
