#include "admin/monitoring/capacity_health.h"

#include <fmt/format.h>

namespace flowring {

void check_capacity(const ClusterStatus& status, std::vector<HealthProblem>& problems) {
  const CapacityStatus& capacity = status.capacity;
  if (const HostMemoryDemand& demand = capacity.limiting_host; !demand.host.empty()) {
    problems.push_back(
        {HealthState::kWarning,
         "capacity_limited_by_memory",
         fmt::format("the capacity is {} connections instead of {}: {}. Add a host, or accept it "
                     "with `flowring capacity set`",
                     fmt::group_digits(capacity.capacity),
                     fmt::group_digits(capacity.configured_capacity),
                     describe_memory_shortage(demand)),
         {{"host", demand.host}}});
  }
  if (!capacity.largest_domain.empty() &&
      status.connection_count > capacity.capacity_without_largest_domain) {
    problems.push_back(
        {HealthState::kWarning,
         "survivors_lack_capacity",
         fmt::format("a failure of {} would leave capacity for {} of the {} connections, so new "
                     "ones would be refused: add cards elsewhere, or run `flowring capacity set`",
                     capacity.largest_domain,
                     fmt::group_digits(capacity.capacity_without_largest_domain),
                     fmt::group_digits(status.connection_count)),
         {{"failure_domain", capacity.largest_domain}}});
  }
}

}  // namespace flowring
