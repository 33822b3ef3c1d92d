#include "service/address_sketch.h"

#include <bit>

namespace flowring {
namespace {

constexpr std::uint32_t kRowSize = 4096;
/// The fixed-point value of one connection.
constexpr std::int32_t kCountUnit = 64;
constexpr std::int32_t kMaxCounter = 1 << 30;

/// Each interval removes 1 / kDecayDivisor of every counter.
constexpr Duration kDecayInterval = std::chrono::milliseconds(125);
constexpr std::int32_t kDecayDivisor = 32;
/// After a longer time without use, the sketch restarts from zero.
constexpr Duration kMaxIdleDuration = std::chrono::seconds(4);

/// Separates the sketch's key from those that FlowHasher derives.
constexpr std::uint64_t kKeyLabel = 0x736B65746368;

__m128i derive_key(const HashKey& hash_key) {
  return Aes128(std::bit_cast<__m128i>(hash_key))
      .encrypt_block(FlowHasher::make_block(kKeyLabel, kKeyLabel));
}

}  // namespace

AddressSketch::AddressSketch(const HashKey& hash_key) : cipher_(derive_key(hash_key)) {}

AddressSketch::CounterIndexes AddressSketch::hash_prefix(std::uint64_t prefix,
                                                         std::uint64_t domain) const {
  const auto words = std::bit_cast<std::array<std::uint32_t, kRowCount>>(
      cipher_.encrypt_block(FlowHasher::make_block(prefix, domain)));
  CounterIndexes indexes{};
  for (std::size_t row = 0; row < kRowCount; ++row) {
    indexes[row] = static_cast<std::uint16_t>(row * kRowSize + words[row] % kRowSize);
  }
  return indexes;
}

void AddressSketch::decay_counts(TimePoint now) {
  if (next_decay_time_ < now - kMaxIdleDuration) {
    counters_.assign(kRowCount * kRowSize, 0);
    next_decay_time_ = now + kDecayInterval;
  }
  for (; next_decay_time_ <= now; next_decay_time_ += kDecayInterval) {
    for (std::int32_t& counter : counters_) {
      counter -= (counter + kDecayDivisor - 1) / kDecayDivisor;
    }
  }
}

std::uint32_t AddressSketch::estimate_count(const Endpoints& endpoints) const {
  std::int32_t max_estimate = 0;
  for (const CounterIndexes& indexes : endpoints) {
    std::int32_t estimate = kMaxCounter;
    for (const std::uint16_t index : indexes) {
      estimate = std::min(estimate, counters_[index]);
    }
    max_estimate = std::max(max_estimate, estimate);
  }
  return static_cast<std::uint32_t>(max_estimate / kCountUnit);
}

void AddressSketch::add_count(const Endpoints& endpoints, int count) {
  for (const CounterIndexes& indexes : endpoints) {
    for (const std::uint16_t index : indexes) {
      counters_[index] = std::clamp(counters_[index] + count * kCountUnit, 0, kMaxCounter);
    }
  }
}

}  // namespace flowring
