#pragma once

#include <functional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "interface/pending_packet.h"

namespace flowring {

/// The packets of one link whose reply is deferred, by attempt number.
///
/// Attempts are numbered consecutively and most replies follow within microseconds, so the packets
/// are in a direct-mapped array. One that is still there when its entry is needed moves to a map.
class DeferredPackets {
 public:
  std::size_t get_count() const { return count_; }

  void insert_packet(std::uint32_t attempt_number, PendingPacket packet) {
    if (++count_ * kEntriesPerPacket > entries_.size() && entries_.size() < kMaxEntryCount)
        [[unlikely]] {
      resize_array();
    }
    store_entry(attempt_number, packet);
  }

  /// Returns nullptr if there is no such packet. The next call invalidates the result. GCC would
  /// assemble a std::optional in memory, and stall on loading it.
  const PendingPacket* take_packet(std::uint32_t attempt_number) {
    Entry& entry = entries_[attempt_number & index_mask_];
    if (!entry.is_used || entry.attempt_number != attempt_number) [[unlikely]] {
      return take_evicted_packet(attempt_number);
    }
    entry.is_used = false;
    --count_;
    return &entry.packet;
  }

  /// Removes the packets for which `filter` returns true, and shrinks the array after a burst.
  void take_packets(const std::function<bool(PendingPacket)>& filter);

 private:
  static constexpr std::size_t kEntriesPerPacket = 4;
  static constexpr std::size_t kMinEntryCount = 64;
  static constexpr std::size_t kMaxEntryCount = 8192;

  struct Entry {
    PendingPacket packet;
    std::uint32_t attempt_number;
    bool is_used;
  };

  void store_entry(std::uint32_t attempt_number, PendingPacket packet) {
    Entry& entry = entries_[attempt_number & index_mask_];
    if (entry.is_used) [[unlikely]] {
      evict_entry(entry);
    }
    entry.packet = packet;
    entry.attempt_number = attempt_number;
    entry.is_used = true;
  }
  void evict_entry(const Entry& entry);
  const PendingPacket* take_evicted_packet(std::uint32_t attempt_number);
  void resize_array();

  std::size_t count_ = 0;
  std::size_t index_mask_ = 0;
  std::vector<Entry> entries_{1};
  boost::unordered_flat_map<std::uint32_t, PendingPacket> evicted_packets_;
  /// The result of take_evicted_packet().
  PendingPacket taken_packet_{};
};

}  // namespace flowring
