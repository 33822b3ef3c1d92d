#include <fmt/core.h>

#include <future>
#include <map>
#include <random>

#include "cli/commands.h"
#include "cli/count.h"
#include "cli/device_options.h"
#include "cli/launcher/cluster_directory.h"
#include "cli/stop_signal.h"
#include "traffic/generator/generator.h"

namespace flowring {
namespace {

using generator::FloodKind;
using generator::GeneratorOptions;
using generator::Profile;

/// The CPU seconds of each card process, by card id and pid. A card that did not answer has none.
using CpuSample = std::map<std::pair<int, int>, std::optional<double>>;

CpuSample fetch_cpu_sample(const std::filesystem::path& directory) {
  const nlohmann::json status = ClusterDirectory(directory).connect().get("/v1/status");
  CpuSample sample;
  for (const char* list_name : {"service_cards", "interface_cards"}) {
    for (const nlohmann::json& card : status.at(list_name)) {
      sample[{card.at("id").get<int>(), card.at("pid").get<int>()}] =
          card.at("fresh").get<bool>() ? std::optional(card.at("cpu_seconds").get<double>())
                                       : std::nullopt;
    }
  }
  return sample;
}

/// The packet path needs no controller, so neither does the report.
std::optional<double> subtract_cpu_samples(std::future<CpuSample> start,
                                           std::future<CpuSample> end) try {
  CpuSample start_sample = start.get();
  double cpu_seconds = 0;
  for (const auto& [process, seconds] : end.get()) {
    // A process that is not in the first sample started during the measurement.
    const std::optional<double> start_seconds = start_sample.try_emplace(process, 0).first->second;
    cpu_seconds += seconds && start_seconds ? *seconds - *start_seconds : 0;
  }
  return cpu_seconds;
} catch (const std::exception& error) {
  fmt::print(stderr, "warning: card_cpu_seconds is unknown: {}\n", error.what());
  return std::nullopt;
}

int generate_traffic(const GeneratorOptions& options, const std::filesystem::path& directory,
                     bool prints_json) {
  const std::atomic<bool>& is_stopped = install_stop_signal_handler();
  // The samples cover the whole cluster, so they mean nothing to the generator of one host.
  const bool reads_samples = prints_json && !options.prefers_local_cards;
  const std::launch policy = reads_samples ? std::launch::async : std::launch::deferred;
  std::future<CpuSample> start_sample;
  std::future<CpuSample> end_sample;
  generator::Report report = generator::run_generator(
      options, directory,
      {.is_stop_requested = [&] { return is_stopped.load(); },
       .handle_measurement_start =
           [&] { start_sample = std::async(policy, fetch_cpu_sample, directory); },
       .handle_measurement_end =
           [&] { end_sample = std::async(policy, fetch_cpu_sample, directory); }});
  if (reads_samples) {
    report.card_cpu_seconds = subtract_cpu_samples(std::move(start_sample), std::move(end_sample));
  }
  if (report.card_cpu_seconds && options.is_embedded) {
    *report.card_cpu_seconds += report.statistics->measured_cpu_seconds;
  }
  fmt::print("{}", prints_json ? format_json_report(report) : format_text_report(report));
  return get_exit_code(*report.statistics);
}

template <typename Value>
CLI::Option* add_count_option(CLI::App& command, const std::string& name, Value& value,
                              const std::string& description) {
  return command.add_option(name, value, description)->transform(expand_count)->type_name("COUNT");
}

/// `names` is in the order of the enumerators. The first is the default.
template <typename Enum>
void add_enum_option(CLI::App& command, const std::string& name, Enum& value,
                     const std::vector<std::string>& names, const std::string& description) {
  const auto set_value = [&value, names](const std::string& text) {
    value = static_cast<Enum>(std::find(names.begin(), names.end(), text) - names.begin());
  };
  command.add_option_function<std::string>(name, set_value, description)
      ->check(CLI::IsMember(names))
      ->default_str(names.front());
}

std::vector<std::string> list_flood_kinds() {
  return {"spoofed", "few-sources", "udp", "repeated"};
}

void add_flood_stage_option(CLI::App& command, GeneratorOptions& options) {
  using Fields = std::tuple<double, std::string, std::string, double>;
  const auto set_stages = [&options](const std::vector<Fields>& stages) {
    const std::vector<std::string> kind_names = list_flood_kinds();
    options.duration_s = 0;
    for (const auto& [duration_s, rate, kind_name, ipv6_fraction] : stages) {
      const auto kind = std::ranges::find(kind_names, kind_name) - kind_names.begin();
      if (kind == std::ssize(kind_names)) {
        throw CLI::ValidationError("--flood-stage", fmt::format("KIND={} is unknown", kind_name));
      }
      options.flood_stages.push_back({duration_s, std::stod(expand_count(rate)),
                                      static_cast<generator::FloodKind>(kind), ipv6_fraction});
      options.duration_s += duration_s;
    }
  };
  command
      .add_option_function<std::vector<Fields>>(
          "--flood-stage", set_stages,
          "A part of the measurement with its own flood and statistics; repeatable")
      ->delimiter(',')
      ->type_name("SECONDS,RATE,KIND,IPV6_FRACTION")
      ->excludes("--history");
}

void add_workload_options(CLI::App& command, GeneratorOptions& options) {
  add_enum_option(command, "--profile", options.profile,
                  {"mobile", "uniform", "misses", "first-packets", "short-tcp"}, "The workload");
  add_count_option(command, "--connections", options.connection_count, "Open connections");
  command
      .add_option("--packet-rate", options.packet_rate, "Packets a second; max is a closed loop")
      ->transform(
          [](const std::string& text) { return text == "max" ? "inf" : expand_count(text); })
      ->type_name("COUNT|max")
      ->default_str("1M");
  add_count_option(
      command, "--connection-rate", options.connection_rate,
      "New connections a second; by default the packet rate over --packets-per-connection");
  command
      .add_option("--packets-per-connection", options.packets_per_connection,
                  "Packets sent for each new connection")
      ->excludes("--connection-rate");
  command.add_option("--ipv6-fraction", options.ipv6_fraction, "IPv6 share of the connections");
  add_count_option(command, "--hot-connections", options.hot_connection_count,
                   "Connections that share --hot-fraction; 0 keeps the profile's distribution");
  command.add_option("--hot-fraction", options.hot_packet_fraction,
                     "Share of the data packets that --hot-connections carry");
  add_count_option(command, "--syn-flood-rate", options.flood_rate, "Flood packets a second");
  add_enum_option(command, "--flood-kind", options.flood_kind, list_flood_kinds(),
                  "The flood's packets");
  command.add_option("--flood-ipv6-fraction", options.flood_ipv6_fraction,
                     "IPv6 share of the flood");
  add_count_option(command, "--flood-client-rate", options.flood_client_rate,
                   "Real TCP clients of the flooded servers a second");
  command.add_option("--warm-up", options.warm_up_s, "Seconds of load before the measurement");
  command.add_option("--duration", options.duration_s, "Seconds of measured load");
  add_count_option(command, "--max-new-connections", options.max_new_connection_count,
                   "End the load after this many new connections");
  command.add_option("--seed", options.seed, "Selects the random draws");
  command.add_option("--run-id", options.run_id, "Selects the tuples, with the seed")
      ->default_str("random");
}

void add_worker_options(CLI::App& command, GeneratorOptions& options) {
  command.add_option("--workers", options.worker_count, "Worker processes; 0 is automatic");
  add_count_option(command, "--window", options.window_size,
                   "Packets in flight for each worker; 0 is automatic");
  command.add_option("--burst", options.burst_size,
                     "Most consecutive packets to one interface card; 512, or 2048 if embedded");
  add_device_pair_options(
      *command.add_option_group(
          "Devices", "Of the packets from subscribers and public servers; swapped for the others"),
      options.devices);
  command.add_flag("--advance-acks", options.advances_acks,
                   "Advance TCP's acknowledgement numbers, as real traffic does");
  command.add_flag("--local-cards", options.prefers_local_cards,
                   "Prefer this host's interface cards");
  command.add_flag("--embedded", options.is_embedded,
                   "Steer in the workers, whose CPU time then counts as card time");
  command.add_option("--udp-timeout", options.udp_timeout_s,
                     "The cluster's timeout of replied UDP, in seconds");
  command.add_option("--tcp-timeout", options.tcp_timeout_s,
                     "The cluster's timeout of established TCP, in seconds");
  command.add_option("--timeline-interval", options.timeline_interval_s,
                     "Seconds for each entry of the JSON timeline");
  command.add_option("--history", options.history_path, "Write each packet and its verdict")
      ->type_name("FILE")
      ->excludes("--flood-client-rate");
  add_count_option(command, "--history-sample", options.history_sample_period,
                   "Limit the history to one connection in this many");
}

}  // namespace

void register_generate_command(CLI::App& app, GlobalOptions& options) {
  const auto generator_options = std::make_shared<GeneratorOptions>();
  generator_options->run_id = std::random_device()();
  CLI::App* command = app.add_subcommand("generate", "Send traffic and check every verdict");
  command->option_defaults()->always_capture_default();
  add_workload_options(*command, *generator_options);
  add_worker_options(*command, *generator_options);
  add_flood_stage_option(*command, *generator_options);
  const CLI::Option* json_flag = command->add_flag("--json")->description("Print JSON");
  command->callback([generator_options, json_flag, &options] {
    options.exit_code =
        generate_traffic(*generator_options, options.directory, !json_flag->empty());
  });
}

}  // namespace flowring
