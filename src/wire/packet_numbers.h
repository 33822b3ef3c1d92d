#pragma once

#include <immintrin.h>

#include <bit>
#include <cstdint>

namespace flowring {

/// The numbers of a batch's packets, which identify them in all attempts (rule 18). Those of one
/// ingress increase in submission order, from a pseudorandom start that identifies the ingress.
struct PacketNumbers {
  std::uint64_t get_number(std::uint32_t offset) const {
    return first + std::countr_zero(_pdep_u64(std::uint64_t{1} << offset, mask));
  }
  /// Drops the packets whose offset is not in `packet_mask`, and closes the gaps.
  void keep_packets(std::uint64_t packet_mask) { mask = _pdep_u64(packet_mask, mask); }

  /// Bit i: the batch has the packet with the number `first` + i.
  std::uint64_t mask = UINT64_MAX;
  std::uint64_t first = 0;
};

}  // namespace flowring
