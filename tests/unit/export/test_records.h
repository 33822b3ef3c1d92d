#pragma once

#include <cstring>
#include <string>
#include <vector>

#include "cluster/flow_record.h"
#include "export/message_encoder.h"

namespace flowring {

inline constexpr FlowRecord kEndRecord{.serial_number = 0xAB,
                                       .unix_time_ms = 1'799'575'341'007,
                                       .summary = {.source_address = {100, 64, 0, 1},
                                                   .destination_address = {203, 0, 113, 1},
                                                   .source_port = 40000,
                                                   .destination_port = 443,
                                                   .protocol = ip_protocol::kTcp,
                                                   .state = RecordState::kTimeWait,
                                                   .status = RecordSummary::kReplySeenFlag,
                                                   .ip_version = 4},
                                       .end_reason = EndReason::kClosed};

inline std::vector<std::byte> make_counted_record(FlowRecord record = kEndRecord) {
  record.size += sizeof(FlowCounts);
  record.are_counts_exact = 1;
  return concatenate_bytes(
      {to_bytes(record), to_bytes(FlowCounts{1'799'575'300'250, {5, 6}, {700, 8'000'000'000}})});
}

inline std::vector<std::byte> make_log_record(std::string prefix, FlowRecord record = kEndRecord) {
  prefix.resize((prefix.size() + 7) / 8 * 8);
  record.event = FlowEvent::kLog;
  record.end_reason = EndReason::kNone;
  record.size += sizeof(LoggedPacket) + prefix.size();
  const LoggedPacket packet{{make_device("lan\"", 1), make_device("wan", kNoDeviceGroup)},
                            12,
                            make_verdict(Action::kDrop, Reason::kPolicy)};
  return concatenate_bytes({to_bytes(record), to_bytes(packet), std::as_bytes(std::span(prefix))});
}

inline std::vector<std::string> encode_messages(MessageEncoder& encoder, ByteSpan records) {
  std::vector<std::string> messages;
  encoder.encode_records(records,
                         [&](std::string_view message) { messages.emplace_back(message); });
  return messages;
}

}  // namespace flowring
