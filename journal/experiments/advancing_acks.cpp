// One client's rate on 50,000 TCP connections whose acknowledgement numbers advance.
// g++ -std=c++20 -O2 -Iinclude advancing_acks.cpp -Lbuild/release/src/client -lflowring -o advancing_acks
// Usage: advancing_acks CLUSTER_DIRECTORY PERIOD
// Every PERIOD-th packet advances its number, or none if PERIOD is 0.

#include <flowring/client.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <string>
#include <vector>

using namespace flowring;
using namespace std::chrono_literals;

int main(int /*argument_count*/, char** arguments) {
  constexpr unsigned kConnectionCount = 50'000;
  Client client(arguments[1]);
  const unsigned period = std::stoul(arguments[2]);
  std::array<PacketResult, 4096> results;
  std::uint64_t accepted_count = 0;
  std::uint64_t failed_count = 0;
  std::vector<Ipv4Descriptor> batch;

  const auto poll_results = [&] {
    const std::size_t count = client.wait(results, 1ms);
    for (const PacketResult& result : std::span(results).first(count)) {
      ++(get_action(result.verdict) == Action::kAccept ? accepted_count : failed_count);
    }
  };
  const auto add_packet = [&](unsigned index, bool is_reply, PacketKind kind, std::uint32_t number) {
    const auto low = static_cast<std::uint8_t>(index);
    const auto high = static_cast<std::uint8_t>(index >> 8U);
    Ipv4Descriptor packet{{100, static_cast<std::uint8_t>(64 + period), high, low}, {203, 0, low, 1},
                          static_cast<std::uint16_t>(1024 + index), 443, 0, 6, kind, number, 0};
    if (is_reply) {
      std::swap(packet.source_address, packet.destination_address);
      std::swap(packet.source_port, packet.destination_port);
    }
    batch.push_back(packet);
  };
  const auto send_batch = [&](std::size_t window) {
    for (std::span<const Ipv4Descriptor> rest = batch; !rest.empty();) {
      rest = rest.subspan(client.submit(0, rest, 0));
      while (client.get_pending_count() > window) poll_results();
    }
    batch.clear();
  };

  for (const PacketKind kind : {PacketKind::kTcpSyn, PacketKind::kTcpSynAck, PacketKind::kData}) {
    for (unsigned index = 0; index < kConnectionCount; ++index) {
      add_packet(index, kind == PacketKind::kTcpSynAck, kind, 1);
      if (batch.size() == 50) send_batch(0);
    }
  }
  accepted_count = 0;
  std::vector<std::uint32_t> numbers(kConnectionCount, 1);
  const auto end_time = std::chrono::steady_clock::now() + 3s;
  for (std::uint64_t count = 0; std::chrono::steady_clock::now() < end_time;) {
    for (; batch.size() < 64; ++count) {
      const unsigned index = count % kConnectionCount;
      numbers[index] += period != 0 && count % period == 0 ? 2896 : 0;
      add_packet(index, true, PacketKind::kData, numbers[index]);
    }
    send_batch(8000);
  }
  std::printf("period=%u accepted=%.1f M/s failed_count=%lu\n", period, accepted_count / 3e6, failed_count);
}
