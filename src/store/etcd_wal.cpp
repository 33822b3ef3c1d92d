// A segment is a sequence of frames, followed by zeros. A frame is a little-endian 64-bit header, a
// Record and padding. The header has the Record's size in bits 0-55, and the padding's in 56-58.

#include "store/etcd_wal.h"

#include <algorithm>
#include <climits>
#include <cstring>
#include <set>

#include "base/text_file.h"
#include "store/etcd_wal.pb.h"

namespace flowring {
namespace {

constexpr std::int64_t kEntryType = 2;
constexpr std::int64_t kSnapshotType = 5;
constexpr unsigned kSizeBitCount = 56;
constexpr std::uint64_t kPaddingMask = 7;
/// etcd begins a new segment after 64 MB.
constexpr std::size_t kMaxSegmentBytes = INT_MAX;

}  // namespace

WalSegmentEnd parse_wal_segment(std::string_view bytes) {
  WalSegmentEnd end;
  for (std::uint64_t header = 0; bytes.size() >= sizeof(header);) {
    std::memcpy(&header, bytes.data(), sizeof(header));
    bytes.remove_prefix(sizeof(header));
    const std::size_t record_size = header & ((std::uint64_t{1} << kSizeBitCount) - 1);
    const std::size_t padded_size = record_size + ((header >> kSizeBitCount) & kPaddingMask);
    etcd_wal::Record record;
    if (record_size == 0 || padded_size > bytes.size() ||
        !record.ParseFromArray(bytes.data(), static_cast<int>(record_size))) {
      break;
    }
    bytes.remove_prefix(padded_size);
    if (record.type() == kEntryType) {
      etcd_wal::Entry entry;
      if (!entry.ParseFromString(record.data())) break;
      end.last_entry = {entry.term(), entry.index()};  // It replaces those from its index on.
    } else if (record.type() == kSnapshotType) {
      etcd_wal::Snapshot snapshot;
      if (!snapshot.ParseFromString(record.data())) break;
      end.newest_snapshot = std::max(end.newest_snapshot, {snapshot.term(), snapshot.index()});
    }
  }
  return end;
}

RaftPosition read_raft_log_end(const std::filesystem::path& wal_directory) {
  // A name begins with a sequence number of fixed width.
  std::set<std::filesystem::path, std::greater<>> paths;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(wal_directory)) {
    if (path.extension() == ".wal") paths.insert(path);
  }
  RaftPosition position;
  for (const std::filesystem::path& path : paths) {
    const WalSegmentEnd end = parse_wal_segment(read_text_file(path, kMaxSegmentBytes));
    position = std::max({position, end.newest_snapshot, end.last_entry.value_or(position)});
    if (end.last_entry) break;
  }
  return position;
}

}  // namespace flowring
