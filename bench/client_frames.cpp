// Times raw packets through the client library against a running cluster with the example policy.
// Half of the connections are IPv6. Every verdict is checked.
// Options: `single` submits one frame per call, and `embedded` steers in the client.

#include <algorithm>
#include <random>

#include <fmt/core.h>

#include "base/clock.h"
#include "flowring/client.h"
#include "support/packet_builder.h"

namespace flowring::test_packets {
namespace {

constexpr std::size_t kConnectionCount = 1U << 14U;
constexpr std::size_t kBurstSize = 512;
constexpr std::uint16_t kRawIpLinkType = 101;

/// Returns the two directions of a UDP connection from a random subscriber to a random server.
std::pair<Bytes, Bytes> make_connection(std::mt19937& random) {
  const bool is_ipv6 = random() % 2 == 0;
  const std::array<std::uint16_t, 2> ports{static_cast<std::uint16_t>(random() | 0x8000U), 443};
  const std::array prefixes{is_ipv6 ? encode_integers(2, {0x2001, 0xDB8, 0x1000, random()})
                                    : encode_integers(2, {0x6440, random()}),
                            is_ipv6 ? encode_integers(2, {0x2001, 0xDB8, 0x8000, random()})
                                    : encode_integers(2, {0xC612, random()})};
  static constexpr IpFields kFields{.source_host = 1, .destination_host = 1};
  const auto make_packet = [&](std::size_t side) {
    const Bytes header = make_udp_header(ports[side], ports[1 - side]);
    Bytes packet = is_ipv6 ? make_ip_packet<Ipv6Address>(kFields, header)
                           : make_ip_packet<Ipv4Address>(kFields, header);
    std::ranges::copy(prefixes[side], packet.begin() + (is_ipv6 ? 8 : 12));
    std::ranges::copy(prefixes[1 - side], packet.begin() + (is_ipv6 ? 24 : 16));
    return packet;
  };
  return {make_packet(0), make_packet(1)};
}

/// Returns the number of frames that the client has taken.
std::size_t submit_single_frames(Client& client, std::size_t ingress_index,
                                 std::span<const RawFrame> frames, std::uint64_t first_packet_id) {
  std::size_t count = 0;
  while (count < frames.size() &&
         client.submit(ingress_index, frames[count], first_packet_id + count)) {
    ++count;
  }
  return count;
}

/// Submits `packets` cyclically, and returns how many of `packet_count` were accepted.
std::uint64_t decide_packets(Client& client, const std::vector<Bytes>& packets,
                             std::uint64_t packet_count, bool is_single) {
  std::array<RawFrame, kBurstSize> burst;
  std::vector<PacketResult> results(4 * kBurstSize);
  std::uint64_t accepted_count = 0;
  for (std::uint64_t packet_id = 0; packet_id < packet_count || client.get_pending_count() > 0;) {
    const std::size_t ingress_index = packet_id / kBurstSize % client.get_ingress_count();
    const std::size_t free_count = kConnectionCount - client.get_pending_count();
    const std::span frames =
        std::span(burst).first(std::min({kBurstSize, packet_count - packet_id, free_count}));
    for (std::size_t index = 0; index < frames.size(); ++index) {
      frames[index] = {
          .bytes = std::as_bytes(std::span(packets[(packet_id + index) % (2 * kConnectionCount)])),
          .link_type = kRawIpLinkType};
    }
    packet_id += is_single ? submit_single_frames(client, ingress_index, frames, packet_id)
                           : client.submit(ingress_index, frames, packet_id);
    for (const PacketResult& result : std::span(results).first(client.poll(results))) {
      accepted_count += get_action(result.verdict) == Action::kAccept ? 1 : 0;
    }
  }
  return accepted_count;
}

int run_benchmark(const char* cluster_directory, std::uint64_t packet_count, bool is_single,
                  Steering steering) {
  std::mt19937 random(std::random_device{}());
  std::vector<Bytes> packets(2 * kConnectionCount);
  for (std::size_t index = 0; index < kConnectionCount; ++index) {
    std::tie(packets[index], packets[kConnectionCount + index]) = make_connection(random);
  }
  Client client(cluster_directory, {.max_pending_packet_count = kConnectionCount}, steering);
  decide_packets(client, packets, kConnectionCount, is_single);

  const TimePoint start_time = Clock::now();
  const std::uint64_t accepted_count = decide_packets(client, packets, packet_count, is_single);
  fmt::print("accepted {} of {}: {:.0f} packets/s\n", accepted_count, packet_count,
             static_cast<double>(accepted_count) / to_seconds(Clock::now() - start_time));
  return accepted_count == packet_count ? 0 : 1;
}

}  // namespace
}  // namespace flowring::test_packets

int main(int argument_count, char** arguments) {
  const std::vector<std::string_view> words(arguments + std::min(argument_count, 3),
                                            arguments + argument_count);
  const bool is_single = std::ranges::count(words, "single") == 1;
  const bool is_embedded = std::ranges::count(words, "embedded") == 1;
  if (argument_count != 3 + (is_single ? 1 : 0) + (is_embedded ? 1 : 0)) {
    fmt::print(stderr, "usage: client_frames CLUSTER_DIRECTORY PACKET_COUNT [single] [embedded]\n");
    return 2;
  }
  return flowring::test_packets::run_benchmark(
      arguments[1], std::stoull(arguments[2]), is_single,
      is_embedded ? flowring::Steering::kEmbedded : flowring::Steering::kStandalone);
}
