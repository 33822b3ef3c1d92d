// Converts descriptors in pairs, one in each 128-bit lane of a vector.

#include <array>
#include <utility>

#include "packet/ip_protocol.h"
#include "packet/key_layout.h"
#include "packet/transport_header.h"

#define FLOWRING_VAES __attribute__((target("vaes")))

namespace flowring::key_layout {
namespace {

__m256i broadcast_block(__m128i block) { return _mm256_broadcastsi128_si256(block); }

__m256i broadcast_words(std::uint64_t low_word, std::uint64_t high_word) {
  const auto low = static_cast<std::int64_t>(low_word);
  const auto high = static_cast<std::int64_t>(high_word);
  return _mm256_setr_epi64x(low, high, low, high);
}

/// Aes128 on the two blocks of a vector, each with instructions of its own.
struct SplitCipher {
  /// The rounds of one pair depend on each other, so only several pairs fill the AES units.
  static constexpr std::size_t kPairCount = 4;

  template <typename... Vectors>
  void encrypt_pairs(Vectors&... vectors) const {
    const auto encrypt_halves = [&](auto... halves) {
      cipher.encrypt_blocks(halves.low..., halves.high...);
      ((vectors = _mm256_setr_m128i(halves.low, halves.high)), ...);
    };
    encrypt_halves(
        Halves{_mm256_castsi256_si128(vectors), _mm256_extracti128_si256(vectors, 1)}...);
  }

  struct Halves {
    __m128i low;
    __m128i high;
  };

  const Aes128& cipher;
};

/// As SplitCipher, with one instruction for both blocks.
struct PairCipher {
  static constexpr std::size_t kPairCount = 8;

  template <typename... Vectors>
  FLOWRING_VAES void encrypt_pairs(Vectors&... vectors) const {
    ((vectors ^= get_round_key(0)), ...);
#pragma GCC unroll 9
    for (int round = 1; round < Aes128::kRoundCount; ++round) {
      (apply_round(vectors, get_round_key(round)), ...);
    }
    ((vectors = _mm256_aesenclast_epi128(vectors, get_round_key(Aes128::kRoundCount))), ...);
  }

  __m256i get_round_key(int round) const { return broadcast_block(cipher.get_round_key(round)); }

  FLOWRING_VAES static void apply_round(__m256i& blocks, __m256i round_key) {
    blocks = _mm256_aesenc_epi128(blocks, round_key);
    asm volatile("" : "+x"(blocks));  // Keeps the compiler from undoing the interleaving.
  }

  const Aes128& cipher;
};

/// Two descriptors and their requests. With a `kDistance` of 0, both lanes have the same one.
template <typename Address, std::size_t kDistance>
struct Pair {
  __m256i load_blocks(std::size_t offset) const {
    const auto get_block = [&](std::size_t index) {
      return reinterpret_cast<const __m128i_u*>(reinterpret_cast<const char*>(input + index) +
                                                offset);
    };
    return _mm256_loadu2_m128i(get_block(kDistance), get_block(0));
  }

  void store_blocks(std::size_t offset, __m256i blocks) const {
    const auto get_block = [&](std::size_t index) {
      return reinterpret_cast<__m128i_u*>(reinterpret_cast<char*>(output + index) + offset);
    };
    _mm256_storeu2_m128i(get_block(kDistance), get_block(0), blocks);
  }

  /// Returns the tail of each key, followed by `sequence` and `reserved`.
  __m256i load_tails() const { return load_blocks(sizeof(*input) - 16); }

