#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "conntrack/result_log.h"
#include "service/replication/peer_messages.h"

namespace flowring {

/// This card's latest writes that opened a connection. Not thread-safe.
class OpeningLog {
 public:
  static constexpr std::size_t kCapacity = 1U << 16U;

  /// `write_number` never decreases. Discards the oldest write beyond kCapacity.
  void add_write(const FlowId& id, WriteNumber write_number) {
    if (entries_.size() < kCapacity) [[unlikely]] {
      entries_.emplace_back();
    }
    Entry& entry = entries_[write_count_ % kCapacity];
    discarded_write_number_ = entry.write_number;
    std::uint64_t& last_position = last_positions_[id.get_hash() % last_positions_.size()];
    const std::uint64_t distance = ++write_count_ - last_position;
    last_position = write_count_;
    entry = {write_number, get_flow_tag(id),
             static_cast<std::uint32_t>(std::min<std::uint64_t>(distance, kCapacity))};
  }

  /// Returns true if a write from `first_number` on has opened a connection of `id`, or if the log
  /// has discarded such a write of any flow.
  bool may_have_write(const FlowId& id, WriteNumber first_number) const {
    std::uint64_t position = last_positions_[id.get_hash() % last_positions_.size()];
    while (position != 0 && write_count_ - position < kCapacity) {
      const Entry& entry = entries_[(position - 1) % kCapacity];
      if (entry.write_number < first_number || entry.flow_tag == get_flow_tag(id)) {
        return entry.write_number >= first_number;
      }
      position -= entry.previous_distance;
    }
    return position != 0 && discarded_write_number_ >= first_number;
  }

 private:
  struct Entry {
    WriteNumber write_number = 0;
    std::uint32_t flow_tag = 0;
    /// To the previous position of the same class. Saturates at kCapacity.
    std::uint32_t previous_distance = 0;
  };

  std::vector<Entry> entries_;
  /// The first write has position 1.
  std::uint64_t write_count_ = 0;
  WriteNumber discarded_write_number_ = 0;
  /// By class, which is the low bits of the hash. 0 for none.
  std::array<std::uint64_t, 16384> last_positions_{};
};

}  // namespace flowring
