#include "cli/launcher/machine.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "daemon/host_memory.h"
#include "daemon/process_resources.h"

namespace flowring {
namespace {

using std::filesystem::path;

/// The load average alone outlasts a build that has ended, and the runnable count alone is noisy.
bool is_overloaded(const path& root) {
  double load_average = 0;
  double longer_average = 0;
  double runnable_count = 0;
  std::ifstream(root / "proc/loadavg") >> load_average >> longer_average >> longer_average >>
      runnable_count;
  return std::min(load_average, runnable_count) >
         static_cast<double>(::sysconf(_SC_NPROCESSORS_CONF));
}

/// A missing file, or the value "max", fails the extraction and sets no limit.
void apply_cgroup_limits(const path& directory, Machine& machine) {
  std::int64_t quota_us = 0;
  std::int64_t period_us = 0;
  std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
  std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
  std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  if (quota_us > 0 && period_us > 0) {
    machine.core_count = std::clamp<std::int64_t>(quota_us / period_us, 1, machine.core_count);
  }
}

}  // namespace

Machine inspect_machine(const path& root) {
  Machine machine;
  machine.cpus = get_thread_cpus();
  machine.core_count = machine.cpus.size();
  const HostMemory memory = HostMemoryReader(root).read_memory();
  machine.available_memory_bytes = memory.available_bytes;
  machine.memory_limit_bytes = memory.limit_bytes;
  machine.is_overloaded = is_overloaded(root);
  for (const path& directory : list_cgroup_directories(root))
    apply_cgroup_limits(directory, machine);
  return machine;
}

}  // namespace flowring
