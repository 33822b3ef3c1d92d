#pragma once

#include <cstdint>
#include <utility>

namespace flowring {

/// Detects a standing queue between the clients and an interface card, from consecutive duty
/// cycles that read nearly as many packets as one can. Not thread-safe.
class ClientBacklogDetector {
 public:
  void record_packets(std::uint32_t packet_count) { cycle_packet_count_ += packet_count; }

  /// Returns true if there is such a queue.
  bool finish_cycle() {
    const bool is_full = std::exchange(cycle_packet_count_, 0) >= kFullCyclePacketCount;
    full_cycle_count_ = is_full ? full_cycle_count_ + 1 : 0;
    return full_cycle_count_ >= kMinFullCycleCount;
  }

 private:
  static constexpr std::uint32_t kFullCyclePacketCount = 1536;
  /// The burst after a stall of one millisecond takes fewer.
  static constexpr std::uint64_t kMinFullCycleCount = 12;

  std::uint32_t cycle_packet_count_ = 0;
  std::uint64_t full_cycle_count_ = 0;
};

}  // namespace flowring
