#pragma once

#include <nmmintrin.h>

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/prefetch.h"
#include "packet/transport_header.h"

namespace flowring {

/// Recognizes the RST of a host that aborts a connection with data in flight. Its sequence number
/// is the end of all that this host has sent, which no record holds: a descriptor has one number.
///
/// Direct-mapped by connection and direction. After an eviction the RST stays unverified, and ends
/// nothing. Not thread-safe. See journal/decisions/reset-validation.md.
class SegmentEndCache {
 public:
  /// Call with each TCP segment and its `descriptor`, in order. May change the kind of an RST
  /// to kTcpRstAtSegmentEnd.
  template <typename Address>
  void apply_segment(PacketView segment, Descriptor<Address>& descriptor) {
    const std::uint32_t hash = compute_hash(descriptor);
    const PacketKind kind = descriptor.kind;
    if (kind <= PacketKind::kTcpFin) [[likely]] {
      const auto length = static_cast<std::uint32_t>(segment.get_length()) -
                          4U * (segment.read_uint8(12) >> 4U) + (kind != PacketKind::kData ? 1 : 0);
      const std::uint32_t end = segment.read_uint32(4) + length;
      const bool is_handshake = kind == PacketKind::kTcpSyn || kind == PacketKind::kTcpSynAck;
      prefetch_line(&entries_[hash % kEntryCount]);
      Update& update = updates_[update_count_++ % updates_.size()];
      apply_update(update);
      update = {hash, end, is_handshake};
    } else if (kind <= PacketKind::kTcpRstAck && has_end(hash, descriptor.sequence)) {
      descriptor.kind = PacketKind::kTcpRstAtSegmentEnd;
    }
  }

 private:
  struct Entry {
    std::uint32_t hash = 0;
    /// The highest end of a segment since the last SYN or SYN-ACK.
    std::uint32_t end = 0;
  };

  struct Update {
    std::uint32_t hash = 0;
    std::uint32_t end = 0;
    bool is_handshake = false;
  };

  static constexpr std::size_t kEntryCount = std::size_t{1} << 17U;
  static constexpr std::uint32_t kMaxWindow = 1U << 30U;

  static Entry merge_update(Entry entry, Update update) {
    const bool is_retransmission =
        entry.hash == update.hash && entry.end - update.end < kMaxWindow && !update.is_handshake;
    return {update.hash, is_retransmission ? entry.end : update.end};
  }

  void apply_update(Update update) {
    Entry& entry = entries_[update.hash % kEntryCount];
    entry = merge_update(entry, update);
  }

  [[gnu::noinline]] bool has_end(std::uint32_t hash, std::uint32_t end) const {
    Entry entry = entries_[hash % kEntryCount];
    for (std::size_t offset = 0; offset < updates_.size(); ++offset) {
      const Update& update = updates_[(update_count_ + offset) % updates_.size()];
      entry = (update.hash ^ hash) % kEntryCount == 0 ? merge_update(entry, update) : entry;
    }
    return entry.hash == hash && entry.end == end;
  }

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
  /// The latest updates, which wait for the prefetch of their entries. The initial ones are no-ops.
  std::array<Update, 16> updates_;
  std::size_t update_count_ = 0;
};

}  // namespace flowring
