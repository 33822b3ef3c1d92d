#pragma once

#include <string>
#include <vector>

namespace flowring {

/// Returns the fields of /proc/PID/stat from the state on, or none if there is no such process.
std::vector<std::string> read_process_fields(int pid);

}  // namespace flowring
