#pragma once

#include <string>
#include <string_view>

#include "store/metadata_store.h"

namespace flowring {

/// Returns the stored form of the snapshot at `index`, which is still a valid snapshot.
std::string add_snapshot_checksum(LogIndex index, std::string_view snapshot_bytes);

/// Throws StoreCorruptionError unless `suffix`, the result of a read from `first_index`, has no gap
/// and matches its checksums.
void verify_log_suffix(const LogSuffix& suffix, LogIndex first_index);

}  // namespace flowring
