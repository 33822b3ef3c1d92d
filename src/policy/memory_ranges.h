#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace flowring::policy {

/// The heap memory that the lookups of a structure read.
using MemoryRanges = std::vector<std::span<const std::byte>>;

void append_memory(MemoryRanges& ranges, const auto&... vectors) {
  (ranges.push_back(std::as_bytes(std::span(vectors))), ...);
}

}  // namespace flowring::policy
