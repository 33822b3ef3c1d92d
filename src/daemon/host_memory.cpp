#include "daemon/host_memory.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace flowring {

using std::filesystem::path;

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

std::uint64_t read_private_bytes(pid_t pid) {
  std::uint64_t mapped_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::uint64_t shared_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped_page_count >> resident_page_count >>
      shared_page_count;
  return (resident_page_count - shared_page_count) * static_cast<std::uint64_t>(::getpagesize());
}

HostMemoryReader::HostMemoryReader(const path& root) : meminfo_path_(root / "proc/meminfo") {
  for (const path& directory : list_cgroup_directories(root)) {
    for (const char* file_name : {"memory.max", "memory.limit_in_bytes"}) {
      if (std::ifstream(directory / file_name)) limit_paths_.push_back(directory / file_name);
    }
  }
}

HostMemory HostMemoryReader::read_memory() const {
  HostMemory memory;
  for (const path& limit_path : limit_paths_) {
    // The value "max" fails the extraction and sets no limit.
    if (std::uint64_t limit = 0; std::ifstream(limit_path) >> limit) {
      memory.limit_bytes = std::min(memory.limit_bytes, limit);
    }
  }
  std::ifstream input(meminfo_path_);
  std::uint64_t kibibytes = 0;
  for (std::string word; kibibytes == 0 && input >> word;) {
    if (word == "MemAvailable:") input >> kibibytes;
  }
  memory.available_bytes = std::min(kibibytes * 1024, memory.limit_bytes);
  return memory;
}

}  // namespace flowring
