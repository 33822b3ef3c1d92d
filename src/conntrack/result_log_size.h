#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace flowring {

/// Of one entry of a ResultLog, with its share of the container.
inline constexpr std::size_t kBytesPerLoggedResult = 42;
inline constexpr std::size_t kRecordsPerLoggedResult = 12;

/// Returns the limit of a card's ResultLog. The log grows only with the rate of writes.
constexpr std::size_t compute_max_result_count(std::uint64_t record_limit) {
  return std::clamp<std::size_t>(record_limit / kRecordsPerLoggedResult, 360'000, 5'800'000);
}

}  // namespace flowring
