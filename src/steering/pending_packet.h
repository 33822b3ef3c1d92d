#pragma once

#include <cstdint>

#include "base/partition.h"
#include "packet/batch_pool.h"

namespace flowring {

/// The handle of a packet without a verdict. Queues move these 8 bytes, while the request stays in
/// its batch in the RequestPool.
class PendingPacket {
 public:
  static constexpr std::uint32_t kMaxBatchCount = 1U << 24U;

  PendingPacket() = default;
  /// Refers to the first packet of a batch. See RequestRun for `number_offset`.
  PendingPacket(std::uint32_t batch_index, bool is_ipv6, std::uint16_t number_offset = 0)
      : bits_(batch_index * StoredBatch::kCapacity | (is_ipv6 ? kIpv6Bit : 0) |
              number_offset * kNumberUnit) {}

  static PendingPacket make_cancelled() {
    PendingPacket packet(0, false);
    packet.cancel_attempt();
    return packet;
  }

  /// Returns the handle of a packet of the same batch, if their numbers are consecutive. Requires a
  /// newly constructed handle.
  PendingPacket select_packet(std::uint32_t offset, FlowHash hash) const {
    PendingPacket packet = *this;
    packet.bits_ += offset * (kNumberUnit + 1) + (std::uint64_t{hash >> 16U} << 32U);
    return packet;
  }
  void skip_numbers(std::uint32_t count) { bits_ += count * kNumberUnit; }

  std::size_t get_batch_index() const { return bits_ / StoredBatch::kCapacity % kMaxBatchCount; }
  std::uint32_t get_offset() const { return bits_ % StoredBatch::kCapacity; }
  std::uint16_t get_number_offset() const { return bits_ / kNumberUnit; }
  /// The bits of the request's hash that select a partition, so that a change of ownership reads no
  /// request.
  FlowHash get_hash() const { return bits_ >> 32U << 16U; }
  bool is_ipv6() const { return (bits_ & kIpv6Bit) != 0; }

  /// A cancelled handle only keeps the position of an attempt whose reply is to be ignored. Its
  /// batch may have been reused.
  bool is_cancelled() const { return (bits_ & kCancelledBit) != 0; }
  void cancel_attempt() { bits_ |= kCancelledBit; }

 private:
  static constexpr std::uint32_t kCancelledBit = 1U << 30U;
  static constexpr std::uint32_t kIpv6Bit = 1U << 31U;
  static constexpr std::uint64_t kNumberUnit = std::uint64_t{1} << 48U;

  std::uint64_t bits_;
};

}  // namespace flowring
