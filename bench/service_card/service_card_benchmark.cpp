// Times the service cards of a cluster in one thread, under the generator's checked traffic.
//
// Time is simulated, so every duty cycle has the same number of requests in every run, and minutes
// of expiry take no longer than their packets do. The links cost only a copy.

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/text_file.h"
#include "in_process_cluster.h"
#include "traffic/generator/device_paths.h"
#include "traffic/generator/worker.h"

namespace flowring::generator {
namespace {

/// Prints the cost of the service cards after each interval of the load.
class TimedEnvironment final : public Environment {
 public:
  TimedEnvironment(InProcessCluster& cluster, Duration interval)
      : cluster_(cluster), client_(cluster.get_client()), interval_(interval) {}

  /// Later packets arrive on the device "inside" or "outside", by their source.
  void register_devices() {
    const Device inside = make_device("inside", kNoDeviceGroup);
    const Device outside = make_device("outside", kNoDeviceGroup);
    path_indexes_ = {client_.add_device_path({outside, inside}),
                     client_.add_device_path({inside, outside})};
    for (const std::size_t index : *path_indexes_) {
      while (client_.get_device_path_status(index) != DevicePathStatus::kRegistered) {
        cluster_.run_cycles();
      }
    }
  }

  TimePoint get_time() override { return cluster_.get_time(); }
  double get_cpu_seconds() override { return 0; }
  std::size_t get_ingress_count() override { return client_.get_ingress_count(); }
  std::size_t submit(std::size_t ingress_index, std::span<const Ipv4Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return submit_descriptors(ingress_index, descriptors, first_packet_id);
  }
  std::size_t submit(std::size_t ingress_index, std::span<const Ipv6Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return submit_descriptors(ingress_index, descriptors, first_packet_id);
  }

  /// The worker sends one burst between two calls, so time passes only once it has none to send.
  std::size_t receive_results(std::span<ResultGroup> groups, Duration /*max_wait*/) override {
    if (!std::exchange(has_submitted_, false) && client_.get_result_count() == 0) {
      run_cycles();
    }
    return client_.take_result_groups(groups);
  }

  std::optional<TimePoint> poll_load_start() override {
    if (!load_start_) {
      load_start_ = get_time();
      start_interval();
    }
    return load_start_;
  }
  bool is_stop_requested() override { return false; }
  void publish_progress(Phase /*phase*/, const Counters& /*totals*/) override {}
  void report_wrong_verdict(std::string_view description) override {
    throw std::runtime_error(std::string(description));
  }
  void write_history(std::string_view /*lines*/) override {}

 private:
  /// A longer round of cycles was preempted, and counts as the previous one.
  static constexpr Duration kMaxRoundDuration = std::chrono::milliseconds(3);

  std::size_t submit_descriptors(std::size_t ingress_index, auto descriptors,
                                 std::uint64_t first_packet_id) {
    if (!path_indexes_) {
      return count_packets(client_.submit(ingress_index, descriptors, first_packet_id, get_time()));
    }
    return submit_by_side(descriptors, [&](bool is_from_inside, auto run, std::size_t offset) {
      client_.select_device_path((*path_indexes_)[is_from_inside ? 1 : 0]);
      return count_packets(
          client_.submit(ingress_index, run, first_packet_id + offset, get_time()));
    });
  }

  std::size_t count_packets(std::size_t count) {
    has_submitted_ |= count != 0;
    packet_count_ += count;
    return count;
  }

  void run_cycles() {
    const Duration duration = cluster_.run_cycles();
    round_duration_ = duration < kMaxRoundDuration ? duration : round_duration_;
    service_time_ += round_duration_;
    if (get_time() >= interval_end_ && packet_count_ != 0) {
      const std::uint64_t item_count = cluster_.sum_statistic("stream_item_count") - item_count_;
      fmt::print("time_s={:.1f} ns_per_packet={:.1f} packet_count={} write_count={} entries={}\n",
                 to_seconds(get_time() - *load_start_),
                 to_seconds(service_time_) * 1e9 / static_cast<double>(packet_count_),
                 packet_count_, item_count, cluster_.sum_statistic("table_entry_count"));
      std::fflush(stdout);
      start_interval();
    }
  }

