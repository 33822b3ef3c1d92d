#pragma once

#include <cstdint>
#include <vector>

#include "cluster/flow_record.h"
#include "wire/message.h"

namespace flowring {

/// The unacknowledged records of one kind that one copy of a partition keeps for one exporter, in
/// the order of their positions. Every change is idempotent, so a backfill and the writes around it
/// may arrive in any order.
class PartitionLog {
 public:
  ByteSpan get_records() const { return bytes_; }
  std::uint32_t get_record_count() const { return record_count_; }
  std::uint64_t get_acknowledged_position() const { return acknowledged_position_; }
  std::uint64_t get_last_position() const { return last_position_; }
  /// Returns how many records were discarded for lack of room since the exporter was registered.
  std::uint64_t get_lost_count() const { return lost_count_; }

  /// Adds `record` as the owner in `term`, and returns the stored copy. Its position exceeds those
  /// of all earlier terms, also of records that this copy has never had.
  ByteSpan append_record(const FlowRecord& record, RingVersion term);
  /// Adds another copy's `records` as the owner in `term`, except those that it has added in `term`
  /// already. One at an earlier term's position does not count: the exporter may have acknowledged
  /// later positions without ever getting it.
  void merge_records(ByteSpan records, RingVersion term);
  /// Adds those of the owner's `records` that are neither present nor acknowledged.
  void insert_records(ByteSpan records);
  /// Removes the records up to `position`.
  void acknowledge_records(std::uint64_t position);
  void raise_lost_count(std::uint64_t lost_count) {
    lost_count_ = std::max(lost_count_, lost_count);
  }

 private:
  void insert_record(std::size_t offset, const FlowRecord& record);

  std::vector<std::byte> bytes_;
  std::uint64_t acknowledged_position_ = 0;
  std::uint64_t last_position_ = 0;
  std::uint64_t lost_count_ = 0;
  std::uint32_t record_count_ = 0;
};

}  // namespace flowring
