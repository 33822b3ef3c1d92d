#pragma once

#include <cstdint>
#include <limits>
#include <stdexcept>
#include <string_view>

#include <fmt/core.h>

#include "store/metadata_store.h"

namespace flowring::store_internal {

/// SQLite's integers are signed.
inline constexpr LogIndex kMaxLogIndex = std::numeric_limits<std::int64_t>::max() - 1;

inline void validate_index(LogIndex index) {
  if (index == 0 || index > kMaxLogIndex) {
    throw std::invalid_argument(
        fmt::format("log index={} must be between 1 and {}", index, kMaxLogIndex));
  }
}

inline void validate_value(LogIndex index, std::string_view bytes) {
  validate_index(index);
  if (bytes.size() > kMaxStoreValueBytes) {
    throw std::invalid_argument(
        fmt::format("the value at log index={} has {} bytes; the limit is {}", index, bytes.size(),
                    kMaxStoreValueBytes));
  }
}

inline void validate_format_version(int format_version, int max_format_version,
                                    std::string_view store_name) {
  if (format_version < 1) {
    throw StoreFormatError(fmt::format("{} is not a Flowring metadata store", store_name));
  }
  if (format_version > max_format_version) {
    throw StoreFormatError(fmt::format(
        "{} has format version {}, but this build supports versions up to {}; upgrade Flowring",
        store_name, format_version, max_format_version));
  }
}

}  // namespace flowring::store_internal
