#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "interface/pending_packet.h"
#include "packet/flow_key.h"

namespace flowring {

/// Stores the request of each pending packet in a slot of its own, so a slow packet retains no
/// memory of others. Slots are allocated on demand and reused last in, first out.
class RequestPool {
 public:
  union Slot {
    Ipv4Request ipv4;
    Ipv6Request ipv6;
  };

  explicit RequestPool(std::size_t capacity)
      : capacity_(std::min<std::size_t>(capacity, PendingPacket::kMaxSlotCount)) {}

  std::size_t get_used_count() const { return used_count_; }
  std::size_t get_free_count() const { return capacity_ - used_count_; }

  /// Returns the slot indexes, which any non-const method invalidates.
  /// Requires get_free_count() >= `requests.size()`.
  template <typename Address>
  std::span<const std::uint32_t> store_requests(std::span<const Request<Address>> requests) {
    while (used_count_ + requests.size() > free_indexes_.size()) [[unlikely]] {
        add_chunk();
      }
    const auto slot_indexes = std::span(free_indexes_).subspan(used_count_, requests.size());
    used_count_ += requests.size();
    for (std::size_t index = 0; index < requests.size(); ++index) {
      std::memcpy(&get_slot(slot_indexes[index]), &requests[index], sizeof requests[index]);
    }
    return slot_indexes;
  }

  void release_request(PendingPacket packet) {
    free_indexes_[--used_count_] = packet.get_slot_index();
  }

  const Slot& get_request(PendingPacket packet) const { return get_slot(packet.get_slot_index()); }

  FlowHash get_hash(PendingPacket packet) const {
    const Slot& slot = get_request(packet);
    return packet.is_ipv6() ? slot.ipv6.hash : slot.ipv4.hash;
  }
  bool is_resent(PendingPacket packet) const { return (get_flags(packet) & kResentFlag) != 0; }
  void mark_resent(PendingPacket packet) { get_flags(packet) |= kResentFlag; }

 private:
  static constexpr std::uint32_t kChunkSlotCount = 256;
  static constexpr std::uint8_t kResentFlag = FlowKey<Ipv4Address>::kResentFlag;
  struct alignas(64) Chunk {
    std::array<Slot, kChunkSlotCount> slots;
  };

  Slot& get_slot(std::uint32_t slot_index) const {
    return chunks_[slot_index / kChunkSlotCount]->slots[slot_index % kChunkSlotCount];
  }

  std::uint8_t& get_flags(PendingPacket packet) const {
    Slot& slot = get_slot(packet.get_slot_index());
    return packet.is_ipv6() ? slot.ipv6.key.flags : slot.ipv4.key.flags;
  }

  [[gnu::noinline]] void add_chunk() {
    chunks_.push_back(std::make_unique<Chunk>());
    for (std::uint32_t index = 0; index < kChunkSlotCount; ++index) {
      free_indexes_.push_back(static_cast<std::uint32_t>(free_indexes_.size()));
    }
  }

  std::size_t capacity_;
  std::size_t used_count_ = 0;
  /// A stack whose top is at `used_count_`.
  std::vector<std::uint32_t> free_indexes_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
};

}  // namespace flowring
