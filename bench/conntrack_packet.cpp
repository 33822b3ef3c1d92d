// The cost per packet of parsing, hashing and decide_packet(), with every input in the cache.

#include <benchmark/benchmark.h>

#include <random>

#include "../tests/support/packet_builder.h"
#include "conntrack/tracker.h"
#include "packet/flow_hasher.h"
#include "policy/policy.h"

namespace flowring {
namespace {

void report_time_per_packet(benchmark::State& state, std::size_t packet_count) {
  state.counters["per_packet"] = {
      static_cast<double>(packet_count),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

template <typename Address>
void measure_make_requests(benchmark::State& state) {
  const FlowHasher hasher(HashKey{1});
  std::vector<Descriptor<Address>> descriptors(static_cast<std::size_t>(state.range(0)));
  std::vector<StoredRequest<Address>> requests(descriptors.size());
  for ([[maybe_unused]] auto iteration : state) {
    hasher.make_requests<Address>(descriptors, requests.data());
    benchmark::ClobberMemory();
  }
  report_time_per_packet(state, descriptors.size());
}
BENCHMARK(measure_make_requests<Ipv4Address>)->Arg(3)->Arg(16)->Arg(256);
BENCHMARK(measure_make_requests<Ipv6Address>)->Arg(3)->Arg(16)->Arg(256);

template <typename Address>
void measure_parse_packet(benchmark::State& state) {
  const auto bytes =
      test_packets::make_ip_packet<Address>({6}, test_packets::make_tcp_segment(40000, 443, 0x10));
  for ([[maybe_unused]] auto iteration : state) {
    const ParsedPacket packet = test_packets::parse_bytes(bytes);
    benchmark::DoNotOptimize(&packet);
  }
  report_time_per_packet(state, 1);
}
BENCHMARK(measure_parse_packet<Ipv4Address>);
BENCHMARK(measure_parse_packet<Ipv6Address>);

/// The seven packets that open and close a TCP connection, of 256 connections in random order.
void measure_decide_packet(benchmark::State& state) {
  using enum PacketKind;
  const auto policy = compile_policy(get_example_policy_text());
  const Timeouts timeouts;
  const TrackerRules rules = {policy.get(), &timeouts};
  std::vector<Ipv4Request> requests;
  for (const auto& [kind, is_reply] : {std::pair{kTcpSyn, false},
                                       {kTcpSynAck, true},
                                       {kData, false},
                                       {kTcpFin, false},
                                       {kData, true},
                                       {kTcpFin, true},
                                       {kData, false}}) {
    const auto flags = static_cast<std::uint8_t>(
        static_cast<int>(kind) | (is_reply ? FlowKey<Ipv4Address>::kReversedFlag : 0));
    requests.push_back(
        {{{100, 64, 0, 1}, {203, 0, 113, 1}, 40000, 443, 0, 6, flags}, {}, 1, false});
  }
  std::array<RecordValue, 256> values{};
  std::array<std::size_t, 256> step_indexes{};
  std::mt19937 random(1);
  for ([[maybe_unused]] auto iteration : state) {
    const std::size_t index = random() % values.size();
    const Ipv4Request& request = requests[step_indexes[index]++ % 7];
    values[index] =
        decide_packet(request, values[index].is_live() ? &values[index] : nullptr, rules, 0).value;
  }
  report_time_per_packet(state, 1);
}
BENCHMARK(measure_decide_packet);

}  // namespace
}  // namespace flowring
