#pragma once

#include <deque>
#include <map>
#include <vector>

#include "cluster/address_scan_messages.h"
#include "inspect/cluster_reader.h"

namespace flowring {

/// Reads the records that have one of many addresses at either end. All cards scan at once, and
/// each partition counts from the first card that has read it whole, so a connection that exists
/// throughout appears exactly once. process_timeouts() throws if a partition stays unreadable.
class AddressScan final : public ClusterReader {
 public:
  AddressScan(std::uint32_t partition_count, std::vector<NodeAddress> interface_cards,
              MessageSink& sink)
      : ClusterReader(std::move(interface_cards), sink), partition_count_(partition_count) {}

  /// Replaces the previous scan. `prefixes` has at most kMaxAddressCount elements, in any order.
  /// `flags` are those of AddressScanRequest.
  void start_scan(std::vector<AddressPrefix> prefixes, const RecordFilter& filter,
                  std::uint8_t flags);
  bool is_finished() const { return missing_count_ == 0; }

  // As those of TableScan.
  std::span<const RecordSummary> get_records() const { return records_; }
  void clear_records() { records_.clear(); }
  std::span<const DevicePath> get_device_paths() const { return device_paths_; }

 private:
  struct Card {
    std::size_t sent_prefix_count = 0;
    /// 0 unless a reply is awaited.
    std::uint64_t request_id = 0;
    std::uint32_t reply_number = 0;
    TimePoint next_send_time = TimePoint::min();
    /// The partitions whose records are still arriving, and those records.
    std::deque<ScannedPartition> partitions;
    std::deque<RecordSummary> records;
  };

  void handle_card_message(NodeId card_id, MessageType type, ByteReader reader,
                           TimePoint now) override;
  void handle_card_change() override;
  TimePoint send_requests(TimePoint now) override;
  bool send_addresses(NodeId card_id, Card& card);
  void take_complete_partitions(Card& card);

  const std::uint32_t partition_count_;
  std::vector<AddressPrefix> prefixes_;
  AddressScanRequest request_;
  std::uint64_t last_request_id_ = 0;
  std::map<NodeId, Card> cards_;
  PartitionMask missing_partitions_;
  std::uint32_t missing_count_ = 0;
  ProgressTimer progress_timer_;
  std::vector<RecordSummary> records_;
  std::vector<DevicePath> device_paths_;
};

}  // namespace flowring
