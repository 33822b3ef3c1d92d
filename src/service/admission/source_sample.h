#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>

#include <boost/unordered/unordered_flat_map.hpp>

#include "service/admission/address_sketch.h"

namespace flowring {

/// Estimates how many of a card's records a source holds, from a sliding sample of the records. It
/// needs no notice of a deletion, a move or a failover, and costs nothing between its calls.
/// Not thread-safe. See journal/fair-table-room.md.
class SourceSample {
 public:
  /// Returns the source of a random connection, owned or replicated. It may find none.
  using SourceReader = std::function<std::optional<SketchKey>()>;

  explicit SourceSample(SourceReader read_random_source)
      : read_random_source_(std::move(read_random_source)) {}

  /// Renews a part of the sample, and returns the fraction of it that `source` has. Returns 0 if
  /// that is too few records to tell from chance.
  double estimate_share(const SketchKey& source, TimePoint now);

 private:
  void renew_sample(TimePoint now);

  SourceReader read_random_source_;
  /// The oldest first.
  std::deque<SketchKey> sources_;
  boost::unordered_flat_map<SketchKey, std::uint32_t> counts_;
  TimePoint renewal_time_;
};

}  // namespace flowring
