#pragma once

#include <optional>
#include <random>

#include "service/admission/source_sample.h"
#include "service/partition/partition_store.h"

namespace flowring {

/// A SourceSample::SourceReader over a card's tables. `store` must outlive it.
class RandomSourceReader {
 public:
  explicit RandomSourceReader(const PartitionStore& store) : store_(store) {}

  /// Reads one random slot in each of the next partitions, until one has a connection.
  std::optional<SampledRecord> operator()();

 private:
  const PartitionStore& store_;
  PartitionId partition_id_ = 0;
  /// Slots follow the keyed hash, so the sequence need not be secret.
  std::minstd_rand random_;
};

}  // namespace flowring
