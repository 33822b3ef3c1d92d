#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <cstring>

namespace flowring {

/// Lowers the priority of the calling thread, and lets it run on any CPU. A new thread inherits the
/// polling thread's single CPU, where it would delay packets.
inline void move_thread_to_background() {
  constexpr int kNiceIncrement = 3;
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
  cpu_set_t cpus;
  std::memset(&cpus, 0xFF, sizeof cpus);
  sched_setaffinity(0, sizeof cpus, &cpus);
}

}  // namespace flowring
