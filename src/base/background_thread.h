#pragma once

#include <sched.h>

#include <cstring>

namespace flowring {

/// Lets the calling thread run on any CPU. A new thread inherits the polling thread's single CPU,
/// where it would delay packets.
inline void unpin_current_thread() {
  cpu_set_t cpus;
  std::memset(&cpus, 0xFF, sizeof cpus);
  sched_setaffinity(0, sizeof cpus, &cpus);
}

}  // namespace flowring
