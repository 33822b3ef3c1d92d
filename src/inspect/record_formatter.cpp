#include "inspect/record_formatter.h"

#include <fmt/format.h>
#include <boost/container_hash/hash.hpp>
#include <nlohmann/json.hpp>

#include "inspect/device_fields.h"
#include "inspect/line_writer.h"
#include "inspect/names.h"
#include "packet/packet_kind.h"
#include "transport/file_descriptor.h"

namespace flowring {
namespace {

/// Exceeds the longest line plus the overrun of a LineWriter.
constexpr std::size_t kMaxLineSize = 768;

/// Appends the fields that follow the addresses of one direction.
void append_transport_text(LineWriter& line, const RecordSummary& record, bool is_reply) {
  const std::uint16_t source_port = is_reply ? record.destination_port : record.source_port;
  const std::uint16_t destination_port = is_reply ? record.source_port : record.destination_port;
  if (has_ports(record.protocol)) {
    line.append_parts(" sport=", source_port, " dport=", destination_port);
  } else if (is_icmp(record.protocol)) {
    const unsigned port = is_reply ? get_icmp_reply_port(source_port) : destination_port;
    line.append_parts(" type=", port >> 8U, " code=", port & 0xFFU, " id=", record.source_port);
  } else if (record.protocol == ip_protocol::kGre) {
    line.append_parts(" srckey=0x");
    line.append_hexadecimal(source_port);
    line.append_parts(" dstkey=0x");
    line.append_hexadecimal(destination_port);
  }
}

std::uint32_t hash_tuple(const RecordSummary& record) {
  return boost::hash_value(std::tie(record.source_address, record.destination_address,
                                    record.source_port, record.destination_port, record.zone,
                                    record.protocol));
}

[[gnu::flatten]] LineWriter append_text_line(LineWriter line, const RecordSummary& record,
                                             const OutputFormat& format) {
  if (record.event != RecordEvent::kNone) {
    const std::string_view event_name = find_name(kEventNames, record.event);
    line.append_spaces(7 - event_name.size());
    line.append_parts("[", event_name, "] ");
  }
  if (format.is_extended) {
    line.append_parts(record.ip_version == 4 ? "ipv4     2 " : "ipv6     10 ");
  }
  const std::string_view protocol_name = find_name(kProtocolNames, record.protocol);
  line.append_parts(protocol_name);
  line.append_spaces(9 - protocol_name.size());
  line.append_parts(record.protocol, " ");
  if (record.event != RecordEvent::kDestroy || record.timeout_s != 0) {
    line.append_parts(record.timeout_s, " ");
  }
  if (const auto state_names = get_state_names(record.protocol); !state_names.empty()) {
    line.append_parts(find_name(state_names, record.state), " ");
  }

  const AddressText source(record.source_address, record.ip_version);
  const AddressText destination(record.destination_address, record.ip_version);
  line.append_parts("src=", source, " dst=", destination);
  append_transport_text(line, record, false);
  if ((record.status & RecordSummary::kReplySeenFlag) == 0) {
    line.append_parts(" [UNREPLIED]");
  }
  line.append_parts(" src=", destination, " dst=", source);
  append_transport_text(line, record, true);
  if ((record.status & RecordSummary::kAssuredFlag) != 0) {
    line.append_parts(" [ASSURED]");
  }

  // Flowring has no marks and no reference counts, but parsers of these lines expect the fields.
  if (record.event == RecordEvent::kNone) {
    line.append_parts(" mark=0");
  }
  if (record.zone != 0) {
    line.append_parts(" zone=", record.zone);
  }
  if (record.event == RecordEvent::kNone) {
    line.append_parts(" use=1");
  }
  if (format.has_id) {
    line.append_parts(" id=", hash_tuple(record));
  }
  return line;
}

void append_transport_options(LineWriter& line, const RecordSummary& record,
                              std::string_view protocol_name) {
  const std::uint16_t source_port = record.source_port;
  const std::uint16_t destination_port = record.destination_port;
  if (has_ports(record.protocol)) {
    line.append_parts(" --sport ", source_port, " --dport ", destination_port);
    line.append_parts(" --reply-port-src ", destination_port, " --reply-port-dst ", source_port);
  } else if (is_icmp(record.protocol)) {
    line.append_parts(" --", protocol_name, "-type ", destination_port / 256U);
    line.append_parts(" --", protocol_name, "-code ", destination_port % 256U);
    line.append_parts(" --", protocol_name, "-id ", source_port);
  } else if (record.protocol == ip_protocol::kGre) {
    line.append_parts(" --srckey ", source_port, " --dstkey ", destination_port);
    line.append_parts(" --reply-key-src ", destination_port, " --reply-key-dst ", source_port);
  }
  if (const auto state_names = get_state_names(record.protocol); !state_names.empty()) {
    line.append_parts(" --state ", find_name(state_names, record.state));
  }
  if (record.protocol == ip_protocol::kSctp) {
    line.append_parts(" --orig-vtag 0 --reply-vtag 0");  // Linux requires them. 0 is unknown.
  }
}

[[gnu::flatten]] LineWriter append_command_line(LineWriter line, const RecordSummary& record) {
  if (record.event == RecordEvent::kDestroy) {
    line.append_parts("-D");
  } else {
    line.append_parts(record.event == RecordEvent::kUpdate ? "-U" : "-A", " -t ", record.timeout_s);
  }
  line.append_parts((record.status & RecordSummary::kReplySeenFlag) != 0 ? " -u SEEN_REPLY"
                                                                         : " -u UNSET");
  if ((record.status & RecordSummary::kAssuredFlag) != 0) {
    line.append_parts(",ASSURED");
  }
  if (record.zone != 0) {
    line.append_parts(" -w ", record.zone);
  }
  const AddressText source(record.source_address, record.ip_version);
  const AddressText destination(record.destination_address, record.ip_version);
  line.append_parts(" -s ", source, " -d ", destination, " -r ", destination, " -q ", source,
                    " -p ");
  const std::string_view protocol_name = find_name(kProtocolNames, record.protocol);
  if (protocol_name == "unknown") {
    line.append_parts(record.protocol);
  } else {
    line.append_parts(protocol_name);
    append_transport_options(line, record, protocol_name);
  }
  return line;
}

/// Appends the members, without braces. No value needs escaping.
[[gnu::flatten]] LineWriter append_json_line(LineWriter line, const RecordSummary& record) {
  if (record.event != RecordEvent::kNone) {
    line.append_parts(R"("event":")", find_name(kEventNames, record.event), "\",");
  }
  line = append_json_tuple(line, record);
  if (const auto state_names = get_state_names(record.protocol); !state_names.empty()) {
    line.append_parts(R"(,"state":")", find_name(state_names, record.state), "\"");
  }
  const auto format_flag = [&](std::uint8_t flag) {
    return (record.status & flag) != 0 ? std::string_view("true") : std::string_view("false");
  };
  line.append_parts(R"(,"zone":)", record.zone, R"(,"timeout_s":)", record.timeout_s);
  line.append_parts(R"(,"replied":)", format_flag(RecordSummary::kReplySeenFlag));
  line.append_parts(R"(,"assured":)", format_flag(RecordSummary::kAssuredFlag));
  return line;
}

