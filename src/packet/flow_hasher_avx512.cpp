#include "base/prefetch.h"
#include "packet/ip_protocol.h"
#include "packet/key_layout.h"

// GCC 12 warns about the deliberately undefined operands inside its own AVX-512 intrinsics.
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif

#define FLOWRING_AVX512_AES __attribute__((target("avx512f,avx512bw,avx512dq,avx512vl,vaes")))

namespace flowring::key_layout {
namespace {

/// The descriptors that one 512-bit vector processes, one in each 128-bit lane.
constexpr std::size_t kLaneCount = 4;
/// Descriptors usually come from another core, and the next batch follows them in memory.
constexpr std::size_t kPrefetchDistance = 64 * sizeof(Ipv6Descriptor);

FLOWRING_AVX512_AES inline __m512i broadcast_block(__m128i block) {
  return _mm512_broadcast_i32x4(block);
}

FLOWRING_AVX512_AES inline __m512i broadcast_words(std::uint64_t low_word,
                                                   std::uint64_t high_word) {
  return broadcast_block(make_block(low_word, high_word));
}

/// Aes128 on four blocks at once. The round keys stay in registers for a whole batch.
class WideAes128 {
 public:
  FLOWRING_AVX512_AES explicit WideAes128(const Aes128& cipher) {
#pragma GCC unroll 11
    for (int round = 0; round <= Aes128::kRoundCount; ++round) {
      round_keys_[round] = broadcast_block(cipher.get_round_key(round));
    }
  }

  /// Encrypts in place, interleaving the rounds of all `vectors`.
  template <typename... Vectors>
  FLOWRING_AVX512_AES void encrypt_blocks(Vectors&... vectors) const {
    ((vectors ^= round_keys_[0]), ...);
#pragma GCC unroll 9
    for (int round = 1; round < Aes128::kRoundCount; ++round) {
      (apply_round(vectors, round), ...);
    }
    ((vectors = _mm512_aesenclast_epi128(vectors, round_keys_[Aes128::kRoundCount])), ...);
  }

 private:
  FLOWRING_AVX512_AES void apply_round(__m512i& blocks, int round) const {
    blocks = _mm512_aesenc_epi128(blocks, round_keys_[round]);
    asm volatile("" : "+v"(blocks));  // Keeps the compiler from undoing the interleaving.
  }

