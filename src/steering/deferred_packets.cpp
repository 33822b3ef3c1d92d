#include "steering/deferred_packets.h"

#include <algorithm>

namespace flowring {

void DeferredPackets::remove_answered_entries() {
  const std::span<Entry> entries = entries_.get_values();
  const auto is_answered = [](const Entry& entry) { return entry.packet.is_cancelled(); };
  if (count_ == 0) {
    entries_.pop_front(entries.size());
  } else if (is_answered(entries.front())) {
    entries_.pop_front(std::find_if_not(entries.begin(), entries.end(), is_answered) -
                       entries.begin());
  } else if (entries.size() > 8 * count_ + 256) {
    // The first packet is slow, such as a fragment that waits for its datagram.
    take_packets([](PendingPacket /*packet*/) { return false; });
  }
}

void DeferredPackets::take_packets(const std::function<bool(PendingPacket)>& filter) {
  entries_.erase_if(
      [&](const Entry& entry) { return entry.packet.is_cancelled() || filter(entry.packet); });
  count_ = entries_.get_size();
}

}  // namespace flowring
