#include "service/admission/source_sample.h"

#include <algorithm>
#include <span>

namespace flowring {
namespace {

/// Together these resolve a source with 0.1% of the records.
constexpr std::size_t kSampleSize = 4096;
constexpr std::size_t kMinDestinationSampleSize = kSampleSize / 4;
constexpr int kMinSourceCount = 4;
constexpr int kAttemptWeight = 8;

/// One record is read for each such interval since the last call.
constexpr Duration kReadInterval = std::chrono::milliseconds(1);
/// The most reads of one call, and the fewest while the sample is incomplete.
constexpr std::int64_t kMaxReadCount = 64;
constexpr std::int64_t kMinInitialReadCount = 4;
/// After a longer time without a call, the sample starts empty.
constexpr Duration kMaxIdleDuration = std::chrono::minutes(1);

}  // namespace

double SourceSample::estimate_share(const SketchKey& source, TimePoint now) {
  renew_sample(now);
  const auto found = counts_.find(source);
  return found == counts_.end() || found->second < kMinSourceCount
             ? 0
             : found->second / static_cast<double>(records_.size());
}

int SourceSample::get_attempt_count(const SketchKey& address, bool includes_resets) const {
  const auto get_count = [&](const AddressCounts& counts) {
    const auto found = counts.find(address);
    return found == counts.end() ? 0 : found->second;
  };
  return (get_count(attempt_counts_) + (includes_resets ? get_count(reset_counts_) : 0)) /
         kAttemptWeight;
}

double SourceSample::estimate_attempt_share(const SketchKey& address, bool includes_resets,
                                            TimePoint now) {
  renew_sample(now);
  // The first records of a heavy source count for their destination, and dominate a small sample.
  if (address.get_scope() != Scope::kSource && records_.size() < kMinDestinationSampleSize) {
    return 0;
  }
  const int count = get_attempt_count(address, includes_resets);
  // The deduction keeps chance from raising the share while the sample is small.
  return count <= kMinSourceCount
             ? 0
             : (count - kMinSourceCount) / static_cast<double>(records_.size());
}

void SourceSample::add_record(SampledRecord record) {
  if (record.state != SampledState::kConfirmed) {
    const bool is_reset = record.state == SampledState::kResetInHandshake;
    const auto* const last_key =
        std::find_if(record.keys.begin(), record.keys.end() - 1, [&](const SketchKey& address) {
          return get_attempt_count(address, is_reset) >= kMinSourceCount;
        });
    record.scope_count = static_cast<std::uint8_t>(last_key + 1 - record.keys.begin());
  }
  add_counts(records_.emplace_back(record), 1);
}

void SourceSample::add_counts(const SampledRecord& record, int change) {
  const auto add_count = [](AddressCounts& counts, const SketchKey& address, int count) {
    counts[address] += count;
    if (counts[address] == 0) {
      counts.erase(address);
    }
  };
  add_count(counts_, record.keys.front(), change);
  const int attempt_change =
      record.state == SampledState::kConfirmed ? -change : change * kAttemptWeight;
  AddressCounts& state_counts =
      record.state == SampledState::kResetInHandshake ? reset_counts_ : attempt_counts_;
  for (const SketchKey& address : std::span(record.keys).first(record.scope_count)) {
    add_count(state_counts, address, attempt_change);
  }
}

void SourceSample::renew_sample(TimePoint now) {
  if (now - renewal_time_ > kMaxIdleDuration) {
    records_.clear();
    counts_.clear();
    attempt_counts_.clear();
    reset_counts_.clear();
  }
  const std::int64_t min_read_count = records_.size() < kSampleSize ? kMinInitialReadCount : 0;
  for (auto read_count =
           std::clamp((now - renewal_time_) / kReadInterval, min_read_count, kMaxReadCount);
       read_count != 0; --read_count) {
    renewal_time_ = now;
    if (const std::optional<SampledRecord> record = read_random_source_()) {
      add_record(*record);
    }
  }
  for (; records_.size() > kSampleSize; records_.pop_front()) {
    add_counts(records_.front(), -1);
  }
}

}  // namespace flowring
