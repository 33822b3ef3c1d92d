#include "service/admission/source_sample.h"

#include <algorithm>

namespace flowring {
namespace {

/// Together these resolve a source with 0.1% of the records.
constexpr std::size_t kSampleSize = 4096;
constexpr std::uint32_t kMinSourceCount = 4;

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
             : found->second / static_cast<double>(sources_.size());
}

void SourceSample::renew_sample(TimePoint now) {
  if (now - renewal_time_ > kMaxIdleDuration) {
    sources_.clear();
    counts_.clear();
  }
  const std::int64_t min_read_count = sources_.size() < kSampleSize ? kMinInitialReadCount : 0;
  for (auto read_count =
           std::clamp((now - renewal_time_) / kReadInterval, min_read_count, kMaxReadCount);
       read_count != 0; --read_count) {
    renewal_time_ = now;
    if (const std::optional<SketchKey> source = read_random_source_()) {
      ++counts_[sources_.emplace_back(*source)];
    }
  }
  for (; sources_.size() > kSampleSize; sources_.pop_front()) {
    if (--counts_[sources_.front()] == 0) {
      counts_.erase(sources_.front());
    }
  }
}

}  // namespace flowring
