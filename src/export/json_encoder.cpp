#include "export/json_encoder.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "export/record_identity.h"
#include "inspect/device_fields.h"
#include "inspect/names.h"
#include "inspect/record_formatter.h"

namespace flowring {
namespace {

constexpr std::array<std::string_view, 3> kFlowEventNames = {"end", "interim", "log"};
constexpr std::array<std::string_view, 7> kEndReasonNames = {
    "", "closed", "reset", "timeout", "policy", "deleted", "replaced"};

std::string_view get_event_name(const FlowRecord& record) {
  return kFlowEventNames[static_cast<std::size_t>(record.event)];
}

std::string_view format_boolean(bool value) { return value ? "true" : "false"; }

void append_word(LineWriter& line, std::uint64_t word) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::array<char, 16> text{};
  for (std::size_t index = 0; index < text.size(); ++index) {
    text[index] = kDigits[word >> (60 - 4 * index) & 15U];
  }
  line.append_parts(std::string_view(text.data(), text.size()));
}

void append_count(LineWriter& line, std::string_view name, std::uint64_t count) {
  const fmt::format_int text(count);
  line.append_parts(name, std::string_view(text.data(), text.size()));
}

void append_time(LineWriter& line, std::string_view name, std::int64_t unix_time_ms) {
  const auto time_ms = static_cast<std::uint64_t>(std::max<std::int64_t>(unix_time_ms, 0));
  append_count(line, name, time_ms / 1000);
  const auto to_digit = [](std::uint64_t number) { return static_cast<char>('0' + number % 10); };
  const std::array fraction = {'.', to_digit(time_ms / 100), to_digit(time_ms / 10),
                               to_digit(time_ms)};
  line.append_parts(std::string_view(fraction.data(), fraction.size()));
}

/// With sanitizers, inlining the JSON library into append_object() takes GCC over 15 minutes.
[[gnu::noinline]] void append_packet(LineWriter& line, const FlowRecord& record) {
  const LoggedPacket& packet = record.get_packet();
  line.append_parts(R"(,"prefix":)",
                    nlohmann::json(record.get_prefix())
                        .dump(-1, ' ', true, nlohmann::json::error_handler_t::replace),
                    R"(,"rule_line":)", packet.rule_line, R"(,"verdict":")",
                    to_string(get_action(packet.verdict)), "\"",
                    format_device_fields(packet.devices, true));
}

void append_connection(LineWriter& line, const FlowRecord& record) {
  const RecordSummary& summary = record.summary;
  if (const auto state_names = get_state_names(summary.protocol); !state_names.empty()) {
    line.append_parts(R"(,"state":")", find_name(state_names, summary.state), "\"");
  }
  line.append_parts(R"(,"replied":)",
                    format_boolean((summary.status & RecordSummary::kReplySeenFlag) != 0));
  if (record.event == FlowEvent::kEnd) {
    line.append_parts(R"(,"end_reason":")",
                      kEndReasonNames[static_cast<std::size_t>(record.end_reason)], "\"");
  }
  if (const FlowCounts* counts = record.find_counts()) {
    append_time(line, R"(,"start_time":)", counts->start_unix_time_ms);
    append_count(line, R"(,"original_packets":)", counts->packet_counts[0]);
    append_count(line, R"(,"original_bytes":)", counts->byte_counts[0]);
    append_count(line, R"(,"reply_packets":)", counts->packet_counts[1]);
    append_count(line, R"(,"reply_bytes":)", counts->byte_counts[1]);
    line.append_parts(R"(,"are_counts_exact":)", format_boolean(record.are_counts_exact != 0));
  }
}

/// Returns the end of the object.
[[gnu::flatten]] char* append_object(char* buffer, const FlowHasher& hasher,
                                     const FlowRecord& record) {
  LineWriter line(buffer);
  line.append_parts(JsonEncoder::kLinePrefix, get_event_name(record), "\",");
  line = append_json_tuple(line, record.summary);
  const FlowId id = compute_flow_id(hasher, record);
  line.append_parts(R"(,"zone":)", record.summary.zone, R"(,"flow_id":")");
  append_word(line, id.words[0]);
  append_word(line, id.words[1]);
  line.append_parts(R"(","record_id":")");
  append_word(line, id.words[0]);
  append_word(line, record.serial_number);
  append_time(line, R"(","end_time":)", record.unix_time_ms);
  if (record.event == FlowEvent::kLog) {
    append_packet(line, record);
  } else {
    append_connection(line, record);
  }
  line.append_parts("}");
  return line.get_end();
}

}  // namespace

void JsonEncoder::encode_records(ByteSpan records, const Sender& send) {
  while (!records.empty()) {
    char* end = buffer_.data();
    while (!records.empty() && end + kMaxLineSize <= buffer_.data() + buffer_.size()) {
      const FlowRecord& record = get_flow_record(records);
      end = append_object(end, hasher_, record);
      *end++ = '\n';
      records = records.subspan(record.size);
    }
    send({buffer_.data(), end});
  }
}

void SyslogEncoder::encode_records(ByteSpan records, const Sender& send) {
  constexpr int kLocal0Informational = 16 * 8 + 6;
  constexpr std::int64_t kLastTimeMs = 253'402'300'799'999;  // The end of the year 9999.
  std::array<char, JsonEncoder::kMaxLineSize> object{};
  visit_flow_records(records, [&](const FlowRecord& record) {
    const std::int64_t time_ms = std::clamp<std::int64_t>(record.unix_time_ms, 0, kLastTimeMs);
    const std::string message =
        fmt::format("<{}>1 {:%FT%T}.{:03}Z {} flowring - {} - {}", kLocal0Informational,
                    fmt::gmtime(std::time_t{time_ms / 1000}), time_ms % 1000, host_name_,
                    get_event_name(record),
                    std::string_view(object.data(), append_object(object.data(), hasher_, record)));
    send(has_length_prefix_ ? fmt::format("{} {}", message.size(), message) : message);
  });
}

}  // namespace flowring
