// An empty echo over the real links: client -> relay -> server -> relay -> client, each a process.
// It is the floor for the latency of a verdict, and the ceiling for the packet rate.

#include <fmt/core.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <csignal>
#include <numeric>
#include <thread>

#include "transport/duty_cycle.h"
#include "transport/shared_memory/shared_mapping.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxProcessCount = 2048;
constexpr Duration kWarmupTime = 300ms;
/// Bucket `i` of the histogram starts at exp(i / kBucketsPerUnit) ns.
constexpr double kBucketsPerUnit = 100;
using LatencyHistogram = std::array<std::uint64_t, 3000>;

/// Processes are numbered from 0: clients, then relays, then servers. NodeId is the index plus 1.
struct Options {
  std::size_t get_process_count() const { return client_count + relay_count + server_count; }

  std::string transport = "auto";
  std::size_t mtu = 1500;
  std::size_t client_count = 1;
  std::size_t relay_count = 1;
  std::size_t server_count = 1;
  std::size_t request_size = 56;
  std::size_t reply_size = 32;
  std::size_t window = 1;
  double rate = 0;
  double duration_seconds = 2;
  std::vector<int> cpus;
};

struct SharedState {
  std::array<std::uint16_t, kMaxProcessCount> ports;
  std::atomic<std::size_t> started_process_count;
  std::atomic<std::size_t> finished_client_count;
  std::atomic<std::uint64_t> datagram_count;
  std::atomic<std::uint64_t> retransmission_count;
  std::atomic<std::uint64_t> sleep_count;
  LatencyHistogram histogram;
};

struct EchoHeader {
  TimePoint send_time;
  std::uint32_t client = 0;
  std::uint32_t is_reply = 0;
};

class EchoNode final : public StateMachine {
 public:
  EchoNode(const Options& options, std::size_t index, MessageSink& sink, TimePoint now)
      : options_(options),
        index_(index),
        sink_(sink),
        next_hop_counter_(index * 7),
        next_send_time_(now),
        measurement_start_time_(now + kWarmupTime),
        end_time_(measurement_start_time_ + to_duration(options.duration_seconds)) {}

  bool is_client() const { return index_ < options_.client_count; }
  TimePoint get_end_time() const { return end_time_; }
  const LatencyHistogram& get_histogram() const { return histogram_; }

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) override {
    const bool is_server = index_ >= options_.client_count + options_.relay_count;
    for (const InboundMessage& message : messages) {
      EchoHeader header = *ByteReader(message.bytes).read_value<EchoHeader>();
      if (is_client()) {
        record_reply(header, now);
      } else if (is_server) {
        std::copy(message.bytes.begin(), message.bytes.end(), payload_.begin());  // Reads it all.
        header.is_reply = 1;
        send_or_queue(message.sender, {to_bytes(header), get_payload(options_.reply_size)});
      } else {
        send_or_queue(header.is_reply != 0 ? header.client : select_next_hop(), {message.bytes});
      }
    }
  }

  void handle_peer_event(const PeerEvent& /*event*/, TimePoint /*now*/) override {}

  TimePoint process_timeouts(TimePoint now) override {
    std::erase_if(blocked_messages_, [this](const auto& message) {
      return sink_.send_message(message.first, Channel::kData, {message.second});
    });
    for (; is_client() && outstanding_count_ < options_.window; ++outstanding_count_) {
      if (now < next_send_time_) {
        return next_send_time_;
      }
      // At a fixed rate, latency counts from the scheduled time, so stalls are not hidden.
      const bool has_rate = options_.rate > 0;
      const EchoHeader header{has_rate ? next_send_time_ : now,
                              static_cast<std::uint32_t>(index_ + 1)};
      send_or_queue(select_next_hop(), {to_bytes(header), get_payload(options_.request_size)});
      next_send_time_ += has_rate ? to_duration(1 / options_.rate) : Duration{};
    }
    return TimePoint::max();
  }

 private:
  static Duration to_duration(double seconds) {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  }

  ByteSpan get_payload(std::size_t message_size) const {
    return ByteSpan(payload_).first(message_size - sizeof(EchoHeader));
  }

  NodeId select_next_hop() {
    const NodeId first_relay = options_.client_count + 1;
    return is_client() && options_.relay_count > 0
               ? first_relay + next_hop_counter_++ % options_.relay_count
               : first_relay + options_.relay_count + next_hop_counter_++ % options_.server_count;
  }

  void send_or_queue(NodeId peer, std::initializer_list<ByteSpan> parts) {
    if (!sink_.send_message(peer, Channel::kData, parts)) {
      auto& bytes = blocked_messages_.emplace_back(peer, std::vector<std::byte>()).second;
      for (const ByteSpan part : parts) {
        bytes.insert(bytes.end(), part.begin(), part.end());
      }
    }
  }

  void record_reply(const EchoHeader& header, TimePoint now) {
    --outstanding_count_;
    if (now >= measurement_start_time_ && now < end_time_) {
      const auto latency_ns = static_cast<double>((now - header.send_time) / 1ns);
      ++histogram_.at(static_cast<std::size_t>(std::log1p(latency_ns) * kBucketsPerUnit));
    }
  }

  const Options& options_;
  std::size_t index_;
  MessageSink& sink_;
  std::size_t next_hop_counter_;
  std::size_t outstanding_count_ = 0;
  TimePoint next_send_time_;
  TimePoint measurement_start_time_;
  TimePoint end_time_;
  std::vector<std::pair<NodeId, std::vector<std::byte>>> blocked_messages_;
  std::array<std::byte, kMaxMessageSize> payload_{};
  LatencyHistogram histogram_{};
};

