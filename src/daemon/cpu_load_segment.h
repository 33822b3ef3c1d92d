#pragma once

#include <memory>
#include <string>

#include "daemon/cpu_balancer.h"

namespace flowring {

/// Attaches the table that `cpu_load_file` names, or creates both. The kernel frees the table with
/// its last user. Throws std::system_error.
std::shared_ptr<CpuLoadTable> attach_cpu_load_table(const std::string& cpu_load_file);

}  // namespace flowring
