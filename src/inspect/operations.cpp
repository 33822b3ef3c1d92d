#include "inspect/operations.h"

#include <fmt/core.h>

#include "client/client_transport.h"
#include "inspect/record_commands.h"
#include "inspect/table_scan.h"
#include "packet/flow_hasher.h"
#include "transport/duty_cycle.h"

namespace flowring {
namespace {

constexpr PositionRange kWholeRing{0, kPartitionCount* kPositionsPerPartition};
constexpr Duration kLastEventsTimeout = std::chrono::seconds(2);
/// Deletions queue with packets, so few are outstanding.
constexpr std::size_t kMaxPendingDeletionCount = 512;

/// A reader's transport, and the addresses from which it learns the cluster.
struct ReaderEndpoint {
  explicit ReaderEndpoint(const std::filesystem::path& directory)
      : config(load_client_config(directory)),
        transport_config(make_client_transport_config(directory, config)),
        transport(transport_config) {}

  ClientConfig config;
  TransportConfig transport_config;
  Transport transport;
};

/// Calls `handle_records(const TableScan&)` whenever the scan has records. Returns their count.
template <typename Handler>
std::uint64_t run_scan(ReaderEndpoint& endpoint, const ScanRequest& request,
                       const Handler& handle_records) {
  TableScan scan(request, endpoint.config.interface_cards, endpoint.transport);
  DutyCycle duty_cycle(endpoint.transport, scan);
  std::uint64_t record_count = 0;
  while (!scan.is_finished()) {
    duty_cycle.run_or_wait_until(TimePoint::max());
    if (!scan.get_records().empty()) {
      handle_records(scan);
      record_count += scan.get_records().size();
      scan.clear_records();
    }
  }
  return record_count;
}

}  // namespace

std::uint64_t list_records(const Query& query) {
  ReaderEndpoint endpoint(query.directory);
  RecordFormatter formatter(query.format);
  return run_scan(endpoint, {.range = kWholeRing, .filter = query.filter},
                  [&](const TableScan& scan) {
                    write_standard_output(formatter.format_records(scan.get_records()));
                  });
}

std::uint64_t show_record_details(const Query& query) {
  ReaderEndpoint endpoint(query.directory);
  const FlowHasher hasher(derive_hash_key(endpoint.transport_config.cluster_key));
  const FlowHash hash = visit_descriptor(
      query.filter.value, PacketKind::kData,
      [&](const auto& descriptor) { return hasher.make_request(descriptor).hash; });
  const RingPosition position = get_ring_position(hash, kPartitionCount);
  ScanRequest request{.range = {position, position + 1}, .filter = query.filter};
  request.header.flags = ScanRequest::kDetailsFlag;
  RecordFormatter formatter(query.format);
  return run_scan(endpoint, request, [&](const TableScan& scan) {
    write_standard_output(
        formatter.format_details(scan.get_records().front(), scan.get_details().value()));
  });
}

std::uint64_t delete_matching_records(const Query& query, bool is_printed) {
  ReaderEndpoint endpoint(query.directory);
  Client client(query.directory);
  RecordFormatter formatter(query.format);
  return run_scan(endpoint, {.range = kWholeRing, .filter = query.filter},
                  [&](const TableScan& scan) {
                    run_record_commands(client, PacketKind::kDeleteRecord, scan.get_records(),
                                        kMaxPendingDeletionCount);
                    if (is_printed) {
                      write_standard_output(formatter.format_records(scan.get_records()));
                    }
                  });
}

EventCounts follow_events(const Query& query, std::uint8_t event_mask, std::size_t buffer_bytes,
                          const std::atomic<bool>& is_stopped) {
  ReaderEndpoint endpoint(query.directory);
  EventPrinter printer(query.format, buffer_bytes);
  EventFollower follower({.filter = query.filter, .event_mask = event_mask}, printer,
                         endpoint.config.interface_cards, endpoint.transport);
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
  while (!follower.is_finished() && duty_cycle.get_time() < deadline) {
    duty_cycle.run_or_wait_until(deadline);
  }
  follower.report_unfinished_cards();
  return printer.finish_output();
}

}  // namespace flowring
