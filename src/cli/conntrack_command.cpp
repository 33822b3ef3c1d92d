#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/count.h"
#include "cli/device_options.h"
#include "cli/launcher/cluster_directory.h"
#include "cli/stop_signal.h"
#include "daemon/process_resources.h"
#include "inspect/address_list.h"
#include "inspect/filter_parser.h"
#include "inspect/operations.h"
#include "inspect/record_loader.h"
#include "inspect/record_parser.h"
#include "policy/policy_source.h"

namespace flowring {
namespace {

using nlohmann::json;

struct ConntrackArguments {
  /// The short option of the operation, such as 'L'.
  char operation = 0;
  /// The filters, or the record of -I and -A.
  FilterArguments filter;
  std::optional<std::string> address_path;
  std::filesystem::path load_path;
  bool is_dry_run = false;
  std::string policy_path;
  DevicePair devices;
  std::vector<std::string> input_sources;
  /// The table's name, or the comment that ends a line of -o save.
  std::vector<std::string> words;
  std::set<std::string> output_formats;
  std::string event_mask = "ALL";
  std::size_t buffer_bytes = 16'000'000;
};

/// Returns the count of `action`, for one reason or for all.
std::uint64_t count_verdicts(const json& card, const std::string& action,
                             std::string_view reason = {}) {
  const json counts = card.at("verdict_counts").value(action, json::object());
  std::uint64_t total = 0;
  for (const auto& item : counts.items()) {
    total += reason.empty() || item.key() == reason ? item.value().get<std::uint64_t>() : 0;
  }
  return total;
}

/// Returns false if it has omitted a card, because its counters are unknown.
bool print_statistics(const json& status, bool is_json) {
  bool is_complete = true;
  for (const json& card : status.at("service_cards")) {
    if (!card.at("fresh").get<bool>() && card.at("state") != "dead" &&
        card.at("state") != "joining") {
      fmt::print(stderr, "flowring conntrack: card {} did not answer, so its line is missing.\n",
                 card.at("id").dump());
      is_complete = false;
      continue;
    }
    const nlohmann::ordered_json counters = {
        {"cpu", card.at("id")},
        {"found", count_verdicts(card, "accept", "established")},
        {"invalid",
         count_verdicts(card, "drop", "invalid") + count_verdicts(card, "drop", "unknown")},
        {"insert", count_verdicts(card, "accept", "new")},
        {"insert_failed", 0},
        {"drop", count_verdicts(card, "refused")},
        {"early_drop", 0},
        {"error", count_verdicts(card, "timeout")},
        {"search_restart", 0},
        {"clash_resolve", 0},
        {"chaintoolong", 0},
    };
    std::string line;
    for (const auto& item : counters.items()) {
      const std::string field = item.key() + "=" + item.value().dump();
      line += line.empty() ? fmt::format("{:8}\t", field) : field + " ";
    }
    write_standard_output((is_json ? counters.dump() : line) + "\n");
  }
  return is_complete;
}

/// Returns whether `count` is positive.
bool print_summary(std::uint64_t count, std::string_view noun, std::string_view participle) {
  fmt::print(stderr, "flowring conntrack: {} flow {} have been {}.\n", count, noun, participle);
  return count != 0;
}

/// Returns false if a record was rejected.
bool print_load_summary(const LoadCounts& counts) {
  print_summary(counts.created_count, "entries", "created");
  if (counts.existing_count != 0) {
    print_summary(counts.existing_count, "entries", "found in the table");
  }
  return counts.rejected_count == 0 || !print_summary(counts.rejected_count, "entries", "rejected");
}

DefaultDevices parse_default_devices(const ConntrackArguments& arguments) {
  const DevicePair& devices = arguments.devices;
  const DevicePath path{make_device(devices.input_name, devices.input_group),
                        make_device(devices.output_name, devices.output_group)};
  if (path == kUnnamedDevicePath && !arguments.input_sources.empty()) {
    throw std::invalid_argument(
        "--input-sources requires --iifname, --oifname, --iifgroup or --oifgroup");
  }
  return {path, {"--input-sources", arguments.input_sources}};
}

/// Returns the words after `#`.
std::string parse_comment(std::span<const std::string> words, bool creates_record) {
  words = words.subspan(!words.empty() && words[0] == "conntrack" ? 1 : 0);
  if (!words.empty() && !(creates_record && words[0] == "#")) {
    throw std::invalid_argument(fmt::format("TABLE '{}' must be conntrack", words[0]));
  }
  return fmt::to_string(fmt::join(words, " "));
}

LoadTargetFactory make_target_factory(const ConntrackArguments& arguments,
                                      const std::filesystem::path& directory) {
  if (!arguments.is_dry_run) {
    return [directory] { return make_cluster_target(directory); };
  }
  const auto fetch_policy = [&] {
    try {
      const json reply = ClusterDirectory(directory).connect().get("/v1/policy");
      return check_policy(reply.at("text").get_ref<const std::string&>()).policy;
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format(
          "cannot use the cluster's policy, so name a file with --policy: {}", error.what()));
    }
  };
  return [policy = arguments.policy_path.empty() ? fetch_policy()
                                                 : read_policy_file(arguments.policy_path).policy] {
    return make_dry_run_target(policy);
  };
}

/// Returns false if a record was rejected.
bool load_file(const ConntrackArguments& arguments, const Query& query,
               const DefaultDevices& default_devices) {
  const LoadCounts counts = load_record_file(arguments.load_path, query.filter, default_devices,
                                             make_target_factory(arguments, query.directory));
  if (counts.created_count + counts.existing_count + counts.rejected_count == 0) {
    fmt::print(stderr, "warning: the file has no matching record; did its export fail?\n");
  }
  if (!arguments.is_dry_run) {
    return print_load_summary(counts);
  }
  fmt::print(stderr, "flowring conntrack: {} flow entries would be loaded, and {} rejected.\n",
             counts.created_count, counts.rejected_count);
  return counts.rejected_count == 0;
}

/// The arguments that only some operations have.
struct ParsedArguments {
  std::uint8_t event_mask = 0;
  DefaultDevices default_devices;
  /// Of -I and -A.
  ListedRecord record;
};

/// Returns false if the operation needs a matching record and found none, has rejected one, or
/// lacks a card's counters.
bool run_operation(const ConntrackArguments& arguments, const Query& query,
                   const ParsedArguments& parsed) {
  switch (arguments.operation) {
    case 'I':
    case 'A':
      return print_load_summary(load_record(*make_cluster_target(query.directory), parsed.record,
                                            parsed.default_devices));
    case 'R':
      return load_file(arguments, query, parsed.default_devices);
    case 'G':
      return print_summary(show_record_details(query), "entries", "shown");
    case 'D':
      return print_summary(delete_matching_records(query, true), "entries", "deleted");
    case 'L':
      print_summary(list_records(query), "entries", "shown");
      break;
    case 'F':
      delete_matching_records(query, false);
      fmt::print(stderr, "flowring conntrack: connection tracking table has been emptied.\n");
      break;
    case 'C':
      write_standard_output(fmt::format("{}\n", count_records(query.directory)));
      break;
    case 'S':
      return print_statistics(ClusterDirectory(query.directory).connect().get("/v1/status"),
                              query.format.is_json);
    default:
      const EventCounts counts = follow_events(query, parsed.event_mask, arguments.buffer_bytes,
                                               install_stop_signal_handler());
      if (counts.missed_count != 0) {
        print_summary(counts.missed_count, "events", "missed");
      }
      print_summary(counts.shown_count, "events", "shown");
  }
  return true;
}

bool run_conntrack(const ConntrackArguments& arguments, const std::filesystem::path& directory) {
  const char operation = arguments.operation;
  const bool creates_record = operation == 'I' || operation == 'A';
  for (const auto& [name, value] : arguments.filter) {
    const auto record_options = get_record_options();
    const bool is_record_option =
        std::any_of(record_options.begin(), record_options.end(),
                    [&name = name](const FilterOption& option) { return option.name == name; });
    if (operation == 'C' || operation == 'S' || (operation == 'F' && name != "--family") ||
        (is_record_option && !creates_record)) {
      throw CLI::ValidationError(fmt::format("{} is not valid with -{}", name, operation));
    }
  }
  if (arguments.address_path && operation != 'L' && operation != 'D') {
    throw CLI::ValidationError(fmt::format("--address-file is not valid with -{}", operation));
  }
  const auto& formats = arguments.output_formats;
  Query query{directory,
              {},
              {formats.contains("json"), formats.contains("extended"),
               formats.contains("timestamp") && operation == 'E', formats.contains("save"),
               formats.contains("id")}};
  ParsedArguments parsed;
  try {
    const std::string comment = parse_comment(arguments.words, creates_record);
    parsed.default_devices = parse_default_devices(arguments);
    if (creates_record) {
      parsed.record = parse_record_arguments(arguments.filter, comment, operation == 'I');
    } else {
      query.filter =
          operation == 'G' ? parse_tuple_filter(arguments.filter) : parse_filter(arguments.filter);
    }
    if (arguments.address_path) {
      query.addresses = read_address_file(*arguments.address_path);
    }
    parsed.event_mask = parse_event_mask(arguments.event_mask);
  } catch (const std::invalid_argument& error) {
    throw CLI::ValidationError(error.what());
  }
  if (query.addresses && query.addresses->empty()) {
    fmt::print(stderr, "warning: --address-file has no address, so no record matches\n");
  }
  raise_open_file_limit();
  return run_operation(arguments, query, parsed);
}

void add_operations(CLI::App& command, ConntrackArguments& arguments) {
  CLI::App* group = command.add_option_group("Operations")->require_option(1);
  const auto add_operation = [&](const std::string& names, const std::string& description) {
    return group->add_flag_callback(
        names, [&arguments, letter = names[1]] { arguments.operation = letter; }, description);
  };
  add_operation("-L,--dump", "List the matching records");
  add_operation("-G,--get", "Show one tuple's record, with its owner, replica and rule");
  add_operation("-I,--create", "Create a record, if the policy admits it and it does not exist");
  add_operation("-A,--add", "The same as -I, but an existing record is no error");
  CLI::Option* load =
      group
          ->add_option_function<std::string>(
              "-R,--load-file",
              [&arguments](const std::string& path) {
                arguments.operation = 'R';
                arguments.load_path = path;
              },
              "Create the matching records of a listing or of -o save; - is standard input")
          ->type_name("FILE");
  add_operation("-D,--delete", "Delete and print the matching records");
  add_operation("-F,--flush", "Delete every record");
  add_operation("-C,--count,--counter", "Print the number of records");
  add_operation("-S,--stats", "Print each service card's counters");
  CLI::Option* events = add_operation("-E,--event", "Print events until SIGINT or SIGTERM");
  CLI::Option* dry_run =
      command.add_flag("--dry-run", arguments.is_dry_run, "Only report what a load would reject")
          ->needs(load);
  command
      .add_option("--policy", arguments.policy_path,
                  "The policy of a dry run, which then needs no cluster")
      ->type_name("FILE")
      ->needs(dry_run);
  command.add_option("-e,--event-mask", arguments.event_mask, "List of NEW, UPDATES and DESTROY")
      ->capture_default_str()
      ->needs(events);
  command
      .add_option("-b,--buffer-size", arguments.buffer_bytes,
                  "Bytes of events, at 48 each, that may wait for standard output")
      ->transform(expand_count)
      ->default_str("16M")
      ->needs(events);
}

}  // namespace

