#pragma once

#include <functional>
#include <list>
#include <utility>

#include "service/flow_log/connection_events.h"
#include "service/flow_log/exporter_log.h"

namespace flowring {

/// A position in the logs of one copy. It stays valid when records or exporters come and go.
struct FlowLogCursor {
  /// The log that is being sent. All lower ones have been.
  std::pair<ExporterId, FlowLogKind> log{};
  std::uint64_t sent_position = 0;
  /// The log's last position when its first item was sent. Later records are replicated as changes.
  std::uint64_t end_position = 0;
  bool is_at_end = false;
};

/// Keeps the records of the flow log until their exporters acknowledge them.
///
/// One rule makes them durable: a partition's logs are part of each of its copies. Changes travel
/// in the stream of its writes, a backfill or a merge carries the whole logs, and an exporter gets
/// only what every replica has. See journal/decisions/flow-log.md.
class FlowLog final : private ConnectionEvents::Listener {
 public:
  FlowLog(const MemberAgent& agent, PartitionStore& store, PeerTable& peers,
          ConnectionEvents& events, std::function<std::int64_t()> read_unix_time_ms);

  /// Call after the PartitionStore has applied `change`.
  void handle_state_change(const StateChange& change);

  bool has_exporters() const { return !exporters_.empty(); }
  const std::list<ExporterLog>& get_exporters() const { return exporters_; }
  std::list<ExporterLog>& get_exporters() { return exporters_; }
  ExporterLog* find_exporter(ExporterId id);
  std::int64_t get_unix_time_ms(TimePoint now);
  std::int64_t get_buffer_limit(FlowLogKind kind) const;
  /// Returns true while so many connection records wait that optional work must yield to them.
  bool has_backlog(const ExporterLog& exporter) const;

  // These require an owner that may write (rule 2).
  /// Adds the end record of the connection in `slot`, or with EndReason::kNone an interim one.
  void add_connection(Partition& partition, const RecordTable& table, const Slot& slot,
                      RecordSummary summary, EndReason end_reason, TimePoint now);
  /// Adds a record of FlowEvent::kLog. `prefix` is cut to LoggedPacket::kMaxPrefixSize.
  void add_packet(PartitionHeader& header, const RecordSummary& summary, const LoggedPacket& packet,
                  std::string_view prefix, TimePoint now);

  /// Removes the records up to `position` from every copy. Requires the owner.
  void acknowledge_records(ExporterLog& exporter, const FlowLogPosition& position);

  /// Sends the next `byte_limit` bytes of the logs of this card's copy `copy_version`, rounded up
  /// to whole items like `header`, and advances `cursor`. Returns their size.
  std::size_t send_logs(ServicePeer& peer, ItemHeader header, RingVersion copy_version,
                        FlowLogCursor& cursor, std::size_t byte_limit);
  /// Applies an item of a stream to the live copy that it names. Returns false if it is malformed.
  bool apply_item(const FlowLogItem& item);

 private:
  void handle_event(const ConnectionEvent& event, TimePoint now) override;
  void handle_early_write(Partition& partition, const RecordSummary& summary) override;
  void add_record(PartitionHeader& header, FlowRecord& record, TimePoint now);
  bool admit_background_item(const PartitionHeader& header);
  bool has_room(const ExporterLog& exporter, FlowLogIndex index, const FlowRecord& record) const;
  void replicate_change(const ExporterLog& exporter, FlowLogIndex index, ByteSpan records);
  void send_item(ServicePeer& peer, ItemHeader header, ExporterId exporter_id, FlowLogKind kind,
                 const PartitionLog& log, ByteSpan records);

  const ClusterState& state_;
  PartitionStore& store_;
  PeerTable& peers_;
  ConnectionEvents& events_;
  std::function<std::int64_t()> read_unix_time_ms_;
  /// In the order of their ids.
  std::list<ExporterLog> exporters_;
  /// Starts at a number that no other incarnation will reach.
  std::uint64_t last_serial_number_;
  /// The wall clock is read once in a duty cycle.
  TimePoint clock_read_time_ = TimePoint::min();
  std::int64_t unix_time_ms_ = 0;
};

}  // namespace flowring
