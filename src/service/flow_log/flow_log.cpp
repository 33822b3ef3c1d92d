#include "service/flow_log/flow_log.h"

#include <cstring>

#include "cluster/feature_memory.h"

namespace flowring {
namespace {

constexpr std::int64_t kBacklogDivisor = 4;
/// Some operations scan a whole log, and no single tuple may fill a card's buffer.
constexpr std::array<std::size_t, kFlowLogKindCount> kMaxLogSizes = {2 << 20, 128 << 10};
constexpr std::size_t kMaxItemRecordsSize = 4096;
/// Exceeds the items of one end record for all exporters, plus the item of the write.
constexpr std::size_t kMaxEndSize = 1024;
static_assert(kMaxExporterCount * (sizeof(FlowLogItem) + sizeof(FlowRecord) + sizeof(FlowCounts)) +
                  get_entry_size(UINT8_MAX) <=
              kMaxEndSize);

/// Ignores the direction.
bool has_same_endpoints(const RecordSummary& left, const RecordSummary& right) {
  return left.source_port + left.destination_port == right.source_port + right.destination_port &&
         std::minmax(left.source_address, left.destination_address) ==
             std::minmax(right.source_address, right.destination_address) &&
         left.zone == right.zone;
}

}  // namespace

FlowLog::FlowLog(const MemberAgent& agent, PartitionStore& store, PeerTable& peers,
                 ConnectionEvents& events, std::function<std::int64_t()> read_unix_time_ms)
    : state_(agent.get_state()),
      store_(store),
      peers_(peers),
      events_(events),
      read_unix_time_ms_(std::move(read_unix_time_ms)),
      // The multiplier of Fibonacci hashing separates consecutive ids.
      last_serial_number_(agent.get_config().node_id * 0x9E3779B97F4A7C15) {}

void FlowLog::handle_state_change(const StateChange& change) {
  const FlowExporters& registered = state_.get_flow_exporters();
  if (registered.empty() && exporters_.empty()) {
    return;
  }
  exporters_.remove_if([&](const ExporterLog& exporter) {
    return std::ranges::count(registered, exporter.get_id(), &FlowExporters::value_type::second) ==
           0;
  });
  for (const auto& [name, id] : registered) {
    if (find_exporter(id) == nullptr) {
      exporters_.emplace(std::ranges::lower_bound(exporters_, id, {}, &ExporterLog::get_id), id,
                         store_);
    }
  }
  events_.set_event_mask(*this,
                         has_exporters() ? static_cast<std::uint8_t>(RecordEvent::kDestroy) : 0);
  for (ExporterLog& exporter : exporters_) {
    for (const PartitionRange range : change.partitions) {
      exporter.handle_assignment_change(range);
    }
  }
}

ExporterLog* FlowLog::find_exporter(ExporterId id) {
  const auto found = std::ranges::find(exporters_, id, &ExporterLog::get_id);
  return found == exporters_.end() ? nullptr : &*found;
}

std::int64_t FlowLog::get_buffer_limit(FlowLogKind kind) const {
  const auto bytes = static_cast<std::int64_t>(compute_flow_log_buffer_bytes(
      state_.get_settings().flow_log_buffer_kib, store_.get_table_context().get_entry_limit()));
  return kind == FlowLogKind::kPackets ? bytes / kPacketBufferDivisor : bytes;
}

bool FlowLog::has_backlog(const ExporterLog& exporter) const {
  return exporter.get_totals(FlowLogKind::kConnections).byte_count >
         get_buffer_limit(FlowLogKind::kConnections) / kBacklogDivisor;
}

void FlowLog::handle_event(const ConnectionEvent& event, TimePoint now) {
  // A replica that got the record without the write would end the connection a second time.
  store_.visit_remote_copies(event.partition.get_header(), [&](const RemoteCopy& remote) {
    peers_.get_peer(remote.peer).stream.reserve_message_space(kMaxEndSize);
  });
  add_connection(event.partition, event.table, event.slot, event.summary, event.end_reason, now);
}

/// The entry overrides the key's earlier connections in every copy that the new replica may merge.
/// That merge can omit all copies that have their records, so those must precede the entry.
void FlowLog::handle_early_write(Partition& partition, const RecordSummary& summary) {
  const FlowLogIndex index = get_log_index(partition.get_id(), FlowLogKind::kConnections);
  for (const ExporterLog& exporter : exporters_) {
    if (const ExporterLog::LiveLog* live = exporter.find_live_log(index)) {
      visit_flow_records(live->log.get_records(), [&](const FlowRecord& record) {
        if (has_same_endpoints(record.summary, summary)) {
          replicate_change(exporter, index, record.get_bytes());
        }
      });
    }
  }
}

void FlowLog::add_connection(Partition& partition, const RecordTable& /*table*/, const Slot& slot,
                             RecordSummary summary, EndReason end_reason, TimePoint now) {
  summary.timeout_s = 0;
  summary.event = RecordEvent::kNone;
  // A record with a deadline has had no packet since it was loaded.
  const RecordValue value = partition.get_current_value(slot.value, now);
  const std::int64_t idle_ms =
      value.has_deadline() ? 0 : std::max<std::int64_t>(compute_idle_ms(value, to_tick_ms(now)), 0);
  FlowRecord record{.unix_time_ms = get_unix_time_ms(now) - idle_ms,
                    .summary = summary,
                    .event = end_reason == EndReason::kNone ? FlowEvent::kInterim : FlowEvent::kEnd,
                    .end_reason = end_reason};
  add_record(partition.get_header(), record, now);
}

void FlowLog::add_packet(PartitionHeader& header, const RecordSummary& summary,
                         const LoggedPacket& packet, std::string_view prefix, TimePoint now) {
  struct {
    FlowRecord record;
    LoggedPacket packet;
    std::array<char, LoggedPacket::kMaxPrefixSize> prefix;
  } parts{{.unix_time_ms = get_unix_time_ms(now), .summary = summary, .event = FlowEvent::kLog},
          packet,
          {}};
  const std::size_t prefix_size = prefix.copy(parts.prefix.data(), parts.prefix.size());
  parts.record.size += sizeof packet + (prefix_size + 7) / 8 * 8;
  add_record(header, parts.record, now);
}

std::int64_t FlowLog::get_unix_time_ms(TimePoint now) {
  if (std::exchange(clock_read_time_, now) != now) {
    unix_time_ms_ = read_unix_time_ms_();
  }
  return unix_time_ms_;
}

void FlowLog::add_record(PartitionHeader& header, FlowRecord& record, TimePoint now) {
  record.serial_number = ++last_serial_number_;
  const FlowLogIndex index = get_log_index(
      store_.get_partition_id(header),
      record.event == FlowEvent::kLog ? FlowLogKind::kPackets : FlowLogKind::kConnections);
  for (ExporterLog& exporter : exporters_) {
    if (has_room(exporter, index, record) &&
        (record.event != FlowEvent::kLog || admit_background_item(header))) {
      ByteSpan stored;
      exporter.update_log(
          index, [&](PartitionLog& log) { stored = log.append_record(record, header.term); });
      replicate_change(exporter, index, stored);
    } else if (record.event == FlowEvent::kInterim) {
      ++exporter.skipped_interim_record_count;
    } else {
      exporter.update_log(
          index, [](PartitionLog& log) { log.raise_lost_count(log.get_lost_count() + 1); });
      // A flood of logged packets must cause no writes. The next change carries their count.
      if (record.event == FlowEvent::kEnd) {
        exporter.last_loss_time = now;
        replicate_change(exporter, index, {});
      }
    }
  }
}

/// Verdicts wait for the streams, so a flood of logged packets must not lengthen their queues.
bool FlowLog::admit_background_item(const PartitionHeader& header) {
  bool is_admitted = true;
  store_.visit_remote_copies(header, [&](const RemoteCopy& remote) {
    ServicePeer& peer = peers_.get_peer(remote.peer);
    is_admitted &= !peer.stream.is_congested() && peer.backlog.admits_background_item();
    if (is_admitted) {
      peer.backlog.record_background_item();
    }
  });
  return is_admitted;
}

bool FlowLog::has_room(const ExporterLog& exporter, FlowLogIndex index,
                       const FlowRecord& record) const {
  const FlowLogKind kind = get_log_kind(index);
  const ExporterLog::LiveLog* live = exporter.find_live_log(index);
  const std::size_t log_size = live != nullptr ? live->log.get_records().size() : 0;
  const std::int64_t divisor = record.event == FlowEvent::kInterim ? kBacklogDivisor : 1;
  return exporter.get_totals(kind).byte_count + record.size <= get_buffer_limit(kind) / divisor &&
         log_size + record.size <=
             kMaxLogSizes[static_cast<std::size_t>(kind)] / std::min<std::size_t>(divisor, 2);
}

void FlowLog::acknowledge_records(ExporterLog& exporter, const FlowLogPosition& position) {
  const ExporterLog::LiveLog* live = exporter.find_live_log(position.index);
  if (live != nullptr && position.position > live->log.get_acknowledged_position()) {
    const std::uint32_t record_count = live->log.get_record_count();
    exporter.update_log(position.index,
                        [&](PartitionLog& log) { log.acknowledge_records(position.position); });
    exporter.exported_record_count += record_count - live->log.get_record_count();
    replicate_change(exporter, position.index, {});
  }
}

/// The change counts as a write of the partition, so a transfer waits for it (rule 8).
void FlowLog::replicate_change(const ExporterLog& exporter, FlowLogIndex index, ByteSpan records) {
  const PartitionId partition = get_log_partition(index);
  PartitionHeader& header = store_.get_header(partition);
  store_.visit_remote_copies(header, [&](const RemoteCopy& remote) {
    send_item(peers_.get_peer(remote.peer),
              make_item_header(ItemType::kFlowLog, partition, header.term, remote.created_version),
              exporter.get_id(), get_log_kind(index), exporter.find_live_log(index)->log, records);
    header.last_write_number = peers_.get_sent_item_count();
  });
}

void FlowLog::send_item(ServicePeer& peer, ItemHeader header, ExporterId exporter_id,
                        FlowLogKind kind, const PartitionLog& log, ByteSpan records) {
  header.argument = sizeof(FlowLogItem) - sizeof(ItemHeader) + records.size();
  auto* item = ::new (peers_.allocate_item(peer, sizeof(FlowLogItem) + records.size()))
      FlowLogItem{header, exporter_id, static_cast<std::uint32_t>(kind),
                  log.get_acknowledged_position(), log.get_lost_count()};
  std::ranges::copy(records, reinterpret_cast<std::byte*>(item + 1));
}

std::size_t FlowLog::send_logs(ServicePeer& peer, ItemHeader header, RingVersion copy_version,
                               FlowLogCursor& cursor, std::size_t byte_limit) {
  std::size_t byte_count = 0;
  for (const ExporterLog& exporter : exporters_) {
    for (const FlowLogKind kind : {FlowLogKind::kConnections, FlowLogKind::kPackets}) {
      const std::pair name(exporter.get_id(), kind);
      const PartitionLog* log =
          exporter.find_log(get_log_index(header.partition, kind), copy_version);
      if (log == nullptr || name < cursor.log) {
        continue;
      }
      if (name != cursor.log) {
        cursor = {name, 0, log->get_last_position()};
      }
      ByteSpan remaining = log->get_records();
      remaining =
          remaining.subspan(select_first_records(remaining, SIZE_MAX, cursor.sent_position).size());
      do {
        if (byte_count > byte_limit) {
          return byte_count;
        }
        const ByteSpan records =
            select_first_records(remaining, kMaxItemRecordsSize, cursor.end_position);
        send_item(peer, header, exporter.get_id(), kind, *log, records);
        visit_flow_records(
            records, [&](const FlowRecord& record) { cursor.sent_position = record.position; });
        byte_count += records.size();
        remaining = remaining.subspan(records.size());
      } while (!remaining.empty() && get_flow_record(remaining).position <= cursor.end_position);
    }
  }
  cursor.is_at_end = true;
  return byte_count;
}

bool FlowLog::apply_item(const FlowLogItem& item) {
  if (sizeof(ItemHeader) + item.header.argument < sizeof item || item.kind >= kFlowLogKindCount) {
    return false;
  }
  const ByteSpan records(reinterpret_cast<const std::byte*>(&item + 1),
                         sizeof(ItemHeader) + item.header.argument - sizeof item);
  if (!are_valid_flow_records(records)) {
    return false;
  }
  ExporterLog* exporter = find_exporter(item.exporter_id);
  if (exporter == nullptr) {
    return true;
  }
  const PartitionId partition = item.header.partition;
  const auto update_log = [&](PartitionLog& log) {
    log.raise_lost_count(item.lost_count);
    if (item.header.type == ItemType::kFlowLog) {
      log.acknowledge_records(item.acknowledged_position);
      log.insert_records(records);
      return;
    }
    log.merge_records(records, store_.get_header(partition).term);
  };
  exporter->update_log(get_log_index(partition, static_cast<FlowLogKind>(item.kind)), update_log);
  return true;
}

}  // namespace flowring
