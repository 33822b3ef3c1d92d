// Compiled for baseline x86-64, unlike every other file, and run before their static initializers.

#include <cstdio>
#include <cstdlib>

namespace {

__attribute__((constructor(101))) void check_cpu_features() {
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") &&
      __builtin_cpu_supports("fma") && __builtin_cpu_supports("aes") &&
      __builtin_cpu_supports("pclmul")) {
    return;
  }
  std::fputs("flowring: this CPU lacks x86-64-v3 (AVX2, BMI2, FMA) or AES-NI, which are required\n",
             stderr);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace
