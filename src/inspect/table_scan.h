#pragma once

#include <optional>
#include <random>
#include <vector>

#include "inspect/cluster_reader.h"

namespace flowring {

/// Reads the matching records of a range of the ring from their owners, with several cursors in
/// parallel. Each position is read once, so a connection that exists throughout the scan appears
/// exactly once, wherever it moves. process_timeouts() throws if a position stays unreadable.
class TableScan final : public ClusterReader {
 public:
  TableScan(const ScanRequest& request, std::vector<NodeAddress> interface_cards,
            MessageSink& sink);

  bool is_finished() const { return cursors_.empty(); }

  /// Returns the records received since the last clear_records(). Call both after every duty cycle.
  std::span<const RecordSummary> get_records() const { return records_; }
  void clear_records() { records_.clear(); }
  /// Indexed by the records' `device_path_id`.
  std::span<const DevicePath> get_device_paths() const { return device_paths_; }

  /// Set once a record has arrived, if the request has ScanRequest::kDetailsFlag.
  const std::optional<RecordDetails>& get_details() const { return details_; }
  /// Set, as is get_details(), once a scan with ScanRequest::kTraceFlag has finished.
  const std::optional<PacketTrace>& get_trace() const { return trace_; }
  /// The result of a finished scan with ScanRequest::kCountFlag.
  std::uint64_t get_counted_record_count() const { return counted_record_count_; }

 private:
  struct Cursor {
    /// The positions that remain to be read.
    PositionRange range;
    NodeId card = kNoNode;
    bool is_reply_awaited = false;
    bool was_redirected = false;
    TimePoint next_request_time = TimePoint::min();
  };

  void handle_card_message(NodeId card, MessageType type, ByteReader reader,
                           TimePoint now) override;
  TimePoint send_requests(TimePoint now) override;
  NodeId choose_random_card();

  ScanRequest request_;
  std::vector<Cursor> cursors_;
  std::minstd_rand random_engine_;
  ProgressTimer progress_timer_;
  std::vector<RecordSummary> records_;
  std::vector<DevicePath> device_paths_;
  std::optional<RecordDetails> details_;
  std::optional<PacketTrace> trace_;
  std::uint64_t counted_record_count_ = 0;
};

}  // namespace flowring
