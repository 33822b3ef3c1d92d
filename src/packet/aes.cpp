#include "packet/aes.h"

#include <cpuid.h>

namespace flowring {
namespace {

template <int RoundConstant>
__m128i expand_round_key(__m128i key) {
  const __m128i mixed = _mm_shuffle_epi32(_mm_aeskeygenassist_si128(key, RoundConstant), 0xFF);
  key ^= _mm_slli_si128(key, 4);
  key ^= _mm_slli_si128(key, 8);
  return key ^ mixed;
}

template <int... RoundConstants>
void expand_key(__m128i key, __m128i* round_keys) {
  *round_keys = key;
  ((*++round_keys = key = expand_round_key<RoundConstants>(key)), ...);
}

}  // namespace

AesWidth get_max_aes_width() {
  // CPUID traps in a virtual machine, so it runs once.
  static const AesWidth width = [] {
    unsigned eax = 0;
    unsigned ebx = 0;
    unsigned ecx = 0;
    unsigned edx = 0;
    __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx);
    if ((ecx & bit_VAES) == 0) {
      return AesWidth::k128;
    }
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
                   __builtin_cpu_supports("avx512vl")
               ? AesWidth::k512
               : AesWidth::k256;
  }();
  return width;
}

Aes128::Aes128(__m128i key) {
  expand_key<0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1B, 0x36>(key, round_keys_);
  for (int round = 0; round < kRoundCount; ++round) {
    inverse_round_keys_[round] = _mm_aesimc_si128(round_keys_[round]);
  }
}

}  // namespace flowring
