// Measures the generator's own cost per packet, without the client library or a cluster.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "packet/batch_pool.h"
#include "traffic/generator/packet.h"
#include "traffic/generator/worker.h"

namespace flowring::generator {
namespace {

/// Answers every packet at once, in groups of every fourth packet of a batch. It has no
/// connection table, so it cannot recognize a new QUIC connection after the opening phase.
class EchoEnvironment final : public Environment {
 public:
  TimePoint get_time() override { return Clock::now(); }
  double get_cpu_seconds() override { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
  std::size_t get_ingress_count() override { return 12; }
  std::size_t submit(std::size_t /*ingress_index*/, std::span<const Ipv4Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return answer_packets(descriptors, first_packet_id);
  }
  std::size_t submit(std::size_t /*ingress_index*/, std::span<const Ipv6Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return answer_packets(descriptors, first_packet_id);
  }

  std::size_t receive_results(std::span<ResultGroup> output, Duration /*max_wait*/) override {
    const std::size_t result_count = std::exchange(result_count_, 0);
    std::copy_n(results_.begin(), result_count, output.begin());
    return result_count;
  }

  std::optional<TimePoint> poll_load_start() override {
    load_start_ = load_start_.value_or(Clock::now());
    return load_start_;
  }
  bool is_stop_requested() override { return false; }
  void publish_progress(Phase /*phase*/, const Counters& /*totals*/) override {}
  void report_wrong_verdict(std::string_view /*description*/) override {}
  void write_history(std::string_view /*lines*/) override {}

 private:
  template <typename Address>
  std::size_t answer_packets(std::span<const Descriptor<Address>> descriptors,
                             std::uint64_t packet_id) {
    if (load_start_) {
      for (std::size_t offset = 0; offset < std::min<std::size_t>(4, descriptors.size());
           ++offset) {
        const std::uint64_t mask =
            0x1111'1111'1111'1111ULL << offset & make_prefix_mask(descriptors.size());
        results_[result_count_++] = {packet_id, mask, kEstablishedVerdict};
      }
      return descriptors.size();
    }
    for (const Descriptor<Address>& descriptor : descriptors) {
      const bool is_first = descriptor.destination_port == 443 && descriptor.sequence == 0;
      results_[result_count_++] = {
          packet_id++, 1,
          is_first ? make_verdict(Action::kAccept, Reason::kNew) : kEstablishedVerdict};
    }
    return descriptors.size();
  }

  std::vector<ResultGroup> results_{2048};
  std::size_t result_count_ = 0;
  std::optional<TimePoint> load_start_;
};

void measure_data_packets(benchmark::State& state) {
  GeneratorOptions options;
  options.connection_count = state.range(0);
  options.burst_size = state.range(1);
  options.packet_rate = kMaxRate;
  options.connection_rate = 0;
  options.udp_timeout_s = options.tcp_timeout_s = 1e12;
  options.duration_s = 1;
  options.worker_count = 1;
  const auto statistics = std::make_unique<Statistics>();
  while (state.KeepRunning()) {
    EchoEnvironment environment;
    run_worker(options, 0, environment, *statistics);
  }
  state.counters["ns_per_packet"] =
      statistics->measured_cpu_seconds * 1e9 /
      static_cast<double>(statistics->get_counters(Phase::kMeasuring)[Counters::kCorrect]);
}

BENCHMARK(measure_data_packets)
    ->ArgNames({"connections", "burst"})
    ->Args({100'000, 512})
    ->Args({37'500'000, 512})
    ->Args({100'000, 16})
    ->Iterations(1);

}  // namespace
}  // namespace flowring::generator
