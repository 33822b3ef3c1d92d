#include "service/admission/syn_history.h"

#include <immintrin.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "cluster/card_memory.h"

namespace flowring {
namespace {

constexpr unsigned kEventShift = 8;
constexpr unsigned kFingerprintShift = 10;
constexpr std::uint32_t kEventMask = 3;

/// The least time in which kRefused events replace every entry. 99% of the entries then last until
/// the usual retransmission after 1 s.
constexpr Duration kMinMeanRetention = std::chrono::milliseconds(2200);

/// Never 0, which is that of an empty entry.
std::uint32_t get_fingerprint(const FlowId& id) {
  return std::max(static_cast<std::uint32_t>(id.words[1] >> (32 + kFingerprintShift)), 1U);
}

std::uint8_t to_tick(TimePoint now) {
  return static_cast<std::uint8_t>(now.time_since_epoch() / SynHistory::kTick);
}

/// The tick wraps after 17 s. An older entry can then seem recent, which admits at worst a SYN
/// whose tuple was seen before.
Duration get_age(std::uint32_t entry, TimePoint now) {
  return static_cast<std::uint8_t>(to_tick(now) - entry) * SynHistory::kTick;
}

}  // namespace

SynHistory::~SynHistory() {
  if (buckets_ != nullptr) {
    ::munmap(buckets_, (bucket_mask_ + 1) * sizeof(Bucket));
  }
}

void SynHistory::allocate_buckets(std::uint64_t record_limit) {
  if (buckets_ != nullptr) {
    return;
  }
  const std::size_t byte_count = compute_syn_history_bytes(record_limit);
  // The heap would clear the memory at once. These pages' faults are spread over the SYNs.
  void* const address =
      ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  FLOWRING_CHECK(address != MAP_FAILED);
  buckets_ = static_cast<Bucket*>(address);
  bucket_mask_ = byte_count / sizeof(Bucket) - 1;
}

void SynHistory::prefault_large_history(std::uint64_t record_limit) {
  if (const std::size_t byte_count = compute_syn_history_bytes(record_limit);
      byte_count > kMinSynHistoryBytes) {
    allocate_buckets(record_limit);
    ::madvise(buckets_, byte_count, MADV_HUGEPAGE);
    std::fill_n(buckets_, bucket_mask_ + 1, Bucket{});
  }
}

std::optional<SynHistory::Match> SynHistory::find_event(const FlowId& id, TimePoint now) const {
  const Bucket& bucket = get_bucket(id);
  const __m256i fingerprints = _mm256_set1_epi32(static_cast<int>(get_fingerprint(id)));
  const auto match_half = [&](std::size_t first_index) {
    const __m256i entries =
        _mm256_load_si256(reinterpret_cast<const __m256i*>(&bucket[first_index]));
    const __m256i matches =
        _mm256_cmpeq_epi32(_mm256_srli_epi32(entries, kFingerprintShift), fingerprints);
    return static_cast<unsigned>(_mm256_movemask_ps(_mm256_castsi256_ps(matches))) << first_index;
  };
  const unsigned match_mask = match_half(0) | match_half(bucket.size() / 2);
  if (match_mask == 0) {
    return std::nullopt;
  }
  const std::uint32_t entry = bucket[std::countr_zero(match_mask)];
  const Match match{static_cast<SynEvent>(entry >> kEventShift & kEventMask), get_age(entry, now)};
  return match.age <= kMaxAge ? std::optional(match) : std::nullopt;
}

bool SynHistory::add_event(const FlowId& id, SynEvent event, TimePoint now) {
  if (now >= next_budget_time_) [[unlikely]] {
    next_budget_time_ = now + kTick;
    refusal_budget_ = (bucket_mask_ + 1) * Bucket().size() / (kMinMeanRetention / kTick);
  }
  if (event == SynEvent::kRefused) {
    if (refusal_budget_ == 0) {
      return false;
    }
    --refusal_budget_;
  }
  Bucket& bucket = get_bucket(id);
  const Bucket previous = bucket;
  std::copy(previous.begin(), previous.end() - 1, bucket.begin() + 1);
  bucket.front() = get_fingerprint(id) << kFingerprintShift |
                   static_cast<std::uint32_t>(event) << kEventShift | to_tick(now);
  return true;
}

}  // namespace flowring
