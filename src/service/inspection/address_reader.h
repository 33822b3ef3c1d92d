#pragma once

#include <deque>
#include <vector>

#include "base/fifo.h"
#include "cluster/address_scan_messages.h"
#include "service/inspection/address_prefilter.h"

namespace flowring {

/// While the readers wait for their links or for other cards.
inline constexpr Duration kAddressRetryInterval = std::chrono::microseconds(200);

/// What an AddressScanner keeps of one reader: its addresses, its request and the unsent results.
struct AddressReader {
  enum class Phase : std::uint8_t {
    kIdle,
    kListing,  ///< `pending_ids` is being filled.
    kWaiting,  ///< The scanner's filters lack its addresses.
    kScanning,
    kFinishing,  ///< The last reply is unsent.
  };

  /// The state of one AddressScanRequest.
  struct Progress {
    Phase phase = Phase::kIdle;
    TimePoint start_time{};
    /// The requested partitions that are unread.
    PartitionMask missing_partitions{};
    PartitionId next_listed_id = 0;
    /// Those of them that the card owned. It may also have some that were read for another reader.
    std::deque<PartitionId> pending_ids{};
    std::size_t listed_count = 0;
    std::size_t read_count = 0;
    std::size_t found_record_count = 0;
    /// Its deletions would overflow the flow log.
    bool awaits_exporter = false;
    /// The attempts at `pending_ids` that have failed in a row, and when the first has.
    std::size_t failure_count = 0;
    TimePoint failure_time{};
    TimePoint retry_time{};
    std::uint32_t reply_number = 0;
  };

  bool has_addresses(std::uint64_t id) const {
    return id == scan_id && prefixes.size() == total_count;
  }
  bool is_deleting() const {
    return (request.header.flags & AddressScanRequest::kDeletionFlag) != 0;
  }
  /// Returns false while its link is full or it awaits an exporter, so that it delays no other
  /// reader.
  bool takes_records() const {
    return progress.phase == Phase::kScanning && !progress.awaits_exporter &&
           records.get_size() < kMaxRecordsPerMessage;
  }
  std::size_t get_remaining_count() const {
    return progress.listed_count - std::min(progress.listed_count, progress.read_count);
  }
  /// Returns true if the scan needs more than its usual share of the core.
  bool is_late(TimePoint now) const;

  /// Moves `partition_records` to the output.
  void finish_partition(PartitionId id);
  /// Moves the first of `pending_ids` to their end.
  void defer_partition(TimePoint now);
  /// Sends replies while there is enough output for one and the link has room.
  void send_replies(NodeId reader, std::span<const DevicePath> device_paths, MessageSink& sink);

  std::uint64_t scan_id = 0;
  std::uint32_t total_count = 0;
  std::vector<AddressPrefix> prefixes;
  /// Saves searching `prefixes` for the records of other readers.
  AddressPrefilter filter;
  /// The prefixes that are in the scanner's filters.
  std::size_t added_count = 0;

  AddressScanRequest request;
  Progress progress;
  /// Of the partition that is being read.
  std::vector<RecordSummary> partition_records;
  Fifo<ScannedPartition> partitions;
  Fifo<RecordSummary> records;
};

}  // namespace flowring
