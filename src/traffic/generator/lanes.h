#pragma once

#include <immintrin.h>

#include <bit>
#include <cstdint>
#include <cstring>

namespace flowring::generator {

inline constexpr std::uint32_t kLaneCount = 8;

/// One AVX2 register with one value for each of 8 packets. Operators apply to each lane.
using Lanes = std::uint32_t __attribute__((vector_size(32)));

inline Lanes broadcast_value(std::uint32_t value) { return Lanes{} + value; }

/// Loads 8 values of 1 or 4 bytes.
template <typename Value>
Lanes load_lanes(const Value* values) {
  if constexpr (sizeof(Value) == 1) {
    return std::bit_cast<Lanes>(_mm256_cvtepu8_epi32(_mm_loadu_si64(values)));
  } else {
    return std::bit_cast<Lanes>(_mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(values)));
  }
}

inline void store_lanes(Lanes lanes, std::uint32_t* output) {
  std::memcpy(output, &lanes, sizeof(lanes));
}

inline Lanes reverse_bytes(Lanes lanes) {
  const __m256i order = _mm256_broadcastsi128_si256(
      _mm_setr_epi8(3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12));
  return std::bit_cast<Lanes>(_mm256_shuffle_epi8(std::bit_cast<__m256i>(lanes), order));
}

/// Returns the high 32 bits of each product.
inline Lanes multiply_high(Lanes lanes, std::uint32_t factor) {
  const auto values = std::bit_cast<__m256i>(lanes);
  const auto factors = std::bit_cast<__m256i>(broadcast_value(factor));
  const __m256i even = _mm256_srli_epi64(_mm256_mul_epu32(values, factors), 32);
  const __m256i odd = _mm256_mul_epu32(_mm256_srli_epi64(values, 32), factors);
  return std::bit_cast<Lanes>(_mm256_blend_epi32(even, odd, 0xAA));
}

/// Stores lane i of four consecutive `columns` at `output` + i * `stride`.
inline void store_transposed(const Lanes* columns, std::byte* output, std::size_t stride) {
  const auto get_column = [&](int index) { return std::bit_cast<__m256i>(columns[index]); };
  const auto store_rows = [&](std::size_t row, __m256i rows) {
    _mm256_storeu2_m128i(reinterpret_cast<__m128i_u*>(output + (row + 4) * stride),
                         reinterpret_cast<__m128i_u*>(output + row * stride), rows);
  };
  const __m256i low_left = _mm256_unpacklo_epi32(get_column(0), get_column(1));
  const __m256i high_left = _mm256_unpackhi_epi32(get_column(0), get_column(1));
  const __m256i low_right = _mm256_unpacklo_epi32(get_column(2), get_column(3));
  const __m256i high_right = _mm256_unpackhi_epi32(get_column(2), get_column(3));
  store_rows(0, _mm256_unpacklo_epi64(low_left, low_right));
  store_rows(1, _mm256_unpackhi_epi64(low_left, low_right));
  store_rows(2, _mm256_unpacklo_epi64(high_left, high_right));
  store_rows(3, _mm256_unpackhi_epi64(high_left, high_right));
}

}  // namespace flowring::generator