  const Descriptor<Address>* input;
  StoredRequest<Address>* output;
};

/// The input of CBC-MAC. IPv4 has only the first block.
struct KeyBlocks {
  __m256i first;
  __m256i second;
  __m256i third;
};

/// Returns the 8 bytes of a ShortRequest after its id, in the low half of each lane.
template <typename Address>
__m256i make_fields(__m256i tails, __m256i is_reversed) {
  using namespace request_format;
  constexpr unsigned kFlagsShift = 32;
  constexpr unsigned kFormatShift = 40;
  const auto set_unless_zero = [](__m256i words, std::uint64_t format_bit) {
    return _mm256_andnot_si256(_mm256_cmpeq_epi32(words, __m256i{}),
                               broadcast_words(format_bit << kFormatShift, 0));
  };
  const __m256i fields = _mm256_shuffle_epi8(tails, broadcast_words(0x07'0B0A0908, 0)) &
                         broadcast_words(0x7F'FFFFFFFF, 0);
  __m256i full_causes = fields;
  if constexpr (kIsIpv6<Address>) {
    full_causes |= _mm256_slli_epi64(_mm256_cmpeq_epi16(tails, _mm256_set1_epi16(kDnsPort)), 32);
  }
  const std::uint64_t reversed_bits =
      std::uint64_t{kReversed} << kFlagsShift | std::uint64_t{kReversed} << kFormatShift;
  return fields | set_unless_zero(full_causes, kFull) |
         set_unless_zero(_mm256_slli_epi64(fields, 32), kHasSequence) |
         (is_reversed & broadcast_words(reversed_bits, 0)) |
         broadcast_words(std::uint64_t{kIsIpv6<Address> ? kIpv6 : 0U} << kFormatShift, 0);
}

/// Fills all of the requests but their ids.
template <std::size_t kDistance>
KeyBlocks order_endpoints(Pair<Ipv4Address, kDistance> pair) {
  const __m256i tuples = pair.load_blocks(0);
  const auto shuffle_tuples = [&](__m128i shuffle) {
    return _mm256_shuffle_epi8(tuples, broadcast_block(shuffle));
  };
  const __m256i is_reversed = _mm256_cmpgt_epi64(shuffle_tuples(get_source_shuffle()),
                                                 shuffle_tuples(get_destination_shuffle()));
  // The id overwrites the first half of this block later.
  pair.store_blocks(
      8, _mm256_bslli_epi128(make_fields<Ipv4Address>(pair.load_tails(), is_reversed), 8));
  return {_mm256_blendv_epi8(tuples, shuffle_tuples(get_swap_shuffle()), is_reversed) &
              broadcast_words(UINT64_MAX, kTailKeyMask),
          __m256i{}, __m256i{}};
}

/// Returns all bits of each lane whose source endpoint is greater than its destination.
__m256i compare_endpoints(__m256i sources, __m256i destinations, __m256i tails) {
  const __m256i sign_bits = _mm256_set1_epi64x(INT64_MIN);
  const __m256i is_greater = _mm256_cmpgt_epi64(sources ^ sign_bits, destinations ^ sign_bits);
  const __m256i is_equal = _mm256_cmpeq_epi64(sources, destinations);
  const __m256i is_port_greater = _mm256_cmpgt_epi64(
      tails & broadcast_words(UINT16_MAX, 0),
      _mm256_shuffle_epi8(tails, broadcast_words(0xFFFFFFFF'FFFF0302, UINT64_MAX)));
  const __m256i low_result = is_greater | (is_equal & is_port_greater);
  const __m256i result = is_greater | (is_equal & _mm256_bslli_epi128(low_result, 8));
  return _mm256_unpackhi_epi64(result, result);
}

template <std::size_t kDistance>
KeyBlocks order_endpoints(Pair<Ipv6Address, kDistance> pair) {
  const __m256i sources = pair.load_blocks(0);
  const __m256i destinations = pair.load_blocks(sizeof(Ipv6Address));
  const __m256i tails = pair.load_tails();
  const __m256i is_reversed = compare_endpoints(sources, destinations, tails);
  const __m256i differences = (sources ^ destinations) & is_reversed;
  const __m256i lows = sources ^ differences;
  const __m256i highs = destinations ^ differences;
  const __m256i tail_shuffle = broadcast_words(0xFF060504'03020100, UINT64_MAX) ^
                               (is_reversed & broadcast_words(0x02020202, 0));
  pair.store_blocks(sizeof(FlowId),
                    _mm256_unpacklo_epi64(make_fields<Ipv6Address>(tails, is_reversed), highs));
  pair.store_blocks(sizeof(StoredRequest<Ipv6Address>) - sizeof(Ipv6Address), lows);
  return {lows, highs & broadcast_words(UINT64_MAX, 0),
          _mm256_blend_epi32(_mm256_shuffle_epi8(tails, tail_shuffle), highs, 0xCC)};
}

/// Sets the sign bit of `protocol` for ICMP. That of `kind` is kAuthenticationHeaderFlag.
template <typename Address>
__m256i mark_rare_packets(__m256i tails) {
  return tails | _mm256_cmpeq_epi8(tails, _mm256_set1_epi8(ip_protocol::kIcmpOf<Address>));
}

/// Returns the union of mark_rare_packets().
template <std::size_t kDistance, std::size_t... kIndexes, typename Cipher, typename Address>
__m256i convert_pairs(std::index_sequence<kIndexes...> /*indexes*/, Cipher cipher,
                      const Descriptor<Address>* input, StoredRequest<Address>* output) {
  const std::array pairs{Pair<Address, kDistance>{input + 2 * kIndexes, output + 2 * kIndexes}...};
  const __m256i marks = (mark_rare_packets<Address>(pairs[kIndexes].load_tails()) | ...);
  std::array keys{order_endpoints(pairs[kIndexes])...};
  cipher.encrypt_pairs(keys[kIndexes].first...);
  if constexpr (kIsIpv6<Address>) {
    cipher.encrypt_pairs((keys[kIndexes].first ^= keys[kIndexes].second)...);
    cipher.encrypt_pairs((keys[kIndexes].first ^= keys[kIndexes].third)...);
  }
  (pairs[kIndexes].store_blocks(0, keys[kIndexes].first), ...);
  return marks;
}

template <typename Cipher, typename Address>
bool convert_descriptors(Cipher cipher, std::span<const Descriptor<Address>> descriptors,
                         StoredRequest<Address>* output) {
  __m256i marks{};
  std::size_t index = 0;
  const auto convert_groups = [&]<std::size_t kSize>(std::integral_constant<std::size_t, kSize>) {
    for (; index + kSize <= descriptors.size(); index += kSize) {
      marks |= convert_pairs<(kSize > 1 ? 1 : 0)>(std::make_index_sequence<(kSize + 1) / 2>(),
                                                  cipher, &descriptors[index], output + index);
    }
  };
  convert_groups(std::integral_constant<std::size_t, 2 * Cipher::kPairCount>());
  convert_groups(std::integral_constant<std::size_t, 4>());
  convert_groups(std::integral_constant<std::size_t, 1>());
  return _mm256_testz_si256(marks, broadcast_words(std::uint64_t{0x8080} << 48U, 0)) == 0;
}

template <typename Address>
[[gnu::flatten]] FLOWRING_VAES bool convert_with_vaes(
    const Aes128& cipher, std::span<const Descriptor<Address>> descriptors,
    StoredRequest<Address>* output) {
  return convert_descriptors(PairCipher{cipher}, descriptors, output);
}

template <typename Address>
[[gnu::flatten, gnu::noinline]] bool convert_without_vaes(
    const Aes128& cipher, std::span<const Descriptor<Address>> descriptors,
    StoredRequest<Address>* output) {
  return convert_descriptors(SplitCipher{cipher}, descriptors, output);
}

}  // namespace

template <typename Address>
bool make_paired_requests(const Aes128& cipher, AesWidth width,
                          std::span<const Descriptor<Address>> descriptors,
                          StoredRequest<Address>* output) {
  return width == AesWidth::k128 ? convert_without_vaes(cipher, descriptors, output)
                                 : convert_with_vaes(cipher, descriptors, output);
}

template bool make_paired_requests(const Aes128&, AesWidth, std::span<const Ipv4Descriptor>,
                                   StoredRequest<Ipv4Address>*);
template bool make_paired_requests(const Aes128&, AesWidth, std::span<const Ipv6Descriptor>,
                                   StoredRequest<Ipv6Address>*);

}  // namespace flowring::key_layout
