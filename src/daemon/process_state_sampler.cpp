#include "daemon/process_state_sampler.h"

#include <fmt/core.h>

#include <fstream>
#include <limits>
#include <utility>

namespace flowring {

ProcessState ProcessStateSampler::operator()(const Member& member) {
  // A stalled thread can also switch voluntarily, when it waits for a lock of the kernel.
  constexpr std::uint64_t kMinSleepCount = 3;
  if (member.address.host != host_) {
    return ProcessState::kUnknown;
  }
  char state = 0;
  std::uint64_t sleep_count = 0;
  std::ifstream input(fmt::format("/proc/{}/status", member.pid));
  for (std::string name; input >> name;
       input.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (name == "State:") {
      input >> state;
    } else if (name == "voluntary_ctxt_switches:") {
      input >> sleep_count;
    }
  }
  const bool has_slept =
      sleep_count >= std::exchange(sleep_counts_[member.card_id], sleep_count) + kMinSleepCount;
  if (state == 'R' || state == 'D') {
    return has_slept ? ProcessState::kSleeping : ProcessState::kRunnable;
  }
  return state == 'S' ? ProcessState::kSleeping : ProcessState::kUnknown;
}

}  // namespace flowring
