#include "service/flow_log/partition_log.h"

#include <cstring>

#include <boost/unordered/unordered_flat_set.hpp>

namespace flowring {

ByteSpan PartitionLog::append_record(const FlowRecord& record, RingVersion term) {
  const std::size_t offset = bytes_.size();
  insert_record(offset, record);
  last_position_ = std::max(last_position_, std::uint64_t{term} << 32U) + 1;
  std::memcpy(&bytes_[offset + offsetof(FlowRecord, position)], &last_position_,
              sizeof last_position_);
  return get_records().subspan(offset);
}

void PartitionLog::merge_records(ByteSpan records, RingVersion term) {
  boost::unordered_flat_set<std::uint64_t> missing_serial_numbers;
  visit_flow_records(records, [&](const FlowRecord& record) {
    missing_serial_numbers.insert(record.serial_number);
  });
  visit_flow_records(get_records(), [&](const FlowRecord& record) {
    if (record.position >> 32U >= term) {
      missing_serial_numbers.erase(record.serial_number);
    }
  });
  visit_flow_records(records, [&](const FlowRecord& record) {
    if (missing_serial_numbers.erase(record.serial_number) != 0) {
      append_record(record, term);
    }
  });
}

void PartitionLog::insert_records(ByteSpan records) {
  std::size_t offset = 0;
  visit_flow_records(records, [&](const FlowRecord& record) {
    if (record.position > last_position_) [[likely]] {
      last_position_ = record.position;
      insert_record(bytes_.size(), record);
    } else if (record.position > acknowledged_position_) {
      offset +=
          select_first_records(get_records().subspan(offset), SIZE_MAX, record.position - 1).size();
      if (offset == bytes_.size() ||
          get_flow_record(get_records().subspan(offset)).position != record.position) {
        insert_record(offset, record);
      }
    }
  });
}

void PartitionLog::acknowledge_records(std::uint64_t position) {
  if (position <= acknowledged_position_) {
    return;
  }
  acknowledged_position_ = position;
  last_position_ = std::max(last_position_, position);
  const ByteSpan removed = select_first_records(get_records(), SIZE_MAX, position);
  visit_flow_records(removed, [&](const FlowRecord& /*record*/) { --record_count_; });
  // Also returns the memory.
  bytes_ = std::vector(bytes_.begin() + std::ssize(removed), bytes_.end());
}

void PartitionLog::insert_record(std::size_t offset, const FlowRecord& record) {
  // Doubling would let the buffers take twice their limit.
  if (const std::size_t size = bytes_.size() + record.size; size > bytes_.capacity()) {
    bytes_.reserve(size + bytes_.size() / 4);
  }
  bytes_.insert(bytes_.begin() + static_cast<std::ptrdiff_t>(offset), record.get_bytes().begin(),
                record.get_bytes().end());
  ++record_count_;
}

}  // namespace flowring
