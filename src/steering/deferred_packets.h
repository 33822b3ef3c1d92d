#pragma once

#include <functional>

#include "base/fifo.h"
#include "steering/pending_packet.h"

namespace flowring {

/// The packets of one link whose reply is deferred, in the order of their attempt numbers. An
/// answered entry stays, cancelled, until remove_answered_entries(). Not thread-safe.
class DeferredPackets {
 public:
  std::size_t get_count() const { return count_; }

  /// `attempt_number` must follow all earlier ones, modulo 2^32.
  void insert_packet(std::uint32_t attempt_number, PendingPacket packet) {
    Entry* entry = entries_.extend_back(1);
    entry->packet = packet;
    entry->attempt_number = attempt_number;
    ++count_;
  }

  /// Returns a cancelled handle if there is no such packet.
  PendingPacket take_packet(std::uint32_t attempt_number) {
    if (count_ == 0) [[unlikely]] {
      return PendingPacket::make_cancelled();
    }
    Entry& entry = find_entry(attempt_number);
    const PendingPacket packet = entry.packet;
    if (entry.attempt_number != attempt_number || packet.is_cancelled()) [[unlikely]] {
      return PendingPacket::make_cancelled();
    }
    entry.packet.cancel_attempt();
    --count_;
    return packet;
  }

  /// Bounds the memory. Call it after each message of replies.
  void remove_answered_entries();

  /// Removes the packets for which `filter` returns true.
  void take_packets(const std::function<bool(PendingPacket)>& filter);

 private:
  struct Entry {
    PendingPacket packet;
    std::uint32_t attempt_number;
  };

  /// Returns the entry of `attempt_number`, or any other if it has none.
  Entry& find_entry(std::uint32_t attempt_number) {
    const std::span<Entry> entries = entries_.get_values();
    const std::uint32_t last_number = entries.back().attempt_number;
    // The entry is at most this far from the last, and exactly so if every attempt is deferred.
    const std::uint32_t distance = last_number - attempt_number;
    Entry* entry = entries.data();
    if (last_number - entry->attempt_number < entries.size()) {
      return distance < entries.size() ? entries.last(distance + 1).front() : *entry;
    }
    // A binary search without branches, which would be mispredicted. So would a varying length.
    for (std::size_t length = entries.size(); length > 1; length -= length / 2) {
      entry += last_number - entry[length / 2].attempt_number >= distance ? length / 2 : 0;
    }
    return *entry;
  }

  Fifo<Entry> entries_;
  std::size_t count_ = 0;
};

}  // namespace flowring
