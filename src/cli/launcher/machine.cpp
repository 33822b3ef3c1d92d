#include "cli/launcher/machine.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "daemon/process_resources.h"

namespace flowring {
namespace {

using std::filesystem::path;

std::uint64_t read_available_memory(const path& root) {
  std::ifstream input(root / "proc/meminfo");
  std::uint64_t kibibytes = 0;
  for (std::string word; input >> word;) {
    if (word == "MemAvailable:") input >> kibibytes;
  }
  return kibibytes * 1024;
}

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

/// Returns the directories of this process's cgroups and of their ancestors.
std::vector<path> list_cgroup_directories(const path& root) {
  std::vector<path> directories;
  std::ifstream input(root / "proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string group;
  while (std::getline(input, hierarchy, ':') && std::getline(input, controllers, ':') &&
         std::getline(input, group)) {
    directories.push_back(root / "sys/fs/cgroup" / controllers);
    for (const path& component : path(group).relative_path()) {
      directories.push_back(directories.back() / component);
    }
  }
  return directories;
}

/// A missing file, or the value "max", fails the extraction and sets no limit.
void apply_cgroup_limits(const path& directory, Machine& machine) {
  for (const char* file_name : {"memory.max", "memory.limit_in_bytes"}) {
    if (std::uint64_t limit = 0; std::ifstream(directory / file_name) >> limit) {
      machine.available_memory_bytes = std::min(machine.available_memory_bytes, limit);
      machine.memory_limit_bytes = std::min(machine.memory_limit_bytes, limit);
    }
  }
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
  machine.available_memory_bytes = read_available_memory(root);
  machine.is_overloaded = is_overloaded(root);
  for (const path& directory : list_cgroup_directories(root))
    apply_cgroup_limits(directory, machine);
  return machine;
}

}  // namespace flowring
