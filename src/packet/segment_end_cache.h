#pragma once

#include <nmmintrin.h>

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "packet/transport_header.h"

namespace flowring {

/// Recognizes the RST of a host that aborts a connection with data in flight. Its sequence number
/// is the end of all that this host has sent, which no record holds: a descriptor has one number.
///
/// Direct-mapped by connection and direction. After an eviction the RST stays unverified, and ends
/// nothing. Not thread-safe. See journal/reset-validation.md.
class SegmentEndCache {
 public:
  /// Call with each TCP segment and its `descriptor`, in order. May change the kind of an RST
  /// to kTcpRstAtSegmentEnd.
  template <typename Address>
  void apply_segment(PacketView segment, Descriptor<Address>& descriptor) {
    const std::uint32_t hash = compute_hash(descriptor);
    Entry& entry = entries_[hash % kEntryCount];
    const PacketKind kind = descriptor.kind;
    if (kind <= PacketKind::kTcpFin) [[likely]] {
      const auto length = static_cast<std::uint32_t>(segment.get_length()) -
                          4U * (segment.read_uint8(12) >> 4U) + (kind != PacketKind::kData ? 1 : 0);
      const std::uint32_t end = segment.read_uint32(4) + length;
      const bool is_handshake = kind == PacketKind::kTcpSyn || kind == PacketKind::kTcpSynAck;
      const bool is_retransmission =
          entry.hash == hash && entry.end - end < kMaxWindow && !is_handshake;
      entry = {hash, is_retransmission ? entry.end : end};
    } else if (kind <= PacketKind::kTcpRstAck && entry.hash == hash &&
               entry.end == descriptor.sequence) {
      descriptor.kind = PacketKind::kTcpRstAtSegmentEnd;
    }
  }

 private:
  struct Entry {
    std::uint32_t hash = 0;
    /// The highest end of a segment since the last SYN or SYN-ACK.
    std::uint32_t end = 0;
  };

  static constexpr std::size_t kEntryCount = std::size_t{1} << 17U;
  static constexpr std::uint32_t kMaxWindow = 1U << 30U;

  template <typename Address>
  static std::uint32_t compute_hash(const Descriptor<Address>& descriptor) {
    using Words = std::array<std::uint32_t, sizeof(Address) / 4>;
    std::uint32_t hash =
        _mm_crc32_u32(_mm_crc32_u16(0, descriptor.zone),
                      descriptor.source_port * 65536U + descriptor.destination_port);
    for (const Address* address : {&descriptor.source_address, &descriptor.destination_address}) {
      for (const std::uint32_t word : std::bit_cast<Words>(*address)) {
        hash = _mm_crc32_u32(hash, word);
      }
    }
    return hash;
  }

  std::vector<Entry> entries_ = std::vector<Entry>(kEntryCount);
};

}  // namespace flowring
