#include <fmt/core.h>

#include <memory>
#include <numeric>

#include "cli/commands.h"
#include "cli/device_options.h"
#include "traffic/replay/replay.h"

namespace flowring {
namespace {

struct ReplayArguments {
  std::filesystem::path capture_path;
  ReplayOptions options;
};

void print_summary(const ReplaySummary& summary) {
  const auto& counts = summary.action_counts;
  const std::uint64_t packet_count = std::reduce(counts.begin(), counts.end());
  const double duration_s = to_seconds(summary.duration);
  std::string line = fmt::format("replayed {} packets in {:.3f} s ({:.0f} packets/s)", packet_count,
                                 duration_s, static_cast<double>(packet_count) / duration_s);
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] != 0) {
      line += fmt::format(", {} {}", counts[index], to_string(static_cast<Action>(index)));
    }
  }
  fmt::print(stderr, "{}\n", line);
}

void add_device_options(CLI::App& command, ReplayDevices& devices) {
  add_device_pair_options(command, devices);
  add_input_sources_option(command, devices.input_sources);
}

void run_replay(const ReplayArguments& arguments, const std::filesystem::path& cluster_directory) {
  if (const double speed = arguments.options.speed.value_or(1); !(speed > 0)) {
    throw std::invalid_argument(fmt::format("--speed={} must be positive", speed));
  }
  CaptureReader reader(arguments.capture_path);
  Client client(cluster_directory);
  print_summary(replay_capture(reader, client, arguments.options, stdout));
}

}  // namespace

void register_replay_command(CLI::App& app, GlobalOptions& options) {
  const auto arguments = std::make_shared<ReplayArguments>();
  arguments->options.report_progress = print_summary;
  CLI::App* command = app.add_subcommand(
      "replay", "Send a capture through the cluster and print each packet's verdict");
  command->footer(
      "Prints index, verdict, reason and latency_us, separated by tabs, in capture\n"
      "order. A frame that is not IP gets `skip`. Reads Ethernet, Linux cooked, raw\n"
      "IP and loopback frames. Each connection's packets are decided in capture\n"
      "order, and timeouts run on the cluster's clock. Without --speed, it pauses\n"
      "while most packets open connections, so that a port scan is not refused as a\n"
      "flood. A truncated capture gives the verdicts of its complete packets, and\n"
      "then an error.");
  command
      ->add_option("CAPTURE", arguments->capture_path,
                   "A pcap or pcapng file, or - for standard input")
      ->required();
  command
      ->add_option("--speed", arguments->options.speed,
                   "Follow the timestamps at this multiple of real time; default: no pacing")
      ->type_name("FACTOR");
  command->add_option("--zone", arguments->options.zone,
                      "The zone of every packet, from 0 to 65535");
  add_device_options(*command, arguments->options.devices);
  command->add_flag("!--bridged", arguments->options.is_routed,
                    "Also track packets whose hop limit is 0 or 1");
  command->add_flag_callback(
      "--verify-checksums",
      [arguments] { arguments->options.checksum_mode = ChecksumMode::kVerifyUnlessOffloaded; },
      "A packet with a bad checksum is invalid, unless its sender offloaded the checksum");
  command->callback([arguments, &options] { run_replay(*arguments, options.directory); });
}

}  // namespace flowring
