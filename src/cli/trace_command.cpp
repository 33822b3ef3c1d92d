#include <fmt/format.h>

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <numeric>

#include "cli/commands.h"
#include "cli/device_options.h"
#include "daemon/process_resources.h"
#include "inspect/filter_parser.h"
#include "inspect/names.h"
#include "inspect/operations.h"
#include "packet/ip_header.h"
#include "packet/transport_header.h"

namespace flowring {
namespace {

using Json = nlohmann::ordered_json;
using NamedNumbers = std::map<std::string, int>;

struct TraceArguments {
  FilterArguments tuple;
  FilterArguments quoted_tuple;
  TracePacket packet;
  DevicePair devices;
  bool is_json = false;
};

NamedNumbers list_tcp_flags() {
  return {{"FIN", 1}, {"SYN", 2}, {"RST", 4}, {"PSH", 8}, {"ACK", 16}, {"URG", 32}};
}

NamedNumbers list_sctp_chunks() {
  return {{"data", 0},          {"init", 1},        {"init-ack", 2},          {"heartbeat", 4},
          {"heartbeat-ack", 5}, {"abort", 6},       {"shutdown", 7},          {"shutdown-ack", 8},
          {"cookie-echo", 10},  {"cookie-ack", 11}, {"shutdown-complete", 14}};
}

/// An ICMP packet is an echo request with the identifier 0 by default.
RecordSummary parse_tuple(FilterArguments arguments) {
  if (const std::uint8_t protocol = parse_filter(arguments).value.protocol; is_icmp(protocol)) {
    arguments.try_emplace("--icmp-type", protocol == ip_protocol::kIcmp ? "8" : "128");
    arguments.try_emplace("--icmp-id", "0");
  }
  const RecordSummary tuple = parse_tuple_filter(arguments).value;
  if (tuple.ip_version == 6 && get_extension_length(tuple.protocol, {}) != 0) {
    throw std::invalid_argument(fmt::format(
        "--proto {} is an IPv6 extension header: give the protocol after it", tuple.protocol));
  }
  return tuple;
}

bool is_icmp_error(const RecordSummary& tuple) {
  const std::uint64_t header = tuple.destination_port >> 8U;
  return parse_transport_header(
             {{to_bytes(header), sizeof header}, tuple.protocol, tuple.ip_version == 6})
             .kind == PacketKind::kRelated;
}

RecordSummary parse_quoted_tuple(const TraceArguments& arguments) try {
  FilterArguments quoted_tuple = arguments.quoted_tuple;
  quoted_tuple.try_emplace("--src", arguments.tuple.at("--dst"));
  quoted_tuple.try_emplace("--dst", arguments.tuple.at("--src"));
  quoted_tuple.try_emplace("--family", find_name(kFamilyNames, arguments.packet.tuple.ip_version));
  return parse_tuple(quoted_tuple);
} catch (const std::invalid_argument& error) {
  throw std::invalid_argument(fmt::format(
      "an ICMP error quotes a packet, whose options start with --quoted: {}", error.what()));
}

Json convert_record(const RecordSummary& record) {
  return is_connection(record.state)
             ? Json::parse(RecordFormatter({.is_json = true}).format_records({&record, 1}))
             : Json();
}

Json convert_rule(const RuleSource& rule) {
  const std::string file = rule.file.to_string();
  return {{"file", file.empty() ? Json() : Json(file)},
          {"line", rule.line},
          {"text", rule.text.to_string()}};
}

std::string format_record(const RecordSummary& record) {
  return is_connection(record.state) ? std::string(RecordFormatter({}).format_records({&record, 1}))
                                     : "none\n";
}

std::string format_rule(const RuleSource& rule) {
  const std::string file = rule.file.to_string();
  return fmt::format("{}: {}\n",
                     rule.line == 0
                         ? "no rule matches"
                         : fmt::format("{}{}", file.empty() ? "line " : file + ":", rule.line),
                     rule.text.to_string());
}

std::string format_trace(const TraceResult& result, bool is_json) {
  const PacketTrace& trace = result.trace;
  std::string text;
  Json json;
  const auto add_field = [&](const std::string& name, const Json& value, const std::string& line) {
    json[name] = value;
    text += fmt::format("{:16}{}", name + ":", line);
  };
  if (result.tcp_flags) {
    std::vector<std::string> names;
    for (const auto& [name, flag] : list_tcp_flags()) {
      if ((*result.tcp_flags & flag) != 0) {
        names.push_back(name);
      }
    }
    add_field("tcp_flags", names, fmt::format("{}\n", fmt::join(names, ",")));
  }
  const std::span<const CardId> replicas = result.details.get_replicas();
  add_field("owner", result.details.owner, fmt::format("{}\n", result.details.owner));
  add_field("replicas", replicas,
            replicas.empty() ? "none\n" : fmt::format("{}\n", fmt::join(replicas, ",")));
  add_field("record", convert_record(trace.record), format_record(trace.record));
  if (is_connection(trace.record.state)) {
    add_field("admitted_by", convert_rule(trace.admitting_rule), format_rule(trace.admitting_rule));
  }
  add_field("rule", convert_rule(trace.rule), format_rule(trace.rule));
  const std::string action(to_string(get_action(trace.verdict)));
  const std::string reason(to_string(get_reason(trace.verdict)));
  add_field("verdict", action, action + "\n");
  add_field("reason", reason, reason + "\n");
  if (is_rejection(trace.verdict)) {
    const unsigned code = get_reject_code(trace.verdict);
    const std::string reply =
        code == kTcpResetCode ? "tcp reset" : fmt::format("destination unreachable, code {}", code);
    add_field("reply", reply, reply + "\n");
  }
  add_field("record_after", convert_record(trace.next_record), format_record(trace.next_record));
  return is_json ? json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n" : text;
}

void run_trace(const CLI::App& command, TraceArguments arguments,
               const std::filesystem::path& directory) {
  TracePacket& packet = arguments.packet;
  const DevicePair& devices = arguments.devices;
  DevicePath device_path;
  try {
    packet.tuple = parse_tuple(arguments.tuple);
    if (is_icmp_error(packet.tuple)) {
      packet.quoted_tuple = parse_quoted_tuple(arguments);
    } else if (!arguments.quoted_tuple.empty()) {
      throw std::invalid_argument("the --quoted options require the --icmp-type of an error");
    }
    device_path = {make_device(devices.input_name, devices.input_group),
                   make_device(devices.output_name, devices.output_group)};
  } catch (const std::invalid_argument& error) {
    throw CLI::ValidationError(error.what());
  }
  for (const std::string name : {"--tcp-flags", "--tcp-sequence", "--sctp-chunk", "--sctp-tag"}) {
    const std::string protocol = name.substr(2, name.rfind('-') - 2);
    if (command.count(name) != 0 && protocol != find_name(kProtocolNames, packet.tuple.protocol)) {
      throw CLI::ValidationError(fmt::format("{} requires --proto {}", name, protocol));
    }
  }
  raise_open_file_limit();
  write_standard_output(
      format_trace(trace_packet(directory, packet, device_path), arguments.is_json));
}

/// Adds the options of a tuple, with `prefix` after the dashes of their names.
void add_tuple_options(CLI::App& command, const std::string& prefix, const std::string& group,
                       FilterArguments& tuple) {
  constexpr FilterOption kOptions[] = {
      {"proto", "-p,", "tcp, udp, icmp, icmpv6, sctp, gre or a number"},
      {"src", "-s,", "Source address"},
      {"dst", "-d,", "Destination address"},
      {"sport", "", "Source port"},
      {"dport", "", "Destination port"},
      {"icmp-type", "--icmpv6-type,", "ICMP type; default: echo request"},
      {"icmp-code", "--icmpv6-code,", "ICMP code; default: 0"},
      {"icmp-id", "--icmpv6-id,", "ICMP identifier; default: 0"}};
  for (const auto& [name, aliases, description] : kOptions) {
    command
        .add_option_function<std::string>(
            fmt::format("{}--{}{}", prefix.empty() ? aliases : "", prefix, name),
            [&tuple, key = fmt::format("--{}", name)](const std::string& value) {
              tuple[key] = value;
            },
            std::string(description))
        ->group(group);
  }
}

}  // namespace

void register_trace_command(CLI::App& app, GlobalOptions& options) {
  const auto arguments = std::make_shared<TraceArguments>();
  TracePacket& packet = arguments->packet;
  CLI::App* command = app.add_subcommand(
      "trace", "Show the record, the rule and the verdict of a packet, without sending it");
  add_tuple_options(*command, "", "Packet", arguments->tuple);
  add_tuple_options(*command, "quoted-", "Packet that an ICMP error quotes",
                    arguments->quoted_tuple);
  command->add_option_function<std::string>(
      "-w,--zone", [arguments](const std::string& zone) { arguments->tuple["--zone"] = zone; },
      "Zone; default: 0");
  command
      ->add_option_function<std::vector<int>>(
          "--tcp-flags",
          [&packet](const std::vector<int>& flags) {
            packet.tcp_flags = std::reduce(flags.begin(), flags.end(), 0, std::bit_or());
          },
          "Such as SYN,ACK; default: ACK if there is a record, else SYN")
      ->delimiter(',')
      ->transform(CLI::CheckedTransformer(list_tcp_flags(), CLI::ignore_case).description(""))
      ->type_name("FLAG,...");
  command->add_option("--tcp-sequence", packet.sequence, "The sequence number of an RST");
  command
      ->add_option_function<int>(
          "--sctp-chunk",
          [&packet](int type) { packet.sctp_chunk_type = static_cast<std::uint8_t>(type); },
          "Such as data, abort or shutdown-ack; default: init")
      ->transform(CLI::CheckedTransformer(list_sctp_chunks(), CLI::ignore_case).description(""))
      ->type_name("TYPE");
  command->add_option("--sctp-tag", packet.sequence, "The verification tag");
  add_device_pair_options(*command, arguments->devices);
  command->add_flag("--json", arguments->is_json, "Print JSON");
  command->callback(
      [command, arguments, &options] { run_trace(*command, *arguments, options.directory); });
}

}  // namespace flowring
