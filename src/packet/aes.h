#pragma once

#include <immintrin.h>

#include <cstdint>

namespace flowring {

inline __m128i make_block(std::uint64_t low_word, std::uint64_t high_word) {
  return _mm_set_epi64x(static_cast<std::int64_t>(high_word), static_cast<std::int64_t>(low_word));
}

/// The bits of the vectors that one AES instruction takes.
enum class AesWidth : std::uint8_t { k128, k256, k512 };

/// Returns the width that this CPU supports.
AesWidth get_max_aes_width();

/// AES-128 on single blocks.
class Aes128 {
 public:
  static constexpr int kRoundCount = 10;

  explicit Aes128(__m128i key);

  __m128i get_round_key(int round) const { return round_keys_[round]; }

  /// Encrypts in place, interleaving the rounds of all `blocks`.
  template <typename... Blocks>
  void encrypt_blocks(Blocks&... blocks) const {
    ((blocks ^= round_keys_[0]), ...);
#pragma GCC unroll 9
    for (int round = 1; round < kRoundCount; ++round) {
      (apply_round(blocks, round), ...);
    }
    ((blocks = _mm_aesenclast_si128(blocks, round_keys_[kRoundCount])), ...);
  }

  __m128i encrypt_block(__m128i block) const {
    encrypt_blocks(block);
    return block;
  }

  __m128i decrypt_block(__m128i block) const {
    block ^= round_keys_[kRoundCount];
#pragma GCC unroll 9
    for (int round = kRoundCount - 1; round > 0; --round) {
      block = _mm_aesdec_si128(block, inverse_round_keys_[round]);
    }
    return _mm_aesdeclast_si128(block, round_keys_[0]);
  }

 private:
  void apply_round(__m128i& block, int round) const {
    block = _mm_aesenc_si128(block, round_keys_[round]);
    asm volatile("" : "+x"(block));  // Keeps the compiler from undoing the interleaving.
  }

  // std::array would drop the type's attributes.
  __m128i round_keys_[kRoundCount + 1];
  __m128i inverse_round_keys_[kRoundCount];
};

}  // namespace flowring