  __m512i round_keys_[Aes128::kRoundCount + 1];
};

/// The 32-bit words of a lane are a request's sequence, and its flags twice. Replaces the second
/// copy with its format. `full_mask` has the second bit of each lane that needs a full request.
FLOWRING_AVX512_AES inline __m512i set_formats(__m512i fields, std::uint64_t family_format,
                                               __mmask16 full_mask) {
  using namespace request_format;
  const __mmask16 is_set = _mm512_test_epi32_mask(fields, broadcast_words(0x7F'FFFFFFFF, 0));
  fields = (fields & broadcast_words(0xFF'FFFFFFFF | std::uint64_t{kReversed} << 40U, 0)) |
           broadcast_words(family_format << 40U, 0);
  fields = _mm512_mask_or_epi32(fields, is_set | full_mask, fields,
                                broadcast_words(std::uint64_t{kFull} << 40U, 0));
  return _mm512_mask_or_epi32(fields, is_set << 1U, fields,
                              broadcast_words(std::uint64_t{kHasSequence} << 40U, 0));
}

FLOWRING_AVX512_AES inline void make_four_requests(const WideAes128& cipher,
                                                   const Ipv4Descriptor* input,
                                                   StoredRequest<Ipv4Address>* output) {
  // The 96 input bytes are 12 words. The tuples are words 0-1, 3-4, 6-7 and 9-10.
  const __m512i front = _mm512_loadu_si512(input);
  const __m512i back =
      _mm512_zextsi256_si512(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(input) + 2));
  const __m512i reversed_bit = broadcast_words(0, kTailReversedBit);
  const __m512i tuples = _mm512_andnot_si512(
      reversed_bit,
      _mm512_permutex2var_epi64(front, _mm512_setr_epi64(0, 1, 3, 4, 6, 7, 9, 10), back));

  const __mmask8 is_reversed = _mm512_cmpgt_epi64_mask(
      _mm512_shuffle_epi8(tuples, broadcast_block(get_source_shuffle())),
      _mm512_shuffle_epi8(tuples, broadcast_block(get_destination_shuffle())));
  const __m512i swapped = _mm512_shuffle_epi8(tuples, broadcast_block(get_swap_shuffle()));
  const __m512i keys = _mm512_mask_or_epi64(tuples, is_reversed, swapped, reversed_bit);
  __m512i ids = keys & broadcast_words(UINT64_MAX, kTailKeyMask);
  cipher.encrypt_blocks(ids);

  // Each lane gets a descriptor's `sequence` and the last word of its key.
  const __m512i words = _mm512_mask_blend_epi32(
      0x8888, _mm512_permutex2var_epi64(front, _mm512_setr_epi64(2, 2, 5, 5, 8, 8, 11, 11), back),
      keys);
  const __m512i fields =
      set_formats(_mm512_shuffle_epi8(words, broadcast_words(0x0F0F'03020100, 0)), 0, 0);
  // Indexes from 8 select the fields.
  _mm512_storeu_si512(
      output, _mm512_permutex2var_epi64(ids, _mm512_setr_epi64(0, 1, 8, 2, 3, 10, 4, 5), fields));
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(output) + 2,
                      _mm512_castsi512_si256(_mm512_permutex2var_epi64(
                          ids, _mm512_setr_epi64(12, 6, 7, 14, 0, 0, 0, 0), fields)));
}

/// Returns four of the 12 blocks of three vectors.
template <int A, int B, int C, int D>
FLOWRING_AVX512_AES inline __m512i select_blocks(__m512i first, __m512i second, __m512i third) {
  constexpr __mmask8 kThirdMask = A / 8 * 0x03 | B / 8 * 0x0C | C / 8 * 0x30 | D / 8 * 0xC0;
  const __m512i indexes = _mm512_setr_epi64(2L * A, 2L * A + 1, 2L * B, 2L * B + 1, 2L * C,
                                            2L * C + 1, 2L * D, 2L * D + 1);
  return _mm512_mask_permutexvar_epi64(_mm512_permutex2var_epi64(first, indexes, second),
                                       kThirdMask, indexes, third);
}

/// Returns two set bits for each lane whose source endpoint is greater than its destination.
FLOWRING_AVX512_AES inline __mmask8 compare_endpoints(__m512i sources, __m512i destinations,
                                                      __m512i tails) {
  const __m512i port_mask = broadcast_words(UINT16_MAX, 0);
  const unsigned is_port_greater =
      _mm512_cmpgt_epu64_mask(tails & port_mask, _mm512_srli_epi64(tails, 16) & port_mask);
  const unsigned is_greater = _mm512_cmpgt_epu64_mask(sources, destinations);
  const unsigned is_equal = _mm512_cmpeq_epu64_mask(sources, destinations);
  const unsigned low_result = is_greater | (is_equal & is_port_greater);
  const unsigned result = (is_greater >> 1U | (is_equal >> 1U & low_result)) & 0x55U;
  return static_cast<__mmask8>(result * 3);
}

/// Four IPv6 keys, with one block of each in every vector.
struct Ipv6Group {
  __m512i lows;
  __m512i highs;
  __m512i tails;
  __m512i ids;
};

/// Orders the endpoints, and sets `ids` to the first blocks of CBC-MAC.
FLOWRING_AVX512_AES inline Ipv6Group load_group(const Ipv6Descriptor* input) {
  const auto* input_vectors = reinterpret_cast<const __m512i*>(input);
  const __m512i first = _mm512_loadu_si512(input_vectors);
  const __m512i second = _mm512_loadu_si512(input_vectors + 1);
  const __m512i third = _mm512_loadu_si512(input_vectors + 2);
  const __m512i reversed_bit = broadcast_words(kTailReversedBit, 0);
  const __m512i sources = select_blocks<0, 3, 6, 9>(first, second, third);
  const __m512i destinations = select_blocks<1, 4, 7, 10>(first, second, third);
  __m512i tails =
      _mm512_andnot_si512(reversed_bit, select_blocks<2, 5, 8, 11>(first, second, third));

  const __mmask8 is_reversed = compare_endpoints(sources, destinations, tails);
  const __m512i lows = _mm512_mask_blend_epi64(is_reversed, sources, destinations);
  const __m512i highs = _mm512_mask_blend_epi64(is_reversed, destinations, sources);
  const __m512i swapped_tails = _mm512_rolv_epi32(tails, broadcast_words(16, 0));
  tails = _mm512_mask_or_epi64(tails, is_reversed, swapped_tails, reversed_bit);
  return {lows, highs, tails, lows};
}

FLOWRING_AVX512_AES inline void store_requests(const Ipv6Group& group,
                                               StoredRequest<Ipv6Address>* output) {
  const __m512i dns_ports =
      _mm512_movm_epi16(_mm512_cmpeq_epi16_mask(group.tails, _mm512_set1_epi16(kDnsPort)));
  __m512i fields =
      set_formats(_mm512_shuffle_epi8(group.tails, broadcast_words(0x0707'0B0A0908, 0)),
                  request_format::kIpv6, _mm512_test_epi32_mask(dns_ports, dns_ports) << 1U);
  fields = _mm512_unpacklo_epi64(fields, group.highs);
  auto* vectors = reinterpret_cast<__m512i*>(output);
  _mm512_storeu_si512(vectors, select_blocks<0, 4, 8, 1>(group.ids, fields, group.lows));
  _mm512_storeu_si512(vectors + 1, select_blocks<5, 9, 2, 6>(group.ids, fields, group.lows));
  _mm512_storeu_si512(vectors + 2, select_blocks<10, 3, 7, 11>(group.ids, fields, group.lows));
}

/// The rounds of one group depend on each other, so only several groups fill the AES units.
template <std::size_t... Indexes>
FLOWRING_AVX512_AES inline void make_ipv6_groups(const WideAes128& cipher,
                                                 const Ipv6Descriptor* input,
                                                 StoredRequest<Ipv6Address>* output) {
  std::array groups{load_group(input + Indexes * kLaneCount)...};
  const __m512i tail_mask = broadcast_words(kTailKeyMask, 0);
  cipher.encrypt_blocks(groups[Indexes].ids...);
  cipher.encrypt_blocks(
      (groups[Indexes].ids ^= _mm512_maskz_mov_epi64(0x55, groups[Indexes].highs))...);
  cipher.encrypt_blocks((groups[Indexes].ids ^= _mm512_mask_and_epi64(
                             groups[Indexes].highs, 0x55, groups[Indexes].tails, tail_mask))...);
  (store_requests(groups[Indexes], output + Indexes * kLaneCount), ...);
}

FLOWRING_AVX512_AES inline void make_four_requests(const WideAes128& cipher,
                                                   const Ipv6Descriptor* input,
                                                   StoredRequest<Ipv6Address>* output) {
  make_ipv6_groups<0>(cipher, input, output);
}

/// Converts whole groups of kLaneCount descriptors. Returns the number converted.
template <typename Address>
[[gnu::flatten]] FLOWRING_AVX512_AES std::size_t convert_descriptors(
    const Aes128& narrow_cipher, std::span<const Descriptor<Address>> descriptors,
    StoredRequest<Address>* output) {
  const WideAes128 cipher(narrow_cipher);
  std::size_t index = 0;
  if constexpr (kIsIpv6<Address>) {
    for (; index + 4 * kLaneCount <= descriptors.size(); index += 4 * kLaneCount) {
      prefetch_bytes(reinterpret_cast<const std::byte*>(&descriptors[index]) + kPrefetchDistance,
                     4 * kLaneCount * sizeof(Ipv6Descriptor));
      make_ipv6_groups<0, 1, 2, 3>(cipher, &descriptors[index], output + index);
    }
  }
  for (; index + kLaneCount <= descriptors.size(); index += kLaneCount) {
    make_four_requests(cipher, &descriptors[index], output + index);
  }
  return index;
}

}  // namespace

template <typename Address>
std::size_t make_wide_requests(const Aes128& cipher,
                               std::span<const Descriptor<Address>> descriptors,
                               StoredRequest<Address>* output) {
  return descriptors.size() >= kLaneCount ? convert_descriptors(cipher, descriptors, output) : 0;
}

template std::size_t make_wide_requests(const Aes128&, std::span<const Ipv4Descriptor>,
                                        StoredRequest<Ipv4Address>*);
template std::size_t make_wide_requests(const Aes128&, std::span<const Ipv6Descriptor>,
                                        StoredRequest<Ipv6Address>*);

}  // namespace flowring::key_layout
