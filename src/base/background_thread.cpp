#include "base/background_thread.h"

#include <sched.h>
#include <sys/resource.h>

namespace flowring {
namespace {

cpu_set_t read_thread_cpus() noexcept {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof cpus, &cpus);
  return cpus;
}

/// First read before main() pins any thread.
cpu_set_t background_cpus = read_thread_cpus();

}  // namespace

void record_background_cpus() { background_cpus = read_thread_cpus(); }

void move_thread_to_background(int nice_increment) {
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + nice_increment);
  sched_setaffinity(0, sizeof background_cpus, &background_cpus);
}

}  // namespace flowring
