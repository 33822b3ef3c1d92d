#include "service/admission/address_sketch.h"

#include <bit>
#include <numeric>

namespace flowring {
namespace {

constexpr std::uint32_t kRowSize = 4096;
constexpr std::int32_t kMaxCounter = 1 << 30;

/// Each interval removes 1/32 of every counter, or 1/128 in a slow decay.
constexpr Duration kDecayInterval = std::chrono::milliseconds(125);
constexpr int kDecayShift = 5;
constexpr int kSlowDecayShift = 7;
/// After a longer time without use, the sketch restarts from zero.
constexpr Duration kMaxIdleDuration = std::chrono::seconds(4);

constexpr std::uint64_t kKeyLabel = 0x736B65746368;

}  // namespace

AddressSketch::AddressSketch(const HashKey& hash_key)
    : cipher_(derive_cipher_key(hash_key, kKeyLabel)) {}

AddressSketch::CounterIndexes AddressSketch::hash_key(SketchKey key) const {
  // In a register: a load of four 16-bit stores would wait for every earlier store.
  static_assert(kRowCount == 4 && std::has_single_bit(kRowSize));
  const __m128i words = cipher_.encrypt_block(make_block(key.prefix, key.domain));
  const __m128i indexes = (words & _mm_set1_epi32(kRowSize - 1)) |
                          _mm_setr_epi32(0, kRowSize, 2 * kRowSize, 3 * kRowSize);
  return std::bit_cast<CounterIndexes>(_mm_cvtsi128_si64(_mm_packus_epi32(indexes, indexes)));
}

void AddressSketch::scale_counts(double factor) {
  const auto scale_counter = [&](std::int32_t counter) {
    return static_cast<std::int32_t>(counter * factor);
  };
  std::ranges::transform(counters_, counters_.begin(), scale_counter);
  mean_counter_ = scale_counter(mean_counter_);
}

void AddressSketch::run_decay_steps(bool is_slow, TimePoint now) {
  if (next_decay_time_ < now - kMaxIdleDuration) {
    counters_.assign(kRowCount * kRowSize, 0);
    next_decay_time_ = now + kDecayInterval;
  }
  const std::int64_t row_sum = std::transform_reduce(
      counters_.begin(), counters_.begin() + kRowSize, std::int64_t{0}, std::plus(),
      [](std::int64_t counter) { return std::max<std::int64_t>(counter, 0); });
  const int shift = is_slow ? kSlowDecayShift : kDecayShift;
  mean_counter_ = static_cast<std::int32_t>(row_sum / kRowSize);
  for (; next_decay_time_ <= now; next_decay_time_ += kDecayInterval) {
    for (std::int32_t& counter : counters_) {
      counter -= (counter + (1 << shift) - 1) >> shift;
    }
  }
}

void AddressSketch::add_count(const CounterIndexes& indexes, double count, bool is_signed) {
  const std::int32_t min_counter = is_signed ? -kMaxCounter : 0;
  const auto change = static_cast<std::int32_t>(count * kCountUnit);
  for (const std::uint16_t index : indexes) {
    counters_[index] = std::clamp(counters_[index] + change, min_counter, kMaxCounter);
  }
}

}  // namespace flowring