std::string format_line_prefix(const OutputFormat& format,
                               std::chrono::system_clock::time_point time) {
  if (!format.has_timestamp) {
    return format.is_json ? "{" : "";
  }
  const auto time_us = time.time_since_epoch() / std::chrono::microseconds(1);
  const std::string seconds = fmt::format("{}.{:06}", time_us / 1'000'000, time_us % 1'000'000);
  return format.is_json ? R"({"timestamp":)" + seconds + "," : "[" + seconds + "]\t";
}

}  // namespace

[[gnu::flatten]] LineWriter append_json_tuple(LineWriter line, const RecordSummary& record) {
  line.append_parts(R"("family":")", find_name(kFamilyNames, record.ip_version));
  line.append_parts(R"(","protocol":")", find_name(kProtocolNames, record.protocol));
  line.append_parts(R"(","source_address":")",
                    AddressText(record.source_address, record.ip_version));
  line.append_parts(R"(","destination_address":")",
                    AddressText(record.destination_address, record.ip_version));
  line.append_parts(R"(","protocol_number":)", record.protocol);
  if (is_icmp(record.protocol)) {
    line.append_parts(R"(,"icmp_type":)", record.destination_port / 256U);
    line.append_parts(R"(,"icmp_code":)", record.destination_port % 256U);
    line.append_parts(R"(,"icmp_id":)", record.source_port);
  } else if (has_ports(record.protocol) || record.protocol == ip_protocol::kGre) {
    line.append_parts(R"(,"source_port":)", record.source_port);
    line.append_parts(R"(,"destination_port":)", record.destination_port);
  }
  return line;
}

