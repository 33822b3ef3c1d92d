#include "service/flow_log/flow_log_server.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxQueuedMessageCount = 1024;
/// A later process takes over once an earlier one has sent no request for this long.
constexpr Duration kClaimDuration = std::chrono::seconds(3);
/// For how long a discarded record makes the cluster's health critical.
constexpr Duration kRecentLossDuration = std::chrono::minutes(5);
constexpr std::size_t kMaxPayloadSize = kMaxMessageSize - sizeof(FlowLogReply);
/// Bounds a step that finds only logs that it may not read yet.
constexpr std::uint32_t kMaxVisitedLogCount = 256;
/// Deletions wait above this part of the buffer. Interim records stay below it, and the rest holds
/// the records of other owners and of the deletions in flight.
constexpr std::int64_t kDeletionThresholdDivisor = 3;
/// They do not wait for an exporter that acknowledges nothing for this long,
constexpr Duration kExportStallTimeout = std::chrono::seconds(3);
/// or that stays above the threshold for this long. A scan fails after 30 s without progress.
constexpr Duration kMaxDeletionDelay = std::chrono::seconds(15);

MessageType get_type(ByteSpan message) {
  const auto* header = ByteReader(message).read_value<MessageHeader>();
  return header != nullptr ? header->type : MessageType{};
}

void append_bytes(std::vector<std::byte>& output, ByteSpan bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

}  // namespace

bool FlowLogServer::add_message(const InboundMessage& message) {
  const MessageType type = get_type(message.bytes);
  const bool is_valid =
      (type == MessageType::kFlowLogRequest && message.bytes.size() == sizeof(FlowLogRequest)) ||
      (type == MessageType::kFlowLogAcknowledgement &&
       message.bytes.size() >= sizeof(FlowLogAcknowledgement));
  if (is_valid && queue_.size() < kMaxQueuedMessageCount) {
    queue_.emplace_back(message.sender, concatenate_bytes({message.bytes}));
  }
  return is_valid;
}

StepWork FlowLogServer::run_step(std::uint32_t /*entry_limit*/, TimePoint now) {
  const auto [reader, bytes] = std::move(queue_.front());
  queue_.pop_front();
  payload_.clear();
  ByteReader message(bytes);
  return {get_type(bytes) == MessageType::kFlowLogRequest
              ? answer_request(reader, *message.read_value<FlowLogRequest>(), now)
              : apply_acknowledgement(reader, message)};
}

/// Returns the number of visited logs.
std::uint32_t FlowLogServer::answer_request(NodeId reader, const FlowLogRequest& request,
                                            TimePoint now) {
  claims_[reader] = {request, now + kClaimDuration};
  FlowLogReply reply{.request_id = request.request_id,
                     .start_generation = state_.get_start_generation(),
                     .end = request.end};
  std::uint32_t log_count = 0;
  if (ExporterLog* exporter = flow_log_.find_exporter(request.exporter_id); exporter == nullptr) {
    reply.header.flags =
        state_.get_version() >= request.exporter_id ? FlowLogReply::kForgottenFlag : 0;
  } else if (has_earlier_reader(reader, request, now)) {
    reply.header.flags = FlowLogReply::kStandbyFlag;
  } else {
    reply.owned_partition_count = store_.get_owned_partition_count();
    log_count = read_logs(*exporter, request, reply);
  }
  sink_.send_message(reader, Channel::kData, {to_bytes(reply), payload_});
  return log_count;
}

bool FlowLogServer::has_earlier_reader(NodeId reader, const FlowLogRequest& request,
                                       TimePoint now) const {
  return std::ranges::any_of(claims_, [&](const auto& entry) {
    const FlowLogRequest& other = entry.second.request;
    return now < entry.second.expiry_time && other.exporter_id == request.exporter_id &&
           other.share.begin < request.share.end && request.share.begin < other.share.end &&
           std::pair(other.start_unix_time_ns, entry.first) <
               std::pair(request.start_unix_time_ns, reader);
  });
}

/// Fills `payload_`, and returns the number of visited logs.
std::uint32_t FlowLogServer::read_logs(ExporterLog& exporter, const FlowLogRequest& request,
                                       FlowLogReply& reply) {
  const std::size_t end = std::min(request.end, get_log_index(store_.get_partition_count()));
  // A slow exporter spends its time on the connections.
  const bool reads_packets = !flow_log_.has_backlog(exporter);
  std::uint32_t log_count = 0;
  for (std::size_t next = exporter.find_next_owned_log(request.begin); next < end; ++log_count) {
    const auto index = static_cast<FlowLogIndex>(next);
    next = exporter.find_next_owned_log(index + 1);
    if (log_count == kMaxVisitedLogCount) {
      reply.end = index;
      break;
    }
    const Partition* partition = find_served_partition(index);
    if (partition == nullptr || (get_log_kind(index) == FlowLogKind::kPackets && !reads_packets)) {
      continue;
    }
    ExporterLog::LiveLog& live = *exporter.find_live_log(index);
    const ByteSpan all_records = live.log.get_records();
    const std::size_t max_size = kMaxPayloadSize - sizeof(FlowLogRun);
    if (!payload_.empty() && payload_.size() + all_records.size() > max_size) {
      reply.end = index;
      break;
    }
    reply.header.flags |= all_records.size() > max_size ? FlowLogReply::kTruncatedFlag : 0;
    const ByteSpan records =
        select_first_records(all_records, max_size, find_replicated_position(*partition, live));
    if (!records.empty()) {
      append_bytes(payload_,
                   to_bytes(FlowLogRun{index, static_cast<std::uint32_t>(records.size())}));
      append_bytes(payload_, records);
    }
  }
  return log_count;
}