  void start_interval() {
    interval_end_ = get_time() + interval_;
    service_time_ = {};
    packet_count_ = 0;
    item_count_ = cluster_.sum_statistic("stream_item_count");
  }

  InProcessCluster& cluster_;
  ClientCore& client_;
  Duration interval_;
  std::optional<std::array<std::size_t, 2>> path_indexes_;
  std::optional<TimePoint> load_start_;
  bool has_submitted_ = false;
  Duration round_duration_{};
  // Of the present interval.
  TimePoint interval_end_ = TimePoint::max();
  Duration service_time_{};
  std::uint64_t packet_count_ = 0;
  std::uint64_t item_count_ = 0;
};

int run_benchmark(int argument_count, char** arguments) {
  InProcessConfig config;
  GeneratorOptions options;
  options.worker_count = 1;
  options.connection_count = 3'000'000;
  options.packet_rate = 24e6;
  options.duration_s = 2;
  options.window_size = 1U << 16U;
  double interval_s = 0.5;
  int cycle_period_us = 90;
  const std::map<std::string, Profile> profiles{{"mobile", Profile::kMobile},
                                                {"first-packets", Profile::kFirstPackets},
                                                {"misses", Profile::kMisses},
                                                {"short-tcp", Profile::kShortTcp}};
  CLI::App app("Prints the time of the service cards for each packet");
  app.option_defaults()->always_capture_default();
  app.add_option("--profile", options.profile)->transform(CLI::CheckedTransformer(profiles));
  app.add_option("--connections", options.connection_count);
  app.add_option("--packet-rate", options.packet_rate, "For each simulated second");
  app.add_option("--packets-per-connection", options.packets_per_connection);
  app.add_option("--ipv6-fraction", options.ipv6_fraction);
  app.add_option("--syn-flood-rate", options.flood_rate);
  app.add_option("--flood-kind", options.flood_kind)
      ->transform(CLI::CheckedTransformer(std::map<std::string, FloodKind>{
          {"spoofed", FloodKind::kSpoofed}, {"repeated", FloodKind::kRepeated}}));
  app.add_option("--burst", options.burst_size);
  app.add_option("--duration", options.duration_s, "Simulated seconds");
  app.add_option("--interval", interval_s, "Simulated seconds for each line of output");
  app.add_option("--cycle-period", cycle_period_us, "Simulated microseconds");
  app.add_option("--service-cards", config.service_card_count);
  app.add_option("--interface-cards", config.interface_card_count);
  app.add_option("--partitions", config.partition_count, "A power of two");
  app.add_option("--record-limit", config.record_limit, "Of each service card");
  app.add_option_function<std::string>(
      "--policy", [&](const std::string& path) { config.policy_text = read_text_file(path); },
      "A file that accepts the generator's traffic");
  app.add_flag("!--no-arena", config.uses_arena, "For callgrind: start no threads");
  app.add_flag_callback(
      "--devices",
      [&] {
        options.devices = {"inside", "outside"};
      },
      "Name the devices inside and outside");
  CLI11_PARSE(app, argument_count, arguments);

  config.cycle_period = std::chrono::microseconds(cycle_period_us);
  InProcessCluster cluster(config);
  TimedEnvironment environment(cluster, to_duration(interval_s));
  if (options.devices != DevicePair{}) {
    environment.register_devices();
  }
  const auto statistics = std::make_unique<Statistics>();
  run_worker(options, 0, environment, *statistics);
  const Counters totals = statistics->compute_totals();
  fmt::print("refused_count={} timeout_count={}\n", totals.get_action_count(Action::kRefused),
             totals.get_action_count(Action::kTimeout));
  return 0;
}

}  // namespace
}  // namespace flowring::generator

int main(int argument_count, char** arguments) try {
  return flowring::generator::run_benchmark(argument_count, arguments);
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return EXIT_FAILURE;
}
