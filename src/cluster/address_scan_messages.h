#pragma once

#include <cstdint>

#include "cluster/inspection_messages.h"
#include "conntrack/address_set.h"

// The messages of a reader that looks for the records of many addresses. It sends the addresses to
// every service card, and then asks each for the partitions that it still lacks. See
// journal/decisions/address-purge.md.

namespace flowring {

/// kAddressChunk. Followed by AddressPrefix values, which continue a result of
/// normalize_prefixes(). The first chunk ends the reader's previous scan.
struct AddressChunk {
  MessageHeader header{.type = MessageType::kAddressChunk};
  std::uint64_t scan_id = 0;
  std::uint32_t first_index = 0;
  std::uint32_t total_count = 0;
};

/// kAddressScanRequest. Followed by one bit for each partition, in words of 64. The card
/// reads those of the selected partitions for which it may answer. A repetition with the same
/// `request_id` only keeps the link.
struct AddressScanRequest {
  /// In `header.flags`: no record that the reply omits may return in a failover. So it includes
  /// those that have expired or that the policy denies, with the `event` kDestroy.
  static constexpr std::uint8_t kDeletionFlag = 1;
  /// In `header.flags`: the card shall scan as fast as for a listing.
  static constexpr std::uint8_t kUrgentFlag = 2;

  MessageHeader header{.type = MessageType::kAddressScanRequest};
  std::uint64_t scan_id = 0;
  std::uint64_t request_id = 0;
  RecordFilter filter{};
};

/// A partition that a card has read whole.
struct ScannedPartition {
  std::uint32_t id = 0;
  std::uint32_t record_count = 0;
};

/// kAddressScanReply. Followed by ScannedPartition, RecordSummary and DevicePath values. Over all
/// replies to a request, the records are in the order of their partitions.
struct AddressScanReply {
  /// Bits of `header.flags`. kUnknownScanFlag: the card lacks the addresses.
  static constexpr std::uint8_t kLastFlag = 1;
  static constexpr std::uint8_t kUnknownScanFlag = 2;

  MessageHeader header{.type = MessageType::kAddressScanReply};
  std::uint64_t request_id = 0;
  /// Counts the replies to the request, from 0.
  std::uint32_t reply_number = 0;
  std::uint32_t partition_count = 0;
  std::uint32_t record_count = 0;
  std::uint32_t device_path_count = 0;
};

/// Returns true for a record that only AddressScanRequest::kDeletionFlag includes.
inline bool has_ended(const RecordSummary& record) { return record.event == RecordEvent::kDestroy; }

/// The bits that follow an AddressScanRequest.
class PartitionMask {
 public:
  PartitionMask() = default;
  explicit PartitionMask(std::span<const std::uint64_t> words)
      : words_(words.begin(), words.end()) {}
  /// Selects all partitions.
  explicit PartitionMask(std::uint32_t partition_count)
      : words_(get_word_count(partition_count), UINT64_MAX) {}

  static std::size_t get_word_count(std::uint32_t partition_count) {
    return (partition_count + 63) / 64;
  }
  std::span<const std::uint64_t> get_words() const { return words_; }
  bool has_partition(std::uint32_t id) const {
    return id / 64 < words_.size() && (words_[id / 64] >> id % 64 & 1U) != 0;
  }
  void remove_partition(std::uint32_t id) { words_[id / 64] &= ~(std::uint64_t{1} << id % 64); }

 private:
  std::vector<std::uint64_t> words_;
};

}  // namespace flowring
