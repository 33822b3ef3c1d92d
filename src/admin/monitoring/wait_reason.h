#pragma once

#include <string>
#include <vector>

#include "controller/admin/admin.h"

namespace flowring {

std::ptrdiff_t count_serving_cards(const std::vector<MemberStatus>& cards);

/// Returns what stops the repair of the degraded partitions and how to end that, or "" if nothing.
std::string describe_repair_blocker(const ClusterStatus& status);

/// Returns what a command that awaits a balanced cluster waits for, and what would end the wait.
/// Returns "" if the cluster is balanced.
std::string describe_wait(const ClusterStatus& status);

}  // namespace flowring
