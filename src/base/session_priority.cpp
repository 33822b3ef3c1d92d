#include "base/session_priority.h"

#include <fmt/core.h>

#include <fstream>

namespace flowring {

void raise_session_priority(int pid) {
  constexpr int kNiceValue = -10;
  std::ofstream(fmt::format("/proc/{}/autogroup", pid)) << kNiceValue;
}

}  // namespace flowring
