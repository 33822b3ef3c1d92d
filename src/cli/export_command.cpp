#include <fmt/core.h>

#include <charconv>

#include "cli/commands.h"
#include "cli/count.h"
#include "cli/launcher/cluster_directory.h"
#include "cli/stop_signal.h"
#include "daemon/process_resources.h"
#include "export/exporter.h"

namespace flowring {
namespace {

using nlohmann::json;

struct ExportArguments {
  ExporterConfig config;
  std::string name = "default";
};

void parse_share(const std::string& text, ExporterConfig& config) {
  constexpr std::uint32_t kMaxShareCount = 1024;
  const char* const end = text.data() + text.size();
  std::uint32_t number = 0;
  std::uint32_t count = 0;
  const char* const separator = std::from_chars(text.data(), end, number).ptr;
  if (separator == end || *separator != '/' ||
      std::from_chars(separator + 1, end, count).ptr != end || number == 0 || number > count ||
      count > kMaxShareCount) {
    throw CLI::ValidationError(
        fmt::format("--share={} must be I/N, such as 1/4, with I from 1 to N and N up to {}", text,
                    kMaxShareCount));
  }
  config.share_index = number - 1;
  config.share_count = count;
}

void export_flow_log(ExportArguments arguments, const std::filesystem::path& directory) {
  arguments.config.directory = directory;
  raise_open_file_limit();
  AdminClient client = ClusterDirectory(directory).connect();
  const auto register_exporter = [&] {
    return client.post("/v1/exporters", {{"name", arguments.name}}).at("id").get<ExporterId>();
  };
  const std::uint64_t record_count =
      run_exporter(arguments.config, register_exporter, install_stop_signal_handler());
  fmt::print(stderr, "flowring export: {} records have been exported.\n", record_count);
}

void list_exporters(const ClusterDirectory& directory, bool prints_json) {
  const json exporters = directory.connect().get("/v1/exporters").at("exporters");
  if (prints_json) {
    fmt::print("{}\n", exporters.dump(2));
    return;
  }
  constexpr std::string_view kRow = "{:<16} {:<8} {:>12} {:>8} {:>12} {:>12}\n";
  fmt::print(kRow, "NAME", "STATE", "BUFFERED", "BUFFER", "LOST", "LOST_LOG");
  for (const json& exporter : exporters) {
    fmt::print(kRow, exporter.at("name").get<std::string>(),
               exporter.at("state").get<std::string>(), exporter.at("buffered_record_count").dump(),
               fmt::format("{:.0f}%", 100 * exporter.at("buffer_used_fraction").get<double>()),
               exporter.at("lost_record_count").dump(),
               exporter.at("lost_log_record_count").dump());
  }
}

void add_name_commands(CLI::App& command, GlobalOptions& options) {
  CLI::App* list = command.add_subcommand("list", "Show the names, their buffers and their losses");
  const CLI::Option* json_flag = list->add_flag("--json")->description("Print JSON");
  list->callback([json_flag, &options] {
    list_exporters(ClusterDirectory(options.directory), !json_flag->empty());
  });

  const auto name = std::make_shared<std::string>();
  CLI::App* forget =
      command.add_subcommand("forget", "Stop keeping records for a name, and discard its buffer");
  forget->add_option("name", *name, "A name that `export list` shows")->required();
  forget->callback([name, &options] {
    ClusterDirectory(options.directory).connect().post("/v1/exporters/forget", {{"name", *name}});
    fmt::print("forgot {}\n", *name);
  });
}

}  // namespace

void register_export_command(CLI::App& app, GlobalOptions& options) {
  using Format = ExporterConfig::Format;
  const auto arguments = std::make_shared<ExportArguments>();
  ExporterConfig& config = arguments->config;
  CLI::App* command =
      app.add_subcommand("export", "Write a record of every connection to a file or a collector");
  CLI::Option* file =
      command->add_option("--json", config.output_path, "Append JSON lines; - is standard output")
          ->type_name("FILE");
  CLI::Option* ipfix = command->add_option("--ipfix", config.collector.endpoint, "Send IPFIX")
                           ->type_name("HOST:PORT")
                           ->excludes(file);
  CLI::Option* syslog =
      command->add_option("--syslog", config.collector.endpoint, "Send JSON in syslog messages")
          ->type_name("HOST:PORT")
          ->excludes(file, ipfix);
  CLI::Option* tcp =
      command->add_flag("--tcp", config.collector.uses_tcp, "Use TCP, which loses nothing, not UDP")
          ->excludes(file);
  command
      ->add_option("--max-datagram-rate", config.collector.max_datagrams_per_second,
                   "UDP datagrams a second")
      ->transform(expand_count)
      ->check(CLI::Range(1, 100'000'000).description(""))
      ->default_str("50k")
      ->excludes(file, tcp);
  command->add_option("--name", arguments->name, "The cluster keeps the records for this name")
      ->capture_default_str();
  command
      ->add_option_function<std::string>(
          "--share", [&config](const std::string& text) { parse_share(text, config); },
          "Export only part I of N; run a process for each part")
      ->type_name("I/N");
  add_name_commands(*command, options);
  command->callback([=, &options] {
    if (!command->get_subcommands().empty()) {
      return;
    }
    if (file->empty() && ipfix->empty() && syslog->empty()) {
      throw CLI::RequiredError("--json, --ipfix or --syslog");
    }
    arguments->config.format =
        file->empty() ? (ipfix->empty() ? Format::kSyslog : Format::kIpfix) : Format::kJson;
    export_flow_log(*arguments, options.directory);
  });
}

}  // namespace flowring
