#include "service/admission/random_source_reader.h"

#include "conntrack/record_summary.h"

namespace flowring {
namespace {

/// Limit one call, on a card whose tables are nearly empty or that owns few of the partitions.
constexpr int kMaxSlotCount = 8;
constexpr int kMaxPartitionCount = 1024;

template <typename Address>
std::optional<SketchKey> read_source(const Entry<Address>& entry) {
  if (!is_connection(entry.value.state)) {
    return std::nullopt;
  }
  return make_sketch_key(entry.key, entry.value.is_origin_reversed(), true);
}

}  // namespace

std::optional<SketchKey> RandomSourceReader::operator()() {
  std::optional<SketchKey> source;
  for (int slot_count = 0, partition_count = 0;
       !source && slot_count < kMaxSlotCount && partition_count < kMaxPartitionCount;
       ++partition_count) {
    partition_id_ = (partition_id_ + 1) % store_.get_partition_count();
    const Partition* partition = store_.find_partition(partition_id_);
    if (partition == nullptr) {
      continue;
    }
    ++slot_count;
    const std::span ipv4_slots = partition->copy.tables.ipv4.get_slots();
    const std::span ipv6_slots = partition->copy.tables.ipv6.get_slots();
    if (partition->copy.counts.live_count != 0) {
      const std::size_t index = random_() % (ipv4_slots.size() + ipv6_slots.size());
      source = index < ipv4_slots.size() ? read_source(ipv4_slots[index])
                                         : read_source(ipv6_slots[index - ipv4_slots.size()]);
    }
  }
  return source;
}

}  // namespace flowring
