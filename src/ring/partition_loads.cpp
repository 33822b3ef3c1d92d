#include "ring/partition_loads.h"

#include <cmath>
#include <stdexcept>

#include <fmt/core.h>

namespace flowring::ring_internal {

PartitionLoads::PartitionLoads(std::uint32_t partition_count, std::span<const double> costs)
    : partition_count_(partition_count) {
  if (!costs.empty() && costs.size() != partition_count) {
    throw std::invalid_argument(fmt::format("partition_costs has {} values; partition_count={}",
                                            costs.size(), partition_count));
  }
  double mean_cost = 0;
  for (std::size_t partition = 0; partition < costs.size(); ++partition) {
    if (!std::isfinite(costs[partition]) || costs[partition] < 0) {
      throw std::invalid_argument(fmt::format(
          "partition_costs[{}]={} must be finite and non-negative", partition, costs[partition]));
    }
    mean_cost += costs[partition] / partition_count;
  }
  if (mean_cost > 0) {
    prefix_sums_.reserve(costs.size() + 1);
    prefix_sums_.push_back(0);
    for (const double cost : costs) {
      prefix_sums_.push_back(prefix_sums_.back() + cost / mean_cost);
    }
  }
}

}  // namespace flowring::ring_internal
