#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <vector>

namespace flowring {

/// Returns the directories of this process's cgroups (version 1 or 2) and of their ancestors.
std::vector<std::filesystem::path> list_cgroup_directories(const std::filesystem::path& root);

/// Returns the resident memory of `pid` that is neither a file's nor shared.
std::uint64_t read_private_bytes(pid_t pid);

struct HostMemory {
  /// At most `limit_bytes`.
  std::uint64_t available_bytes = 0;
  /// Of the cgroups. It includes the memory that is in use.
  std::uint64_t limit_bytes = UINT64_MAX;
};

/// Reads /proc and the cgroups below `root`. It finds the files once, so a reading is cheap.
class HostMemoryReader {
 public:
  explicit HostMemoryReader(const std::filesystem::path& root = "/");

  HostMemory read_memory() const;

 private:
  std::filesystem::path meminfo_path_;
  std::vector<std::filesystem::path> limit_paths_;
};

}  // namespace flowring