void RecordFormatter::add_device_paths(std::span<const DevicePath> paths) {
  while (device_fields_.size() < paths.size()) {
    const std::string fields = format_device_fields(paths[device_fields_.size()], format_.is_json);
    // conntrack(8) rejects an unknown option, but ignores words that are no options.
    const bool is_comment = format_.is_command && !format_.is_json && !fields.empty();
    device_fields_.push_back(is_comment ? " #" + fields : fields);
  }
}

std::string_view RecordFormatter::format_records(
    std::span<const RecordSummary> records, std::chrono::system_clock::time_point receive_time) {
  buffer_.resize(std::max(buffer_.size(), records.size() * kMaxLineSize));
  const std::string prefix = format_line_prefix(format_, receive_time);
  LineWriter line(buffer_.data());
  for (const RecordSummary& record : records) {
    line.append_parts(prefix);
    if (format_.is_json) {
      line = append_json_line(line, record);
    } else {
      line = format_.is_command ? append_command_line(line, record)
                                : append_text_line(line, record, format_);
    }
    if (record.device_path_id < device_fields_.size()) {
      line.append_parts(device_fields_[record.device_path_id]);
    }
    if ((record.status & RecordSummary::kAuthenticatedFlag) != 0) [[unlikely]] {
      const std::string_view text = format_.is_command ? " # ah=1" : " ah=1";
      line.append_parts(format_.is_json ? std::string_view(R"(,"ah":1)") : text);
    }
    if (format_.is_json) {
      line.append_parts("}");
    }
    line.append_parts("\n");
  }
  return {buffer_.data(), line.get_end()};
}

std::string RecordFormatter::format_details(const RecordSummary& record,
                                            const RecordDetails& details) {
  std::string_view line = format_records({&record, 1});
  line.remove_suffix(format_.is_json ? 2 : 1);
  const std::string replicas = fmt::format("{}", fmt::join(details.get_replicas(), ","));
  const auto quote_text = [](const std::string& text) {
    return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  };
  const std::string quoted_rule = quote_text(details.rule.text.to_string());
  const std::string file = details.rule.file.to_string();
  if (format_.is_json) {
    return fmt::format(R"({},"owner":{},"replicas":[{}]{},"rule_line":{},"rule":{}}})", line,
                       details.owner, replicas,
                       file.empty() ? "" : R"(,"rule_file":)" + quote_text(file), details.rule.line,
                       quoted_rule) +
           "\n";
  }
  return fmt::format("{} owner={} replica={}{} rule_line={} rule={}\n", line, details.owner,
                     replicas.empty() ? "none" : replicas,
                     file.empty() ? "" : " rule_file=" + quote_text(file), details.rule.line,
                     quoted_rule);
}

void write_standard_output(std::string_view text) {
  while (!text.empty()) {
    text.remove_prefix(static_cast<std::size_t>(check_system_call(
        ::write(STDOUT_FILENO, text.data(), text.size()), "cannot write to standard output")));
  }
}

}  // namespace flowring
