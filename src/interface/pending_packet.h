#pragma once

#include <cstdint>

#include "packet/batch_pool.h"

namespace flowring {

/// The handle of a packet without a verdict. Queues move these 4 bytes, while the request stays in
/// its batch in the RequestPool.
class PendingPacket {
 public:
  static constexpr std::uint32_t kMaxBatchCount = 1U << 24U;

  PendingPacket() = default;
  /// Refers to the first packet of a batch.
  PendingPacket(std::uint32_t batch_index, bool is_ipv6)
      : bits_(batch_index * StoredBatch::kCapacity | (is_ipv6 ? kIpv6Bit : 0)) {}

  /// Returns the handle of a later packet of the same batch.
  PendingPacket operator+(std::uint32_t distance) const {
    PendingPacket packet = *this;
    packet.bits_ += distance;
    return packet;
  }

  std::uint32_t get_batch_index() const { return bits_ / StoredBatch::kCapacity % kMaxBatchCount; }
  std::uint32_t get_offset() const { return bits_ % StoredBatch::kCapacity; }
  bool is_ipv6() const { return (bits_ & kIpv6Bit) != 0; }

  /// A cancelled handle only keeps the position of an attempt whose reply is to be ignored. Its
  /// batch may have been reused.
  bool is_cancelled() const { return (bits_ & kCancelledBit) != 0; }
  void cancel_attempt() { bits_ |= kCancelledBit; }

 private:
  static constexpr std::uint32_t kCancelledBit = 1U << 30U;
  static constexpr std::uint32_t kIpv6Bit = 1U << 31U;

  std::uint32_t bits_;
};

}  // namespace flowring
