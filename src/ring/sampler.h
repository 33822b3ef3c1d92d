#pragma once

#include <cstddef>
#include <cstdint>
#include <random>

namespace flowring::ring_internal {

/// A seeded source of indexes whose sequence, unlike that of the standard distributions, is the
/// same in every standard library.
class Sampler {
 public:
  explicit Sampler(std::uint64_t seed) : engine_(seed) {}

  /// Returns a value below `count`, which is between 1 and 2^32.
  std::uint32_t draw_index(std::size_t count) {
    return static_cast<std::uint32_t>(((engine_() >> 32U) * count) >> 32U);
  }

  bool draw_bool() { return draw_index(2) == 0; }

 private:
  /// Knuth's MMIX parameters. Only the high 32 bits are used.
  std::linear_congruential_engine<std::uint64_t, 6364136223846793005U, 1442695040888963407U, 0>
      engine_;
};

}  // namespace flowring::ring_internal
