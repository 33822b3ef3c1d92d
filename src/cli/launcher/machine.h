#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace flowring {

/// The resources that this process may use.
struct Machine {
  std::vector<int> cpus;
  /// The size of `cpus`, or less if a cgroup limits CPU time.
  std::uint32_t core_count = 1;
  std::uint64_t available_memory_bytes = 0;
  /// Of the cgroups. It includes the memory that is in use.
  std::uint64_t memory_limit_bytes = UINT64_MAX;
  /// The etcd members that run beside the cards. inspect_machine() leaves it 0.
  std::uint32_t etcd_member_count = 0;
  /// Whether other work already occupies every CPU.
  bool is_overloaded = false;
};

/// Reads the affinity mask, and /proc and the cgroups (version 1 or 2) below `root`.
Machine inspect_machine(const std::filesystem::path& root = "/");

}  // namespace flowring
