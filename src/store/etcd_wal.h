#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

namespace flowring {

/// The end of a Raft log. The greatest one among the members has every committed entry.
struct RaftPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct WalSegmentEnd {
  std::optional<RaftPosition> last_entry;
  /// A snapshot from the leader replaces the entries, and a local one precedes the last entry.
  RaftPosition newest_snapshot;
};

/// Parses one file of etcd's write-ahead log, up to its first incomplete record.
WalSegmentEnd parse_wal_segment(std::string_view bytes);

/// Returns the end of the log in `wal_directory`, whose member must be stopped. Throws
/// std::runtime_error if a file is unreadable.
RaftPosition read_raft_log_end(const std::filesystem::path& wal_directory);

}  // namespace flowring
