// Times random tuples, tuples with little entropy, and tuples that collide under another cluster
// key, against a running cluster with the example policy. Every verdict is checked.

#include <algorithm>
#include <random>
#include <stdexcept>

#include <fmt/core.h>

#include "base/clock.h"
#include "flowring/client.h"
#include "packet/flow_hasher.h"
#include "packet/ip_protocol.h"

namespace flowring {
namespace {

constexpr std::size_t kConnectionCount = 1U << 20U;
constexpr std::size_t kBurstSize = 512;
constexpr std::size_t kPassCount = 16;
constexpr int kRoundCount = 3;
/// Hashes that agree in these bits are in 1/16 of the partitions, and in 1/16 of each one's table.
constexpr FlowHash kCollidingBits = 0xF000F000U;

enum Pattern : std::uint8_t { kRandom, kLowEntropy, kColliding };
constexpr std::array kPatterns{kRandom, kLowEntropy, kColliding};
constexpr std::array kPatternNames{"random", "low entropy", "colliding"};

/// Returns one packet of each connection, in random order. Only kRandom varies the addresses.
template <typename Address>
std::vector<Descriptor<Address>> make_packets(Pattern pattern, const Address& subscriber,
                                              const Address& server) {
  std::mt19937 random(std::random_device{}());
  const FlowHasher other_hasher(HashKey{1});
  Descriptor<Address> packet{subscriber, server, 0, 0, 0, ip_protocol::kUdp, {}, 0, 0};
  packet.destination_address[2] += pattern;
  std::vector<Descriptor<Address>> packets;
  for (std::uint32_t counter = 0; packets.size() < kConnectionCount; ++counter) {
    packet.source_port = counter;
    packet.destination_port = 1024 + (counter >> 16U);
    if (pattern == kRandom) {
      packet.source_address.back() = random();
      packet.destination_address.back() = random();
      packet.source_port = random();
      packet.destination_port = random() | 1024U;
    }
    if (pattern != kColliding ||
        (other_hasher.make_request(packet).id.get_hash() & kCollidingBits) == 0) {
      packets.push_back(packet);
    }
  }
  std::ranges::shuffle(packets, random);
  return packets;
}

/// Submits `packets` `pass_count` times. Throws if one is not accepted.
template <typename Address>
void decide_packets(Client& client, const std::vector<Descriptor<Address>>& packets,
                    std::size_t pass_count) {
  std::vector<ResultGroup> groups(kBurstSize);
  const std::uint64_t end_id = pass_count * packets.size();
  for (std::uint64_t packet_id = 0; packet_id < end_id || client.get_pending_count() > 0;) {
    if (packet_id < end_id) {
      packet_id += client.submit(packet_id / kBurstSize % client.get_ingress_count(),
                                 std::span(packets).subspan(packet_id % packets.size(),
                                                            kBurstSize - packet_id % kBurstSize),
                                 packet_id);
    }
    for (const ResultGroup& group : std::span(groups).first(client.poll(groups))) {
      if (get_action(group.verdict) != Action::kAccept) {
        throw std::runtime_error(fmt::format("verdict={} for first_packet_id={} is not accept",
                                             static_cast<int>(group.verdict),
                                             group.first_packet_id));
      }
    }
  }
}

/// Times the servers' packets, which only a record can admit.
template <typename Address>
void time_patterns(Client& client, const Address& subscriber, const Address& server) {
  std::array<std::vector<Descriptor<Address>>, kPatterns.size()> packets;
  for (const Pattern pattern : kPatterns) {
    packets[pattern] = make_packets(pattern, subscriber, server);
    std::vector<Descriptor<Address>> exchanges;
    for (Descriptor<Address>& packet : packets[pattern]) {
      exchanges.push_back(packet);
      std::swap(packet.source_address, packet.destination_address);
      std::swap(packet.source_port, packet.destination_port);
      exchanges.push_back(packet);
    }
    decide_packets(client, exchanges, 1);
  }
  for (int round = 0; round < kRoundCount; ++round) {
    fmt::print("{}, M packets/s:", sizeof(Address) == 4 ? "IPv4" : "IPv6");
    for (const Pattern pattern : kPatterns) {
      const TimePoint start_time = Clock::now();
      decide_packets(client, packets[pattern], kPassCount);
      fmt::print("  {} {:.1f}", kPatternNames[pattern],
                 kPassCount * kConnectionCount / 1e6 / to_seconds(Clock::now() - start_time));
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace flowring

int main(int argument_count, char** arguments) {
  using namespace flowring;
  if (argument_count != 2) {
    fmt::print(stderr, "usage: key_patterns CLUSTER_DIRECTORY (with a capacity of 8M or more)\n");
    return 2;
  }
  Client client(arguments[1], {.max_pending_packet_count = 64 * kBurstSize});
  time_patterns(client, Ipv4Address{100, 64}, Ipv4Address{198, 18});
  time_patterns(client, Ipv6Address{0x20, 0x01, 0x0D, 0xB8, 0x10}, Ipv6Address{0x3F, 0xFF});
  return 0;
}