/// Returns a position up to which every replica has the records. A successor that lacked an
/// exported record would end its connection again, with another serial number.
std::uint64_t FlowLogServer::find_replicated_position(const Partition& partition,
                                                      ExporterLog::LiveLog& live) const {
  const WriteNumber last_write_number = partition.get_last_write_number();
  if (replicator_.find_lagging_peer(partition, last_write_number) == kNoPeer) {
    return UINT64_MAX;
  }
  // A busy partition may always have an unacknowledged write.
  if (replicator_.find_lagging_peer(partition, live.checkpoint_write_number) != kNoPeer) {
    return 0;
  }
  live.checkpoint_write_number = last_write_number;
  return std::exchange(live.checkpoint_position, live.log.get_last_position());
}

/// Returns the number of positions.
std::uint32_t FlowLogServer::apply_acknowledgement(NodeId reader, ByteReader message) {
  const auto& header = *message.read_value<FlowLogAcknowledgement>();
  const auto positions = message.read_array<FlowLogPosition>(message.get_remaining_bytes().size() /
                                                             sizeof(FlowLogPosition));
  ExporterLog* exporter = flow_log_.find_exporter(header.exporter_id);
  if (exporter == nullptr || header.start_generation != state_.get_start_generation()) {
    return 0;
  }
  const std::uint64_t previous_record_count = exporter->exported_record_count;
  for (const FlowLogPosition& position : positions) {
    if (find_served_partition(position.index) != nullptr) {
      flow_log_.acknowledge_records(*exporter, position);
      append_bytes(payload_, to_bytes(position));
    }
  }
  if (exporter->exported_record_count != previous_record_count) {
    exporter->last_export_time = now_;
  }
  if (!exceeds_deletion_threshold(*exporter)) {
    exporter->delay_start_time.reset();
  }
  sink_.send_message(reader, Channel::kData, {to_bytes(header), payload_});
  return positions.size();
}

/// An incomplete owner may lack earlier records, so it serves none.
const Partition* FlowLogServer::find_served_partition(FlowLogIndex index) const {
  const PartitionId id = get_log_partition(index);
  const Partition* partition =
      id < store_.get_partition_count() ? store_.find_partition(id) : nullptr;
  return partition != nullptr && partition->get_role() == PartitionRole::kOwner &&
                 partition->is_complete()
             ? partition
             : nullptr;
}

bool FlowLogServer::exceeds_deletion_threshold(const ExporterLog& exporter) const {
  return exporter.get_totals(FlowLogKind::kConnections).byte_count >
         flow_log_.get_buffer_limit(FlowLogKind::kConnections) / kDeletionThresholdDivisor;
}

bool FlowLogServer::should_delay_deletions(TimePoint now) {
  bool should_delay = false;
  for (ExporterLog& exporter : flow_log_.get_exporters()) {
    if (!exceeds_deletion_threshold(exporter) || !is_read(exporter.get_id(), now)) {
      exporter.delay_start_time.reset();
      continue;
    }
    const TimePoint start_time = exporter.delay_start_time.value_or(now);
    exporter.delay_start_time = start_time;
    should_delay |= now < start_time + kMaxDeletionDelay &&
                    now < std::max(start_time, exporter.last_export_time) + kExportStallTimeout;
  }
  return should_delay;
}

bool FlowLogServer::is_read(ExporterId id, TimePoint now) const {
  for (PartitionId partition = 0; partition < store_.get_partition_count();) {
    const auto found = std::ranges::find_if(claims_, [&](const auto& entry) {
      const FlowLogRequest& request = entry.second.request;
      return now < entry.second.expiry_time && request.exporter_id == id &&
             request.share.begin <= partition && partition < request.share.end;
    });
    if (found == claims_.end()) {
      return false;
    }
    partition = found->second.request.share.end;
  }
  return true;
}

void FlowLogServer::fill_statistics(CardStatistics& statistics) const {
  const auto to_count = [](std::int64_t total) { return static_cast<std::uint64_t>(total); };
  for (const ExporterLog& exporter : flow_log_.get_exporters()) {
    const ExporterLog::Totals& connections = exporter.get_totals(FlowLogKind::kConnections);
    const ExporterLog::Totals& packets = exporter.get_totals(FlowLogKind::kPackets);
    statistics.flow_logs.push_back({
        .exporter_id = exporter.get_id(),
        .is_read = is_read(exporter.get_id(), now_),
        .has_recent_loss = exporter.last_loss_time > now_ - kRecentLossDuration,
        .buffer_used_bytes = to_count(connections.byte_count),
        .buffer_limit_bytes = to_count(flow_log_.get_buffer_limit(FlowLogKind::kConnections)),
        .buffered_record_count = to_count(connections.record_count + packets.record_count),
        .lost_record_count = to_count(connections.lost_count),
        .lost_log_record_count = to_count(packets.lost_count),
        .exported_record_count = exporter.exported_record_count,
        .skipped_interim_record_count = exporter.skipped_interim_record_count,
    });
  }
}

}  // namespace flowring
