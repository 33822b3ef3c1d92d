#include "service/admission/random_source_reader.h"

#include "conntrack/record_summary.h"
#include "conntrack/tracker.h"

namespace flowring {
namespace {

/// Limit one call, on a card whose tables are nearly empty or that owns few of the partitions.
constexpr int kMaxSlotCount = 8;
constexpr int kMaxPartitionCount = 1024;

SampledState classify_record(const RecordValue& value) {
  if (is_unconfirmed(value.state)) {
    return SampledState::kUnconfirmed;
  }
  // A handshake ends with an acknowledgement from each side. A listing has no numbers.
  const bool has_finished_handshake =
      value.is_reply_seen() &&
      (value.is_listed() || (value.max_ack[0] != 0 && value.max_ack[1] != 0));
  return value.state == RecordState::kClosed && !has_finished_handshake
             ? SampledState::kResetInHandshake
             : SampledState::kConfirmed;
}

std::optional<SampledRecord> read_record(const RecordTable& table, std::size_t slot_index) {
  const Slot& slot = table.get_slots()[slot_index];
  if (!is_connection(slot.value.state)) {
    return std::nullopt;
  }
  return table.read_entry(slot, [](const auto& entry) {
    const RecordValue& value = entry.value;
    return make_sampled_record(entry.key, value.is_origin_reversed(), classify_record(value));
  });
}

}  // namespace

std::optional<SampledRecord> RandomSourceReader::operator()() {
  std::optional<SampledRecord> record;
  for (int slot_count = 0, partition_count = 0;
       !record && slot_count < kMaxSlotCount && partition_count < kMaxPartitionCount;
       ++partition_count) {
    partition_id_ = (partition_id_ + 1) % store_.get_partition_count();
    const Partition* partition = store_.find_partition(partition_id_);
    if (partition == nullptr) {
      continue;
    }
    ++slot_count;
    const auto& [ipv4, ipv6] = partition->get_copy().tables;
    const std::size_t ipv4_slot_count = ipv4.get_slots().size();
    if (partition->get_record_counts().live_count != 0) {
      const std::size_t index = random_() % (ipv4_slot_count + ipv6.get_slots().size());
      record = index < ipv4_slot_count ? read_record(ipv4, index)
                                       : read_record(ipv6, index - ipv4_slot_count);
    }
  }
  return record;
}

}  // namespace flowring
