#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/count.h"
#include "cli/stop_signal.h"
#include "daemon/process_resources.h"
#include "transport/relay/host_relay.h"

namespace flowring {
namespace {

struct RelayArguments {
  TransportConfig config;
  std::uint32_t relay_index = 0;
  std::uint32_t datagram_rate = kDefaultRelayDatagramRate;
};

void run_relay_command(RelayArguments& arguments) {
  const TransportConfig& config = arguments.config;
  if (arguments.relay_index >= config.relay_count ||
      config.relay_port + config.relay_count - 1 > UINT16_MAX) {
    throw std::invalid_argument(fmt::format(
        "--index={} must be below --count={}, and that many ports must start at --port={}",
        arguments.relay_index, config.relay_count, config.relay_port));
  }
  arguments.config.cluster_key = load_identity_key(config.key_file);
  raise_open_file_limit();
  request_low_scheduling_latency();
  std::signal(SIGHUP, SIG_IGN);
  HostRelay relay(config, arguments.relay_index, arguments.datagram_rate);
  relay.run_until_stopped(install_stop_signal_handler());
  for (const auto& [name, value] : relay.get_counters().to_map()) {
    if (value != 0) fmt::print(stderr, "{}={}\n", name, value);
  }
}

}  // namespace

void register_relay_command(CLI::App& app, GlobalOptions& /*options*/) {
  const auto arguments = std::make_shared<RelayArguments>();
  NodeAddress& address = arguments->config.address;
  CLI::App& command =
      *app.add_subcommand("relay", "Run one of this host's relays in the foreground");
  command.add_option("--address", address.ip_address, "The ip_address of this host's daemons")
      ->required();
  command.add_option("--port", arguments->config.relay_port, "The relay_port of every daemon")
      ->check(CLI::Range(1, 65535))
      ->required();
  command.add_option("--count", arguments->config.relay_count, "The relay_count of every daemon")
      ->check(CLI::Range(1U, kMaxRelayCount))
      ->capture_default_str();
  command.add_option("--index", arguments->relay_index, "This relay listens at --port plus this")
      ->capture_default_str();
  command.add_option("--key-file", arguments->config.key_file, "A file with the cluster key")
      ->required();
  command.add_option("--mtu", arguments->config.mtu, "The mtu of this host's daemons")
      ->check(CLI::Range(kMinMtu, kMaxMtu))
      ->capture_default_str();
  command
      .add_option("--datagram-rate", arguments->datagram_rate,
                  "The host's most datagrams a second that are not full")
      ->transform(expand_count)
      ->check(CLI::Range(1000, 10'000'000))
      ->capture_default_str();
  command.callback([arguments] { run_relay_command(*arguments); });
}

}  // namespace flowring
