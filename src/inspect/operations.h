#pragma once

#include <atomic>
#include <filesystem>

#include "conntrack/address_set.h"
#include "inspect/event_printer.h"
#include "inspect/trace_packet.h"

// The operations of `flowring conntrack` on the cluster whose client.toml and cluster.key are in
// `directory`. They block, print records to standard output, and throw std::runtime_error if the
// cluster does not answer.

namespace flowring {

struct Query {
  std::filesystem::path directory;
  RecordFilter filter;
  OutputFormat format;
  /// If set, a listed or deleted record must also have one of these at either end.
  std::optional<std::vector<AddressPrefix>> addresses{};
};

// These return the number of matching records.
std::uint64_t list_records(const Query& query);

/// Returns the number of records in any state. Each partition counts once, from a complete owner.
std::uint64_t count_records(const std::filesystem::path& directory);
/// `query.filter` comes from parse_tuple_filter().
std::uint64_t show_record_details(const Query& query);
/// Prints each record, if `is_printed`, after its deletion is replicated.
std::uint64_t delete_matching_records(const Query& query, bool is_printed);

struct TraceResult {
  RecordDetails details;
  /// The records of an ICMP error are those of the packet that it quotes.
  PacketTrace trace;
  /// Of a TCP packet.
  std::optional<std::uint8_t> tcp_flags;
};

/// Asks the packet's owner how it would decide it. Prints and changes nothing.
TraceResult trace_packet(const std::filesystem::path& directory, TracePacket packet,
                         const DevicePath& device_path);

/// Runs until `is_stopped` is true.
EventCounts follow_events(const Query& query, std::uint8_t event_mask, std::size_t buffer_bytes,
                          const std::atomic<bool>& is_stopped);

}  // namespace flowring
