#include "interface/deferred_packets.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"

namespace flowring {

void DeferredPackets::evict_entry(const Entry& entry) {
  FLOWRING_CHECK(evicted_packets_.try_emplace(entry.attempt_number, entry.packet).second);
}

const PendingPacket* DeferredPackets::take_evicted_packet(std::uint32_t attempt_number) {
  const auto found = evicted_packets_.find(attempt_number);
  if (found == evicted_packets_.end()) {
    return nullptr;
  }
  taken_packet_ = found->second;
  evicted_packets_.erase(found);
  --count_;
  return &taken_packet_;
}

void DeferredPackets::resize_array() {
  const std::size_t entry_count =
      std::clamp(std::bit_ceil(count_ * kEntriesPerPacket), kMinEntryCount, kMaxEntryCount);
  if (entry_count == entries_.size()) {
    return;
  }
  index_mask_ = entry_count - 1;
  for (const Entry& entry : std::exchange(entries_, std::vector<Entry>(entry_count))) {
    if (entry.is_used) {
      store_entry(entry.attempt_number, entry.packet);
    }
  }
}

void DeferredPackets::take_packets(const std::function<bool(PendingPacket)>& filter) {
  for (Entry& entry : entries_) {
    if (entry.is_used && filter(entry.packet)) {
      entry.is_used = false;
      --count_;
    }
  }
  count_ -= boost::unordered::erase_if(evicted_packets_,
                                       [&](const auto& entry) { return filter(entry.second); });
  resize_array();
}

}  // namespace flowring
