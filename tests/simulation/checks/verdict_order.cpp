#include "simulation/checks/verdict_order.h"

#include <map>
#include <utility>

#include "simulation/runtime/environment.h"

namespace flowring::simulation {

void check_verdict_order(const Flow& flow) {
  std::map<std::uint32_t, TimePoint> end_times_by_ingress;
  for (const Operation& operation : flow.operations) {
    if (operation.is_decided() && std::exchange(end_times_by_ingress[operation.ingress_id],
                                                operation.end_time) > operation.end_time) {
      throw Violation("verdict overtakes an earlier one: {}", format_operation(flow, operation));
    }
  }
}

}  // namespace flowring::simulation
