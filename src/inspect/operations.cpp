#include "inspect/operations.h"

#include <fmt/core.h>

#include "inspect/address_scan.h"
#include "inspect/reader_endpoint.h"
#include "inspect/record_commands.h"
#include "inspect/table_scan.h"
#include "transport/duty_cycle.h"

namespace flowring {
namespace {

using RecordSpan = std::span<const RecordSummary>;

constexpr PositionRange kWholeRing{0, kPartitionCount* kPositionsPerPartition};
constexpr Duration kLastEventsTimeout = std::chrono::seconds(2);

PositionRange get_position_range(FlowHash hash) {
  const RingPosition position = get_ring_position(hash, kPartitionCount);
  return {position, position + 1};
}

/// Calls `handle_records(RecordSpan, RecordFormatter&)` whenever `scan` has records. Returns their
/// count.
template <typename Scan, typename Handler>
std::uint64_t run_scan(ReaderEndpoint& endpoint, Scan& scan, const OutputFormat& format,
                       const Handler& handle_records) {
  endpoint.attach_reader(scan);
  DutyCycle duty_cycle(endpoint.transport, scan);
  RecordFormatter formatter(format);
  std::uint64_t record_count = 0;
  while (!scan.is_finished()) {
    duty_cycle.run_or_wait_until(TimePoint::max());
    if (!scan.get_records().empty()) {
      formatter.add_device_paths(scan.get_device_paths());
      handle_records(scan.get_records(), formatter);
      record_count += std::ranges::count_if(scan.get_records(), std::not_fn(has_ended));
      scan.clear_records();
    }
  }
  return record_count;
}

/// Returns the addresses of which every match of `query` has one, if it names any.
std::optional<std::vector<AddressPrefix>> find_addresses(const Query& query) {
  const RecordFilter& filter = query.filter;
  const std::array addresses = get_addresses(filter.value);
  const std::array masks = {filter.mask.source_address, filter.mask.destination_address};
  Ipv6Address full_mask;
  full_mask.fill(UINT8_MAX);
  for (std::size_t index = 0; index < masks.size() && !query.addresses; ++index) {
    if (masks[index] == mask_address(full_mask, addresses[index].length)) {
      return std::vector{addresses[index]};
    }
  }
  return query.addresses;
}

/// As run_scan(), with the faster of the scans that can answer `query`.
template <typename Handler>
std::uint64_t run_query(ReaderEndpoint& endpoint, const Query& query, bool is_deleting,
                        const Handler& handle_records) {
  if (std::optional addresses = find_addresses(query)) {
    AddressScan scan(kPartitionCount, endpoint.config.interface_cards, endpoint.transport);
    scan.start_scan(std::move(*addresses), query.filter,
                    (is_deleting ? AddressScanRequest::kDeletionFlag : 0) |
                        (query.addresses ? 0 : AddressScanRequest::kUrgentFlag));
    return run_scan(endpoint, scan, query.format, handle_records);
  }
  ScanRequest request{.range = kWholeRing, .filter = query.filter};
  request.header.flags = is_deleting ? ScanRequest::kDeletionFlag : 0;
  TableScan scan(request, endpoint.config.interface_cards, endpoint.transport);
  return run_scan(endpoint, scan, query.format, handle_records);
}

template <typename Address>
TraceResult trace_steps(const std::filesystem::path& directory, PacketSteps<Address> steps,
                        const DevicePath& device_path) {
  ReaderEndpoint endpoint(directory);
  const Request<Address> packet = endpoint.hasher.make_request(steps.get_descriptor());
  ScanRequest request{.range = get_position_range(packet.id.get_hash()),
                      .trace = {.device_path = device_path}};
  request.header.flags = ScanRequest::kTraceFlag;
  if constexpr (std::is_same_v<Address, Ipv6Address>) {
    request.trace.is_ipv6 = true;
    request.trace.ipv6_request = packet;
  } else {
    request.trace.ipv4_request = packet;
  }
  TableScan scan(request, endpoint.config.interface_cards, endpoint.transport);
  DutyCycle duty_cycle(endpoint.transport, scan);
  while (!scan.is_finished()) {
    duty_cycle.run_or_wait_until(TimePoint::max());
  }
  const PacketTrace& trace = scan.get_trace().value();
  if (steps.apply_verdict(trace.verdict)) {
    return {scan.get_details().value(), trace, std::nullopt};
  }
  TraceResult result = trace_steps(directory, steps, device_path);
  if (packet.get_kind() == PacketKind::kRelatedLookup) {
    result.details = scan.get_details().value();
    result.trace.record = result.trace.next_record = trace.record;
    result.trace.admitting_rule = trace.admitting_rule;
  }
  return result;
}

}  // namespace

std::uint64_t list_records(const Query& query) {
  ReaderEndpoint endpoint(query.directory);
  return run_query(endpoint, query, false, [&](RecordSpan records, RecordFormatter& formatter) {
    write_standard_output(formatter.format_records(records));
  });
}

std::uint64_t count_records(const std::filesystem::path& directory) {
  ReaderEndpoint endpoint(directory);
  ScanRequest request{.range = kWholeRing};
  request.header.flags = ScanRequest::kCountFlag;
  TableScan scan(request, endpoint.config.interface_cards, endpoint.transport);
  endpoint.attach_reader(scan);
  DutyCycle duty_cycle(endpoint.transport, scan);
  while (!scan.is_finished()) {
    duty_cycle.run_or_wait_until(TimePoint::max());
    scan.clear_records();
  }
  return scan.get_counted_record_count();
}

std::uint64_t show_record_details(const Query& query) {
  ReaderEndpoint endpoint(query.directory);
  const FlowHash hash =
      visit_descriptor(query.filter.value, PacketKind::kRelatedLookup, [&](const auto& descriptor) {
        return endpoint.hasher.make_request(descriptor).id.get_hash();
      });
  ScanRequest request{.range = get_position_range(hash), .filter = query.filter};
  request.header.flags = ScanRequest::kDetailsFlag;
  TableScan scan(request, endpoint.config.interface_cards, endpoint.transport);
  return run_scan(endpoint, scan, query.format,
                  [&](RecordSpan records, RecordFormatter& formatter) {
                    write_standard_output(
                        formatter.format_details(records.front(), scan.get_details().value()));
                  });
}

std::uint64_t delete_matching_records(const Query& query, bool is_printed) {
  ReaderEndpoint endpoint(query.directory);
  Client client(query.directory);
  return run_query(endpoint, query, true, [&](RecordSpan records, RecordFormatter& formatter) {
    run_record_commands(client, PacketKind::kDeleteRecord, records);
    if (is_printed) {
      std::vector<RecordSummary> printed_records;
      std::ranges::remove_copy_if(records, std::back_inserter(printed_records), has_ended);
      write_standard_output(formatter.format_records(printed_records));
    }
  });
}

TraceResult trace_packet(const std::filesystem::path& directory, TracePacket packet,
                         const DevicePath& device_path) {
  const ParsedPacket parsed = parse_trace_packet(packet);
  TraceResult result = packet.tuple.ip_version == 4
                           ? trace_steps(directory, std::get<Ipv4PacketSteps>(parsed), device_path)
                           : trace_steps(directory, std::get<Ipv6PacketSteps>(parsed), device_path);
  if (packet.tuple.protocol != ip_protocol::kTcp) {
    return result;
  }
  if (!packet.tcp_flags && !is_connection(result.trace.record.state)) {
    packet.tcp_flags = TracePacket::kSynFlag;
    return trace_packet(directory, packet, device_path);
  }
  result.tcp_flags = packet.tcp_flags.value_or(TracePacket::kAckFlag);
  return result;
}

EventCounts follow_events(const Query& query, std::uint8_t event_mask, std::size_t buffer_bytes,
                          const std::atomic<bool>& is_stopped) {
  ReaderEndpoint endpoint(query.directory);
  EventPrinter printer(query.format, buffer_bytes);
  EventFollower follower({.filter = query.filter, .event_mask = event_mask}, printer,
                         endpoint.config.interface_cards, endpoint.transport);
  endpoint.attach_reader(follower);
  DutyCycle duty_cycle(endpoint.transport, follower, {.max_polling_time = {}});
  // The follower's timers end each wait within 200 ms.
  while (!is_stopped && !follower.has_subscribed()) {
    duty_cycle.run_or_wait_until(TimePoint::max());
  }
  if (follower.has_subscribed()) {
    fmt::print(stderr, "flowring conntrack: listening on every service card.\n");
  }
  duty_cycle.run_until_stopped(is_stopped);

  follower.end_subscriptions();
  const TimePoint deadline = Clock::now() + kLastEventsTimeout;
  while (!(follower.is_finished() && follower.has_current_list()) &&
         duty_cycle.get_time() < deadline) {
    duty_cycle.run_or_wait_until(deadline);
  }
  follower.report_unfinished_cards();
  const EventCounts counts = printer.finish_output();
  if (follower.has_subscribed() && !follower.has_current_list()) {
    throw std::runtime_error(
        "no interface card answers, so the events of any service card that has joined since are "
        "missing");
  }
  return counts;
}

}  // namespace flowring