void register_conntrack_command(CLI::App& app, GlobalOptions& options) {
  const auto arguments = std::make_shared<ConntrackArguments>();
  CLI::App* command = app.add_subcommand(
      "conntrack", "List, load, delete and follow connections, with the options of conntrack(8)");
  add_operations(*command, *arguments);
  command->add_option("TABLE", arguments->words, "conntrack, the only table");
  command->add_option("-o,--output", arguments->output_formats, "List of output formats")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"extended", "timestamp", "json", "save", "id"}));
  command->add_flag_callback(
      "--json", [arguments] { arguments->output_formats.insert("json"); },
      "Print one JSON value per line");
  for (const auto& [group, group_options] :
       {std::pair("Filters", get_filter_options()),
        std::pair("Only with -I and -A", get_record_options())}) {
    for (const FilterOption& option : group_options) {
      const std::string name(option.name);
      command
          ->add_option_function<std::string>(
              std::string(option.aliases) + name,
              [arguments, name](const std::string& value) { arguments->filter[name] = value; },
              std::string(option.description))
          ->group(group);
    }
  }
  command
      ->add_option("--address-file", arguments->address_path,
                   "With -L and -D: addresses or prefixes at either end, one a line; - is standard "
                   "input")
      ->type_name("FILE")
      ->group("Filters");
  CLI::App* device_group =
      command->add_option_group("Original direction of created records that name no devices");
  add_device_pair_options(*device_group, arguments->devices);
  add_input_sources_option(*device_group, arguments->input_sources);
  command->callback([arguments, device_group, &options] {
    const char operation = arguments->operation;
    if (device_group->count_all() != 0 && operation != 'I' && operation != 'A' &&
        operation != 'R') {
      throw CLI::ValidationError(
          fmt::format("devices are no filters, so they are not valid with -{}", operation));
    }
    options.exit_code = run_conntrack(*arguments, options.directory) ? EXIT_SUCCESS : EXIT_FAILURE;
  });
}

}  // namespace flowring
