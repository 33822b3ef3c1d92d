#pragma once

#include <cstdint>
#include <optional>

#include "conntrack/record_summary.h"
#include "packet/packet_parser.h"

namespace flowring {

/// The packet that `flowring trace` asks about.
struct TracePacket {
  static constexpr std::uint8_t kSynFlag = 0x02;
  static constexpr std::uint8_t kAckFlag = 0x10;

  /// The values of parse_tuple_filter(). The second is what an ICMP error quotes.
  RecordSummary tuple;
  std::optional<RecordSummary> quoted_tuple;
  /// Empty for an ACK if the connection has a record, and otherwise a SYN.
  std::optional<std::uint8_t> tcp_flags;
  std::uint8_t sctp_chunk_type = 1;  ///< INIT.
  /// TCP's sequence number, or SCTP's verification tag.
  std::uint32_t sequence = 0;
};

/// Builds the packet's headers and parses them as a client would. The result is never a Verdict.
ParsedPacket parse_trace_packet(const TracePacket& packet);

}  // namespace flowring
