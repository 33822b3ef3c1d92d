#pragma once

#include <cstdint>

namespace flowring::generator {

inline std::uint64_t multiply_high(std::uint64_t left, std::uint64_t right) {
  return static_cast<std::uint64_t>(static_cast<__uint128_t>(left) * right >> 64U);
}

/// The wyrand generator: one multiplication for 64 bits, and one word of state.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t draw_bits() {
    state_ += 0xA0761D6478BD642FULL;
    const __uint128_t product = static_cast<__uint128_t>(state_) * (state_ ^ 0xE7037ED1A0B428DBULL);
    return static_cast<std::uint64_t>(product >> 64U) ^ static_cast<std::uint64_t>(product);
  }

  std::uint64_t draw_below(std::uint64_t limit) { return multiply_high(draw_bits(), limit); }

 private:
  std::uint64_t state_;
};

/// Returns an independent seed for each pair of arguments.
inline std::uint64_t derive_seed(std::uint64_t seed, std::uint64_t label) {
  return Random(Random(seed).draw_bits() + label).draw_bits();
}

}  // namespace flowring::generator
