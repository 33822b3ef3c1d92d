// Sends the generator's `mobile` mix as real frames through any firewall between two DPDK devices,
// and checks every frame. The report and the exit codes are those of `flowring generate --json`.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "cli/count.h"
#include "cli/stop_signal.h"
#include "frames/frame_environment.h"
#include "traffic/generator/generator.h"

namespace flowring::frames {
namespace {

void wait_for_carrier(const bridge::DeviceLink& link) {
  const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
  while (!link.has_carrier()) {
    if (Clock::now() > deadline) {
      throw std::runtime_error(fmt::format("the link of device '{}' is down", link.get_name()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

int generate_frames(const generator::GeneratorOptions& options, bridge::BridgeOptions port_options,
                    const std::vector<int>& cpus, bool has_policy) {
  validate_options(options);
  port_options.thread_count = options.worker_count;
  port_options.buffer_bytes = 0;
  bridge::dpdk::PortPair ports(port_options);
  fmt::print(stderr, "ports started\n");
  wait_for_carrier(ports.get_port(0).get_link());
  wait_for_carrier(ports.get_port(1).get_link());
  const std::atomic<bool>& is_stopped = install_stop_signal_handler();
  // The workers inherit the ports. Each uses only its own queues and buffer pool.
  generator::WorkerConfig config;
  config.create_environment =
      std::bind_front(create_frame_environment, std::ref(ports), has_policy);
  const generator::Report report =
      run_workers(options, config, cpus, {[&] { return is_stopped.load(); }, [] {}, [] {}});
  fmt::print("{}", format_json_report(report));
  return get_exit_code(*report.statistics);
}

}  // namespace
}  // namespace flowring::frames

int main(int argument_count, char** arguments) try {
  using namespace flowring;
  generator::GeneratorOptions options;
  options.packet_rate = generator::kMaxRate;
  options.worker_count = 1;
  options.run_id = std::random_device()();
  bridge::BridgeOptions port_options;
  std::vector<int> cpus;
  CLI::App app("Send and check real frames. Devices are named as for `flowring bridge --dpdk`.");
  app.add_option("INSIDE_DEVICE", port_options.device_names[0])->required();
  app.add_option("OUTSIDE_DEVICE", port_options.device_names[1])->required();
  app.add_option("--queues", port_options.dpdk.queue_count, "By default one for each worker");
  app.add_option("--workers", options.worker_count)->check(CLI::Range(1, 64));
  app.add_option("--cpus", cpus, "Of the workers")->delimiter(',')->allow_extra_args(false);
  app.add_option("--connections", options.connection_count)->transform(expand_count);
  app.add_option("--packet-rate", options.packet_rate, "By default a closed loop")
      ->transform(expand_count);
  app.add_option("--window", options.window_size, "Frames in flight for each worker");
  app.add_option("--warm-up", options.warm_up_s, "Seconds");
  app.add_option("--duration", options.duration_s, "Seconds; SIGINT ends the load early");
  app.add_option("--seed", options.seed);
  const CLI::Option* no_policy =
      app.add_flag("--no-policy")->description("Denied frames must arrive too");
  CLI11_PARSE(app, argument_count, arguments);
  return frames::generate_frames(options, port_options, cpus, no_policy->empty());
} catch (const std::exception& error) {
  std::fprintf(stderr, "frame_generator: %s\n", error.what());
  return 1;
}
