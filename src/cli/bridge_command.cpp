#include <fmt/core.h>

#include <csignal>
#include <memory>

#include "cli/bridge_reporter.h"
#include "cli/commands.h"
#include "cli/count.h"
#include "cli/stop_signal.h"
#include "daemon/process_resources.h"
#include "traffic/bridge/bridge.h"
#include "traffic/bridge/frame_counts.h"

namespace flowring {
namespace {

/// Each frame holds a whole buffer of over 2 KB, so this is a failover of 50 ms at 8 M frames/s.
constexpr std::size_t kDefaultDpdkBufferBytes = 1'000'000'000;

void add_dpdk_options(CLI::App& command, bridge::BridgeOptions& options) {
  CLI::Option* dpdk = command.add_flag(
      "--dpdk", options.uses_dpdk,
      "Use DPDK: a device is a PCI address, a virtual device, or a kernel device for AF_XDP");
  command
      .add_option("--queues", options.dpdk.queue_count,
                  "Queues of each device; for AF_XDP, its channel count (default: --threads)")
      ->check(CLI::Range(1, 256))
      ->needs(dpdk);
  command.add_option("--mtu", options.dpdk.mtu, "The MTU of both devices")
      ->check(CLI::Range(1280, 9600))
      ->capture_default_str()
      ->needs(dpdk);
  command
      .add_option("--eal-argument", options.dpdk.eal_arguments,
                  "A further argument for DPDK, as in --eal-argument=--iova-mode=va; repeatable")
      ->allow_extra_args(false)
      ->needs(dpdk);
}

void print_counts(const bridge::DeviceReport& device) {
  fmt::print("device={}", device.name);
  for (const std::string_view name : bridge::kOutcomeNames) {
    fmt::print(" {}={}", name, device.frame_counts.at(std::string(name)));
  }
  fmt::print("\n");
}

void register_forget_command(CLI::App& app, GlobalOptions& options) {
  const auto name = std::make_shared<std::string>();
  CLI::App* command =
      app.add_subcommand("forget-bridge", "Remove a missing bridge from the status and the alerts");
  command->add_option("NAME", *name, "Its name in `status`")->required();
  command->callback([name, &options] {
    if (!remove_bridge(ClusterDirectory(options.directory), *name)) {
      throw std::runtime_error(fmt::format("no bridge has the name '{}'", *name));
    }
  });
}

}  // namespace

void register_bridge_command(CLI::App& app, GlobalOptions& options) {
  const auto arguments = std::make_shared<bridge::BridgeOptions>();
  bridge::ClassifierOptions& classifier = arguments->classifier;
  CLI::App* command =
      app.add_subcommand("bridge", "Forward the accepted packets between two Ethernet devices");
  command->footer("Requires CAP_NET_RAW. Prints each device's frame counts on SIGINT or SIGTERM.");
  command->add_option("INSIDE", arguments->device_names[0], "The inside device")->required();
  command->add_option("OUTSIDE", arguments->device_names[1], "The outside device")->required();
  command
      ->add_option("--device-groups", arguments->device_groups,
                   "The iifgroup of each device (default: 1,2)")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      ->add_option("--threads", arguments->thread_count,
                   "Threads for each direction; with --dpdk, threads that serve both")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command
      ->add_option("--cpus", arguments->cpus,
                   "A CPU for each thread, which then never sleeps. Choose CPUs that no card uses")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(0, CPU_SETSIZE - 1));
  const CLI::Option* buffer_size =
      command
          ->add_option("--buffer-size", arguments->buffer_bytes,
                       "Bytes, for each thread, of frames that await a verdict")
          ->transform(expand_count)
          ->check(CLI::Range(std::size_t{1'000'000}, std::size_t{16'000'000'000}))
          ->default_str("64M, or 1G with --dpdk");
  add_dpdk_options(*command, *arguments);
  // A thread gains about 20%, but every four then need an interface card on its own core. It suits
  // a host with few cores or queues (journal/decisions/bridge-speed.md).
  const CLI::Option* standalone_steering =
      command->add_flag("--standalone-steering")
          ->description("Send packets through the cluster's interface cards, as without --dpdk")
          ->needs("--dpdk");
  command->add_option("--name", arguments->name,
                      "Its unique name in `status` (default: HOST:DEVICE:DEVICE)");
  command
      ->add_option("--reject-rate", arguments->reject_rate,
                   "The most replies a second that `reject` sends, for each queue of a device")
      ->transform(expand_count)
      ->check(CLI::Range(0, 1'000'000'000))
      ->capture_default_str();
  command->add_flag("--propagate-link-state", arguments->propagates_link_state,
                    "Take a link down while the other is down or the cluster is unreachable");
  CLI::Option* zone = command->add_option("--zone", classifier.zone, "The zone of every packet");
  command
      ->add_flag("--vlan-zones", classifier.uses_vlan_zones,
                 "Use the first VLAN id other than 0 as the zone; untagged frames have zone 0")
      ->excludes(zone);
  command
      ->add_option("--pass-ether-type", classifier.passed_ether_types,
                   "Also forward frames of these non-IP EtherTypes, such as 0x88cc,0x8809. IP "
                   "inside them is not inspected")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->add_flag("--filter-neighbor-discovery", classifier.filters_neighbor_discovery,
                    "Let the policy decide IPv6 neighbor and multicast listener discovery, as `ct "
                    "state untracked`");
  command->callback([arguments, buffer_size, standalone_steering, &options] {
    // A thread that sleeps on a packet socket would be late with an interface card's duties.
    if (arguments->uses_dpdk && standalone_steering->empty()) {
      arguments->steering = Steering::kEmbedded;
    }
    if (arguments->uses_dpdk && buffer_size->empty()) {
      arguments->buffer_bytes = kDefaultDpdkBufferBytes;
    }
    arguments->directory = options.directory;
    raise_open_file_limit();
    std::signal(SIGPIPE, SIG_IGN);  // The reader of the log may exit.
    BridgeReporter reporter(options.directory);
    const bridge::BridgeReport report =
        bridge::run_bridge(*arguments, install_stop_signal_handler(),
                           std::bind_front(&BridgeReporter::publish_report, &reporter));
    std::for_each(report.devices.begin(), report.devices.end(), print_counts);
    reporter.withdraw_report();
  });
  register_forget_command(app, options);
}

}  // namespace flowring
