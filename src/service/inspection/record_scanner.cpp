#include "service/inspection/record_scanner.h"

#include "service/inspection/packet_tracer.h"
#include "service/inspection/read_access.h"
#include "service/inspection/remaining_time.h"

namespace flowring {
namespace {

/// The expected number of entries that one step reads.
constexpr std::int64_t kStepEntryCount = 240;
/// The cache misses of starting on a partition, in entries.
constexpr std::int64_t kPartitionCost = 12;
constexpr std::size_t kMaxQueuedRequestCount = 256;
/// How long a request waits for a lease, a release, a recovery or an exporter before it gets an
/// empty reply.
constexpr Duration kAccessTimeout = std::chrono::milliseconds(20);

}  // namespace

bool RecordScanner::add_request(NodeId reader, const ScanRequest& request, TimePoint now) {
  if (request.range.begin >= request.range.end ||
      request.range.end > store_.get_partition_count() * kPositionsPerPartition ||
      queue_.size() >= kMaxQueuedRequestCount) {
    return false;
  }
  queue_.push_back({reader, request, now});
  return true;
}

StepWork RecordScanner::run_step(std::uint32_t /*entry_limit*/, TimePoint now) {
  const auto ready = std::find_if(queue_.begin(), queue_.end(), [&](const QueuedRequest& queued) {
    const Partition* partition = find_owned_partition(queued.request.range.begin);
    return partition == nullptr || can_scan_partition(*partition, queued.request, now) ||
           now - queued.arrival_time >= kAccessTimeout;
  });
  if (ready == queue_.end()) {
    blocked_time_ = now;
    return {};
  }
  answer_request(*ready, now);
  queue_.erase(ready);
  return {static_cast<std::uint32_t>(records_.size())};
}

void RecordScanner::answer_request(const QueuedRequest& queued, TimePoint now) {
  records_.clear();
  details_.reset();
  trace_.reset();
  counted_record_count_.reset();
  const RingPosition end = scan_positions(queued.request, now);
  const auto next_id =
      static_cast<PartitionId>(end / kPositionsPerPartition % store_.get_partition_count());
  const auto paths = records_.empty() ? std::span<const DevicePath>() : state_.get_device_paths();
  const ScanReply reply{.range = {queued.request.range.begin, end},
                        .next_owner = state_.get_assignment(next_id).owner.holder,
                        .record_count = static_cast<std::uint32_t>(records_.size()),
                        .device_path_count = static_cast<std::uint32_t>(paths.size())};
  // If the link has no room, the reader repeats its request.
  sink_.send_message(
      queued.reader, Channel::kData,
      {to_bytes(reply), std::as_bytes(std::span(records_)), std::as_bytes(paths),
       details_ ? to_bytes(*details_) : ByteSpan{}, trace_ ? to_bytes(*trace_) : ByteSpan{},
       counted_record_count_ ? to_bytes(*counted_record_count_) : ByteSpan{}});
}

const Partition* RecordScanner::find_owned_partition(RingPosition position) const {
  const Partition* partition =
      store_.find_partition(static_cast<PartitionId>(position / kPositionsPerPartition));
  return partition != nullptr && is_assigned_owner(partition->get_role()) ? partition : nullptr;
}

bool RecordScanner::can_scan_partition(const Partition& partition, const ScanRequest& request,
                                       TimePoint now) {
  const bool is_deleting = (request.header.flags & ScanRequest::kDeletionFlag) != 0;
  return !(is_deleting && flow_log_server_.should_delay_deletions(now)) &&
         acquire_read_access(executor_, partition, now);
}

/// Fills `records_` from a prefix of the request's range, and returns the end of that prefix.
RingPosition RecordScanner::scan_positions(const ScanRequest& request, TimePoint now) {
  const KeyFilter<Ipv4Address> ipv4_filter(request.filter);
  const KeyFilter<Ipv6Address> ipv6_filter(request.filter);
  RingPosition position = request.range.begin;
  for (std::int64_t entry_budget = kStepEntryCount;
       entry_budget > 0 && position < request.range.end;) {
    const Partition* partition = find_owned_partition(position);
    if (partition == nullptr || !can_scan_partition(*partition, request, now)) {
      break;
    }
    if ((request.header.flags & ScanRequest::kTraceFlag) != 0) {
      trace_packet(*partition, request.trace, now);
      return request.range.end;
    }
    if ((request.header.flags & ScanRequest::kCountFlag) != 0) {
      const bool is_at_start = position % kPositionsPerPartition == 0;
      counted_record_count_ = counted_record_count_.value_or(0) +
                              (is_at_start ? partition->get_record_counts().live_count : 0);
      position = std::min(request.range.end, (partition->get_id() + 1) * kPositionsPerPartition);
      entry_budget -= kPartitionCost;
      continue;
    }
    const std::uint64_t entry_count = std::max(partition->get_copy().get_entry_count(), 1U);
    const RingPosition end =
        std::min({request.range.end, (partition->get_id() + 1) * kPositionsPerPartition,
                  position + 1 + entry_budget * kPositionsPerPartition / entry_count});
    const std::size_t previous_record_count = records_.size();
    scan_table(*partition, ipv4_filter, {position, end}, request, now);
    scan_table(*partition, ipv6_filter, {position, end}, request, now);
    static_assert(sizeof(DevicePath) <= sizeof(RecordSummary));
    if (records_.size() + state_.get_device_paths().size() > kMaxRecordsPerMessage) {
      records_.resize(previous_record_count);
      entry_budget /= 2;
      continue;
    }
    entry_budget -= kPartitionCost + static_cast<std::int64_t>((end - position) * entry_count /
                                                               kPositionsPerPartition);
    position = end;
  }
  return position;
}

template <typename Address>
[[gnu::flatten]] void RecordScanner::scan_table(const Partition& partition,
                                                const KeyFilter<Address>& key_filter,
                                                PositionRange range, const ScanRequest& request,
                                                TimePoint now) {
  const RecordTable& table = partition.get_copy().tables[kIsIpv6<Address> ? 1 : 0];
  const auto read_slot = [&](const Slot& slot) {
    const FlowKey<Address> key = table.read_key<Address>(slot);
    if (key_filter.may_match(key, slot.value.is_origin_reversed()) &&
        is_connection(slot.value.state)) {
      add_record<Address>(partition, {key, slot.value, table.get_device_path_id(slot)}, request,
                          now);
    }
  };
  table.visit_positions(range.begin << 16U, (range.end << 16U) - 1, read_slot, /*reads_keys=*/true);
}

template <typename Address>
[[gnu::noinline]] void RecordScanner::add_record(const Partition& partition,
                                                 const Entry<Address>& entry,
                                                 const ScanRequest& request, TimePoint now) {
  const TrackerRules& rules = policy_.get_rules();
  const RecordSummary summary = summarize_record(entry, *rules.timeouts);
  const std::optional<std::uint32_t> remaining_s =
      request.filter.matches_record(summary) ? find_remaining_s(partition, entry, rules, now)
                                             : std::nullopt;
  if (!remaining_s) {
    return;
  }
  if (records_.empty() && (request.header.flags & ScanRequest::kDetailsFlag) != 0) {
    details_ = make_details(partition.get_id());
    details_->rule = describe_rule(*rules.policy, find_admitting_rule(entry, rules), true);
  }
  RecordSummary& record = records_.emplace_back(summary);
  record.timeout_s = *remaining_s;
  record.device_path_id = static_cast<std::uint8_t>(entry.device_path_id);
}

void RecordScanner::trace_packet(const Partition& partition, const TraceRequest& trace,
                                 TimePoint now) {
  const auto trace_in_table = [&]<typename Address>(const Request<Address>& request,
                                                    const auto& table) {
    const Slot& slot = table.get_view().find_slot(request.id);
    return trace_request(request, trace.device_path, partition,
                         Entry<Address>{request.key, slot.value, table.get_device_path_id(slot)},
                         policy_.get_rules(), now);
  };
  details_ = make_details(partition.get_id());
  trace_ = trace.is_ipv6 ? trace_in_table(trace.ipv6_request, partition.get_copy().tables[1])
                         : trace_in_table(trace.ipv4_request, partition.get_copy().tables[0]);
}

RecordDetails RecordScanner::make_details(PartitionId id) const {
  const Assignment& assignment = state_.get_assignment(id);
  RecordDetails details{.owner = state_.find_member(assignment.owner.holder)->card_id};
  for (const Copy& replica : assignment.replicas) {
    details.replicas.at(details.replica_count++) = state_.find_member(replica.holder)->card_id;
  }
  return details;
}

}  // namespace flowring
