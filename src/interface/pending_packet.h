#pragma once

#include <cstdint>

#include "base/clock.h"

namespace flowring {

/// The handle of a packet without a verdict. Queues move these 16 bytes, while the request stays in
/// its RequestPool slot, which a verdict never needs to read.
class PendingPacket {
 public:
  static constexpr std::uint32_t kMaxSessionCount = 1U << 13U;
  static constexpr std::uint32_t kMaxSlotCount = 1U << 24U;

  struct Fields {
    std::uint32_t request_id;
    std::uint32_t session_index;
    std::uint32_t slot_index;
    bool is_ipv6;
    bool is_counted;
  };

  PendingPacket() = default;
  PendingPacket(TimePoint arrival_time, const Fields& fields)
      : arrival_time_(arrival_time.time_since_epoch()),
        bits_((fields.request_id & kRequestIdMask) |
              std::uint64_t{fields.session_index} << kSessionShift |
              std::uint64_t{fields.slot_index} << kSlotShift | (fields.is_ipv6 ? kIpv6Bit : 0) |
              static_cast<std::uint64_t>(fields.is_counted) * kCountedBit) {}

  /// Unique within a card, so it also gives the arrival order.
  TimePoint get_arrival_time() const { return TimePoint(arrival_time_); }
  std::uint32_t get_request_id() const { return bits_ & kRequestIdMask; }
  std::uint32_t get_session_index() const {
    return (bits_ >> kSessionShift) & (kMaxSessionCount - 1);
  }
  std::uint32_t get_slot_index() const { return bits_ >> kSlotShift; }
  bool is_ipv6() const { return (bits_ & kIpv6Bit) != 0; }
  /// See is_counted_packet().
  bool is_counted() const { return (bits_ & kCountedBit) != 0; }

  /// A cancelled handle only keeps the position of an attempt whose reply is to be ignored.
  bool is_cancelled() const { return (bits_ & kCancelledBit) != 0; }
  void cancel_attempt() { bits_ |= kCancelledBit; }

  bool operator<(const PendingPacket& other) const { return arrival_time_ < other.arrival_time_; }

 private:
  static constexpr std::uint64_t kRequestIdMask = (1U << 24U) - 1;
  static constexpr unsigned kSessionShift = 24;
  static constexpr std::uint64_t kIpv6Bit = std::uint64_t{1} << 37U;
  static constexpr std::uint64_t kCountedBit = std::uint64_t{1} << 38U;
  static constexpr std::uint64_t kCancelledBit = std::uint64_t{1} << 39U;
  static constexpr unsigned kSlotShift = 40;

  Duration arrival_time_;
  std::uint64_t bits_;
};

}  // namespace flowring
