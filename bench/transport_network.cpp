// Plain UDP between all hosts, without Flowring's links: the network's own round trip or bandwidth.
// Run it on every host at the same time.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/histogram.h"
#include "transport/udp/udp_socket.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// A host only answers for this long at both ends, because the hosts start at different times.
constexpr Duration kStartMargin = 1s;

struct Options {
  std::string address;
  std::vector<std::string> peers;
  std::uint16_t port = 7398;
  std::size_t datagram_size = 64;
  std::size_t window_size = 0;
  std::size_t burst_count = 1;
  std::uint32_t rate = 400;
  std::uint32_t duration_s = 3;
};

struct Echo {
  TimePoint send_time;
  std::uint64_t peer_index = 0;
  /// The peer's wall clock in a reply, and 0 in a request.
  Duration peer_wall_time{};
};

Duration read_wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }
double to_milliseconds(Duration duration) { return to_seconds(duration) * 1000; }

class NetworkProbe {
 public:
  explicit NetworkProbe(const Options& options)
      : options_(options),
        context_{{.address = {"", options.address, options.port}, .mtu = kMaxMtu}},
        socket_(context_),
        timeline_max_ms_(options.duration_s) {
    for (const std::string& peer : options.peers) {
      if (peer != options.address) {
        peers_.push_back(SocketAddress::parse_address({"", peer, options.port}).value());
      }
    }
  }

  void run_probe() {
    for (TimePoint now = Clock::now(); now < end_time_ + kStartMargin;) {
      if (now >= start_time_ && now < end_time_) {
        send_requests(now);
      }
      socket_.flush_datagrams();
      wait_until_readable({socket_.get_descriptor(), -1}, 1ms);
      const TimePoint previous_time = std::exchange(now, Clock::now());
      max_stall_ = std::max(max_stall_, now - previous_time);
      for (const ReceivedDatagram& datagram : socket_.receive_datagrams()) {
        handle_datagram(datagram, now);
      }
    }
  }

  void print_results() const {
    const auto get_quantile_ms = [&](double fraction) {
      return to_milliseconds(Duration(round_trips_.get_quantile(fraction)));
    };
    fmt::print(
        R"({{"megabytes_per_second": {:.1f}, "p50_ms": {:.2f}, "p99_ms": {:.2f}, )"
        R"("max_ms": {:.1f}, "lost_count": {}, "max_stall_ms": {:.1f}, )"
        R"("first_peer_clock_offset_ms": {:.2f}, "timeline_max_ms": [{:.0f}]}})"
        "\n",
        static_cast<double>(reply_count_ * options_.datagram_size) / options_.duration_s / 1e6,
        get_quantile_ms(0.5), get_quantile_ms(0.99), get_quantile_ms(1),
        request_count_ - reply_count_, to_milliseconds(max_stall_),
        to_milliseconds(first_peer_sample_.second), fmt::join(timeline_max_ms_, ", "));
  }

 private:
  void send_requests(TimePoint now) {
    const std::uint64_t limit = options_.window_size != 0
                                    ? reply_count_ + options_.window_size / options_.datagram_size
                                    : (now - start_time_) * options_.rate / 1s;
    for (; request_count_ < limit - limit % options_.burst_count; ++request_count_) {
      const std::size_t peer_index = request_count_ / options_.burst_count % peers_.size();
      send_echo({now, peer_index}, peers_[peer_index], options_.datagram_size);
    }
  }

  void send_echo(const Echo& echo, const SocketAddress& destination, std::size_t size) {
    std::byte* datagram = socket_.reserve_datagram();
    std::memset(datagram, 0, size);
    std::memcpy(datagram, &echo, sizeof echo);
    socket_.commit_datagram(destination, size);
  }

  void handle_datagram(const ReceivedDatagram& datagram, TimePoint now) {
    Echo echo;
    if (datagram.bytes.size() < sizeof echo) {
      return;
    }
    std::memcpy(static_cast<void*>(&echo), datagram.bytes.data(), sizeof echo);
    if (echo.peer_wall_time == Duration{}) {
      echo.peer_wall_time = read_wall_time();
      send_echo(echo, *datagram.source, sizeof echo);
    } else if (echo.send_time >= start_time_ && echo.send_time < end_time_) {
      record_reply(echo, now - echo.send_time);
    }
  }

  void record_reply(const Echo& echo, Duration round_trip) {
    ++reply_count_;
    round_trips_.record_value(round_trip.count());
    double& max_ms = timeline_max_ms_[(echo.send_time - start_time_) / 1s];
    max_ms = std::max(max_ms, to_milliseconds(round_trip));
    if (echo.peer_index == 0) {
      const Duration clock_offset = echo.peer_wall_time + round_trip / 2 - read_wall_time();
      first_peer_sample_ = std::min(first_peer_sample_, {round_trip, clock_offset});
    }
  }

  const Options& options_;
  LinkContext context_;
  UdpSocket socket_;
  std::vector<SocketAddress> peers_;
  const TimePoint start_time_ = Clock::now() + kStartMargin;
  const TimePoint end_time_ = start_time_ + options_.duration_s * 1s;
  std::uint64_t request_count_ = 0;
  std::uint64_t reply_count_ = 0;
  Histogram round_trips_;
  std::vector<double> timeline_max_ms_;
  Duration max_stall_{};
  /// The shortest round trip to the first peer, and the clock offset that it gives.
  std::pair<Duration, Duration> first_peer_sample_{Duration::max(), {}};
};

}  // namespace
}  // namespace flowring

int main(int argc, char** argv) try {
  flowring::Options options;
  CLI::App app("Measures plain UDP between hosts and prints one line of JSON.");
  app.option_defaults()->always_capture_default();
  app.add_option("--address", options.address, "This host's IP address")->required();
  app.add_option("--peers", options.peers, "The IP addresses of all hosts")
      ->delimiter(',')
      ->expected(2, 1000)
      ->required();
  app.add_option("--port", options.port);
  app.add_option("--datagram-bytes", options.datagram_size)->check(CLI::Range(24, 65000));
  app.add_option("--window-bytes", options.window_size, "Bytes in flight; 0 sends at --rate");
  app.add_option("--burst", options.burst_count, "Consecutive datagrams to one peer")
      ->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Datagrams a second");
  app.add_option("--duration", options.duration_s, "Seconds")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  flowring::NetworkProbe probe(options);
  probe.run_probe();
  probe.print_results();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "transport_network: %s\n", error.what());
  return 1;
}
