#pragma once

#include <immintrin.h>

#include <bit>
#include <cstdint>
#include <cstring>
#include <vector>

#include "conntrack/address_set.h"
#include "table/record_table.h"

namespace flowring {

/// A Bloom filter of prefixes, which finds the entries of a table that may have
/// one of them at either end. It uses at most 64 bits of an address, so that it needs only the
/// remainder of an IPv6 entry, and no decryption.
class AddressPrefilter {
 public:
  /// Empties the filter, and sizes it for `prefix_count`.
  void reset_filter(std::size_t prefix_count) {
    words_.assign(std::bit_ceil(std::clamp(prefix_count, kMinWordCount, kMaxWordCount)), 0);
    index_shift_ = 32 - std::countr_zero(words_.size());
    masks_.clear();
  }

  void add_prefix(const AddressPrefix& prefix) {
    // Each mask costs a lookup for each address, so lengths are rounded down to a multiple of 4.
    const unsigned length = std::min(prefix.length & ~3U, 64U);
    const std::uint64_t mask = length == 0 ? 0 : __builtin_bswap64(UINT64_MAX << (64 - length));
    if (std::ranges::find(masks_, mask) == masks_.end()) {
      masks_.push_back(mask);
    }
    const std::uint32_t hash = compute_hash(load_word<8>(prefix.address.data()) & mask);
    words_[hash >> index_shift_] |= kPatterns[hash % kPatterns.size()];
  }

  bool is_empty() const { return masks_.empty(); }
  bool may_contain_either_address(const RecordSummary& record) const {
    return test_addresses(1, [&](std::size_t /*index*/) {
             return std::pair(load_word<8>(&record.source_address),
                              load_word<8>(&record.destination_address));
           }) != 0;
  }

  /// Calls `visit(const Slot&)` for the entries whose FlowId::get_position() is from `first` to
  /// `last` and that pass the filter. Returns the number of slots that it has read.
  template <typename Address, typename Visitor>
  std::uint32_t visit_candidates(const RecordTable& table, std::uint32_t first, std::uint32_t last,
                                 const Visitor& visit) const {
    const Slot* const begin = table.get_view().get_home_slot(first);
    const Slot* end = table.get_view().get_home_slot(last);
    prefetch_line(end);
    prefetch_bytes(kIsIpv6<Address> ? reinterpret_cast<const std::byte*>(
                                          table.get_view().get_remainder(*begin)) -
                                          kPrefetchDistance
                                    : reinterpret_cast<const std::byte*>(begin),
                   kPrefetchDistance);
    while (!end->is_empty()) {
      ++end;
    }
    for (const Slot* chunk = begin; chunk < end; chunk += kChunkSize) {
      const std::span slots(chunk, std::min<std::size_t>(kChunkSize, end - chunk));
      for (std::uint64_t bits = test_slots<Address>(table, slots); bits != 0; bits &= bits - 1) {
        const Slot& slot = chunk[std::countr_zero(bits)];
        if (!slot.is_empty() && slot.id.get_position() - first <= last - first) {
          visit(slot);
        }
      }
    }
    return end - begin;
  }

 private:
  static constexpr std::size_t kMinWordCount = 1024;
  /// A larger filter would not stay in the L2 cache.
  static constexpr std::size_t kMaxWordCount = std::size_t{1} << 17U;
  static constexpr std::size_t kChunkSize = 64;
  static constexpr std::ptrdiff_t kPrefetchDistance = 2048;
  /// The bits that a prefix sets in its word: one in each byte.
  static constexpr auto kPatterns = [] {
    std::array<std::uint32_t, 1024> patterns{};
    for (std::uint32_t index = 0; index < patterns.size(); ++index) {
      patterns[index] = 1U << index % 8 | 0x100U << index / 8 % 8 | 0x10000U << index / 64 % 8 |
                        0x1000000U << (index + index / 8 + index / 64 + index / 512) % 8;
    }
    return patterns;
  }();

  template <std::size_t kSize>
  static std::uint64_t load_word(const void* bytes) {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes, kSize);
    return word;
  }
  static std::uint32_t compute_hash(std::uint64_t word) { return _mm_crc32_u64(0, word); }

  /// Returns one bit for each of `slots`. It also tests the empty ones, because a branch on that
  /// is unpredictable.
  template <typename Address>
  std::uint64_t test_slots(const RecordTable& table, std::span<const Slot> slots) const {
    if constexpr (kIsIpv6<Address>) {
      const KeyRemainder* const remainders = table.get_view().get_remainder(slots[0]);
      return test_addresses(slots.size(), [&](std::size_t index) {
        const KeyRemainder* remainder = remainders - index;
        prefetch_line_once<-kPrefetchDistance>(remainder);
        return std::pair(load_word<8>(&remainder->low_address),
                         load_word<8>(&remainder->high_address_prefix));
      });
    } else {
      // In a loop of their own, the decryptions overlap.
      std::array<FlowKey<Address>, kChunkSize> keys;
      for (std::size_t index = 0; index < slots.size(); ++index) {
        prefetch_line_once<kPrefetchDistance>(&slots[index]);
        const FlowKey<Address> key = table.read_key<Address>(slots[index]);
        std::memcpy(&keys[index], &key, 2 * sizeof(Address));
      }
      return test_addresses(slots.size(), [&](std::size_t index) {
        return std::pair(load_word<4>(&keys[index].low_address),
                         load_word<4>(&keys[index].high_address));
      });
    }
  }

  template <typename Loader>
  std::uint64_t test_addresses(std::size_t slot_count, const Loader& load_addresses) const {
    const std::uint32_t* const words = words_.data();
    const int index_shift = index_shift_;
    std::uint64_t bits = 0;
    for (const std::uint64_t mask : masks_) {
      const auto test_address = [&](std::uint64_t address) {
        const std::uint32_t hash = compute_hash(address & mask);
        return (kPatterns[hash % kPatterns.size()] & ~words[hash >> index_shift]) == 0;
      };
#pragma GCC unroll 4
      for (std::size_t index = 0; index < slot_count; ++index) {
        const auto [low, high] = load_addresses(index);
        if (test_address(low) || test_address(high)) [[unlikely]] {
          bits |= std::uint64_t{1} << index;
        }
      }
    }
    return bits;
  }

  std::vector<std::uint32_t> words_;
  int index_shift_ = 0;
  /// One for each prefix length, in network byte order.
  std::vector<std::uint64_t> masks_;
};

}  // namespace flowring
