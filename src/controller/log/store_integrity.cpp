#include "controller/log/store_integrity.h"

#include <fmt/core.h>

#include "cluster/log_codec.h"

namespace flowring {
namespace {

std::string serialize_checksum(std::uint64_t checksum) {
  proto::SnapshotChecksum message;
  message.set_checksum(checksum);
  return message.SerializeAsString();
}

bool is_snapshot_intact(const StoredValue& snapshot) {
  const std::string_view bytes = snapshot.bytes;
  // Earlier releases stored no checksum, and began with the tag of `format_version` or
  // `annotation`.
  if (bytes.starts_with("\x08") || bytes.starts_with("\xC2\x02")) {
    proto::Snapshot message;
    return message.ParseFromString(snapshot.bytes) && message.version() == snapshot.index;
  }
  const std::size_t checksum_size = serialize_checksum(0).size();
  return bytes.size() > checksum_size &&
         bytes == add_snapshot_checksum(snapshot.index, bytes.substr(checksum_size));
}

/// `history_hash` covers the entry's other bytes. Serializing them again could reorder fields that
/// this build does not know.
bool is_entry_intact(const StoredValue& entry) {
  proto::LogEntry message;
  if (!message.ParseFromString(entry.bytes) || message.version() != entry.index) {
    return false;
  }
  proto::LogEntry hash_field;
  hash_field.set_history_hash(message.history_hash());
  const std::size_t offset = entry.bytes.find(hash_field.SerializeAsString());
  return offset != std::string::npos &&
         compute_stable_hash(std::string(entry.bytes).erase(offset, hash_field.ByteSizeLong())) ==
             message.history_hash();
}

void check_integrity(bool is_intact, std::string_view value_name, LogIndex index) {
  if (!is_intact) {
    throw StoreCorruptionError(
        fmt::format("the {} at log index={} is damaged or missing", value_name, index));
  }
}

}  // namespace

std::string add_snapshot_checksum(LogIndex index, std::string_view snapshot_bytes) {
  return serialize_checksum(compute_stable_hash(snapshot_bytes) ^ index).append(snapshot_bytes);
}

void verify_log_suffix(const LogSuffix& suffix, LogIndex first_index) {
  LogIndex next_index = first_index;
  if (suffix.snapshot) {
    check_integrity(is_snapshot_intact(*suffix.snapshot), "snapshot", suffix.snapshot->index);
    next_index = suffix.snapshot->index + 1;
  }
  for (const StoredValue& entry : suffix.entries) {
    check_integrity(entry.index == next_index && is_entry_intact(entry), "entry", next_index);
    ++next_index;
  }
  check_integrity(std::max(first_index, suffix.last_index + 1) == next_index, "entry", next_index);
}

}  // namespace flowring