/// Gives each client its own CPU, if any remain for the others, who take those in turn.
int get_cpu(const Options& options, std::size_t index) {
  const std::size_t reserved_count =
      options.cpus.size() > options.client_count ? options.client_count : 0;
  const std::size_t shared_count = options.cpus.size() - reserved_count;
  return options
      .cpus[index < reserved_count ? index
                                   : reserved_count + (index - reserved_count) % shared_count];
}

/// Returns whether the process has its CPU to itself.
bool pin_process(const Options& options, std::size_t index) {
  if (options.cpus.empty()) {
    return false;
  }
  cpu_set_t cpu_set{};
  CPU_SET(get_cpu(options, index), &cpu_set);
  check_system_call(::sched_setaffinity(0, sizeof(cpu_set), &cpu_set), "--cpus");
  std::size_t process_count = 0;
  for (std::size_t other = 0; other < options.get_process_count(); ++other) {
    process_count += get_cpu(options, other) == get_cpu(options, index) ? 1 : 0;
  }
  return process_count == 1;
}

void run_process(const Options& options, std::size_t index, const ClusterKey& key,
                 SharedState& shared) {
  const bool has_dedicated_core = pin_process(options, index);
  Transport transport(
      {index + 1, {"host", "127.0.0.1", 0}, key, {}, options.transport == "auto", options.mtu});
  shared.ports.at(index) = transport.get_address().port;
  ++shared.started_process_count;
  while (shared.started_process_count < options.get_process_count()) {
    std::this_thread::sleep_for(20ms);
  }
  const bool is_server = index >= options.client_count + options.relay_count;
  for (std::size_t peer = 0; !is_server && peer < options.get_process_count(); ++peer) {
    transport.add_peer(peer + 1, {"host", "127.0.0.1", shared.ports.at(peer)});
  }

  EchoNode node(options, index, transport, Clock::now());
  DutyCycle duty_cycle(transport, node, {.has_dedicated_core = has_dedicated_core});
  if (node.is_client()) {
    while (duty_cycle.get_time() < node.get_end_time()) {
      duty_cycle.run_or_wait_until(has_dedicated_core ? TimePoint::min() : node.get_end_time());
    }
    for (std::size_t bucket = 0; bucket < shared.histogram.size(); ++bucket) {
      std::atomic_ref(shared.histogram[bucket]) += node.get_histogram()[bucket];
    }
    ++shared.finished_client_count;
  }
  while (!node.is_client() && shared.finished_client_count < options.client_count) {
    duty_cycle.run_or_wait_until(duty_cycle.get_time() + 100ms);
  }
  const auto counters = transport.get_counters();
  shared.datagram_count += counters.at("udp_datagrams_sent");
  shared.retransmission_count += counters.at("udp_retransmissions");
  shared.sleep_count += counters.at("sleeps");
}

void print_results(const Options& options, const SharedState& shared) {
  LatencyHistogram totals{};
  std::partial_sum(shared.histogram.begin(), shared.histogram.end(), totals.begin());
  const auto echo_count = static_cast<double>(totals.back());
  const auto get_latency_us = [&](double quantile) {
    const auto* bucket = std::lower_bound(totals.begin(), totals.end(), quantile * echo_count);
    return std::exp(static_cast<double>(bucket - totals.begin() + 1) / kBucketsPerUnit) / 1000;
  };
  fmt::print(
      R"({{"echoes_per_second": {:.0f}, "p50_us": {:.2f}, "p99_us": {:.1f}, "p999_us": {:.1f}, )"
      R"("max_us": {:.0f}, "datagrams": {}, "retransmissions": {}, "sleeps": {}}})"
      "\n",
      echo_count / options.duration_seconds, get_latency_us(0.5), get_latency_us(0.99),
      get_latency_us(0.999), get_latency_us(1), shared.datagram_count.load(),
      shared.retransmission_count.load(), shared.sleep_count.load());
}

void run_benchmark(const Options& options) {
  const ClusterKey key = generate_cluster_key();
  const auto shared = map_memory_file<SharedState>(create_memory_file<SharedState>("link-echo"));
  for (std::size_t index = 0; index < options.get_process_count(); ++index) {
    if (check_system_call(::fork(), "fork") == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_process(options, index, key, *shared);
      return;
    }
  }
  for (int status = 0; ::wait(&status) > 0;) {
    if (status != 0) {
      throw std::runtime_error(fmt::format("a child process failed with wait status {}", status));
    }
  }
  print_results(options, *shared);
}

void add_options(CLI::App& app, Options& options) {
  const CLI::Range size_range(sizeof(EchoHeader), kMaxMessageSize);
  app.option_defaults()->always_capture_default();
  app.add_option("--transport", options.transport)->check(CLI::IsMember({"auto", "udp"}));
  app.add_option("--mtu", options.mtu);
  app.add_option("--clients", options.client_count)->check(CLI::Range(1, 500));
  app.add_option("--relays", options.relay_count, "0 gives two hops")->check(CLI::Range(0, 500));
  app.add_option("--servers", options.server_count)->check(CLI::Range(1, 1000));
  app.add_option("--request-bytes", options.request_size)->check(size_range);
  app.add_option("--reply-bytes", options.reply_size)->check(size_range);
  app.add_option("--window", options.window, "Limit on outstanding requests per client")
      ->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Requests a second per client; 0 is a closed loop");
  app.add_option("--duration", options.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--cpus", options.cpus, "CPUs to pin to, clients first")->delimiter(',');
}

}  // namespace
}  // namespace flowring

int main(int argc, char** argv) try {
  flowring::Options options;
  CLI::App app("Measures an empty echo over Flowring's links and prints one line of JSON.");
  flowring::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  flowring::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "link_echo: %s\n", error.what());
  return 1;
}
