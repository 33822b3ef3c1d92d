#pragma once

#include <deque>
#include <map>
#include <optional>
#include <stdexcept>
#include <vector>

#include "cluster/flow_log_messages.h"
#include "inspect/cluster_reader.h"

namespace flowring {

/// The cluster has started again, so the positions that a reader knows are void.
class ClusterRestartError : public std::runtime_error {
 public:
  ClusterRestartError() : std::runtime_error("the cluster has restarted") {}
};

struct FlowLogReaderConfig {
  ExporterId exporter_id = 0;
  std::uint32_t partition_count = kPartitionCount;
  /// The partitions that it reads.
  PartitionRange share{0, kPartitionCount};
  /// See FlowLogRequest.
  std::int64_t start_unix_time_ns = 0;
};

/// Reads one exporter's flow log from every service card, in batches. It passes each position of a
/// log on once, whichever cards send it. The cards keep a record until its batch is acknowledged.
///
/// handle_messages() throws ClusterRestartError, or std::runtime_error if the name is forgotten.
class FlowLogReader final : public ClusterReader {
 public:
  FlowLogReader(const FlowLogReaderConfig& config, std::vector<NodeAddress> interface_cards,
                MessageSink& sink);

  /// Returns true once the owners of all partitions have answered, and from then on.
  bool has_all_partitions() const { return has_all_partitions_; }
  /// Returns true while an earlier process reads some of the same partitions.
  bool is_standby(TimePoint now) const { return now < standby_end_time_; }

  /// Returns the next batch of FlowRecord values, which may be empty, if one is due. Call
  /// acknowledge_batch() once the output has them: no further batch precedes that.
  std::optional<std::vector<std::byte>> take_batch(TimePoint now);
  void acknowledge_batch(TimePoint now);

  /// Reads no more records. Idempotent.
  void stop_reading() { is_stopping_ = true; }
  /// Returns true if the owners have applied the acknowledgements of all records that were read.
  bool is_finished() const {
    return is_stopping_ && batch_.positions.empty() && !written_positions_ &&
           unconfirmed_count_ == 0;
  }

 private:
  using PositionsByCard = std::map<NodeId, std::vector<FlowLogPosition>>;

  /// Passes over a range of one card's logs, with one request in flight.
  struct Cursor {
    FlowLogIndex begin = 0;
    FlowLogIndex end = 0;
    FlowLogIndex next = begin;
    /// 0 if no reply is awaited.
    std::uint64_t request_id = 0;
    TimePoint next_request_time = TimePoint::min();
    TimePoint next_pass_time = TimePoint::min();
    /// The next pass would read the same records until this batch is acknowledged.
    std::uint64_t awaited_batch_number = 0;
  };

  struct Card {
    std::vector<Cursor> cursors;
    std::deque<FlowLogPosition> unsent_positions;
    std::uint32_t owned_partition_count = 0;
  };

  struct LogState {
    /// The highest position in any batch.
    std::uint64_t read_position = 0;
    /// An acknowledged position that no owner has confirmed, or 0.
    std::uint64_t unconfirmed_position = 0;
  };

  struct Batch {
    std::vector<std::byte> records;
    PositionsByCard positions;
  };

  void handle_card_message(NodeId node_id, MessageType type, ByteReader reader,
                           TimePoint now) override;
  TimePoint send_requests(TimePoint now) override;
  void handle_card_change() override;

  void handle_reply(NodeId node_id, Card& card, ByteReader reader, TimePoint now);
  void read_runs(NodeId node_id, Cursor& cursor, ByteReader reader);
  void handle_confirmation(ByteReader reader);
  void repeat_unconfirmed_positions();
  void send_acknowledgements(NodeId node_id, Card& card);
  void renew_claims(TimePoint now);
  FlowLogRequest make_request(std::uint64_t request_id) const;
  void send_request(NodeId node_id, Cursor& cursor, TimePoint now);

  FlowLogReaderConfig config_;
  std::map<NodeId, Card> cards_;
  /// By FlowLogIndex.
  std::vector<LogState> logs_;
  std::size_t unconfirmed_count_ = 0;
  std::uint64_t start_generation_ = 0;
  std::uint64_t last_request_id_ = 0;

  /// Takes the next reply. It is number `taken_batch_count_` + 1.
  Batch batch_;
  /// Of the batch that is being written.
  std::optional<PositionsByCard> written_positions_;
  std::uint64_t taken_batch_count_ = 0;
  /// Of the batch that was taken last.
  TimePoint take_time_ = TimePoint::min();
  std::size_t taken_size_ = 0;
  /// No request is sent while the batch is this large. It follows the rate of the output.
  std::size_t batch_size_limit_;
  TimePoint next_renewal_time_ = TimePoint::min();

  bool has_all_partitions_ = false;
  bool is_stopping_ = false;
  TimePoint standby_end_time_ = TimePoint::min();
  TimePoint next_repeat_time_ = TimePoint::min();
};

}  // namespace flowring
