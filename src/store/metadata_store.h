#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace flowring {

/// The index of a cluster log entry. The first entry has index 1.
using LogIndex = std::uint64_t;

/// The size limit of an entry or a snapshot. A larger one throws std::invalid_argument.
inline constexpr std::size_t kMaxStoreValueBytes = std::size_t{64} << 20U;

/// The store is unreachable or failed. The operation can be retried.
class StoreError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The store has a newer format, or is not a Flowring store. Retrying does not help.
class StoreFormatError : public StoreError {
 public:
  using StoreError::StoreError;
};

/// The store holds other bytes than were written.
class StoreCorruptionError : public StoreFormatError {
 public:
  using StoreFormatError::StoreFormatError;
};

enum class AppendOutcome {
  /// The entry is durable at the index.
  kCommitted,
  /// The entry was not written: the index is taken, compacted, or beyond the last index plus one.
  kConflict,
  /// The entry may have been written, or may still be. Read the index, or append to it again.
  kUnknown,
};

struct AppendResult {
  AppendOutcome outcome = AppendOutcome::kUnknown;
  /// The cause of kUnknown.
  std::string error_message = {};
};

/// An entry, or a snapshot of the state after the entry at `index`.
struct StoredValue {
  LogIndex index = 0;
  std::string bytes;

  bool operator==(const StoredValue&) const = default;
};

/// A consistent view of the end of the log.
struct LogSuffix {
  /// Present if the requested index is compacted. `entries` then follow the snapshot.
  std::optional<StoredValue> snapshot;
  /// Consecutive entries, up to the last one.
  std::vector<StoredValue> entries;
  /// The store's last index, even if it is below the requested one. 0: the store is empty.
  LogIndex last_index = 0;
};

/// The durable cluster log, over opaque bytes. Every call blocks. An instance is not thread-safe,
/// but any number of instances and processes can share one store. A read returns only committed
/// data, but may miss the newest entries: only append_entry() proves that an index was free.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  /// Writes the entry if and only if `index` is the last index plus one. Throws
  /// StoreCorruptionError, and reports any other store failure as kUnknown.
  virtual AppendResult append_entry(LogIndex index, std::string_view bytes) = 0;

  /// Returns everything from `first_index` (at least 1) onwards. Throws StoreError.
  virtual LogSuffix read_log(LogIndex first_index) = 0;

  /// Atomically replaces the entries up to and including `index` with a snapshot. Returns false and
  /// changes nothing if `index` is already compacted. An `index` beyond the last one becomes the
  /// last index, which restores a store that has lost data. It writes in chunks, and an append
  /// through another instance waits for at most one of them. Throws StoreError.
  virtual bool save_snapshot(LogIndex index, std::string_view bytes) = 0;

  // The chunks of large sets: values of up to 128 KiB that entries name by their keys. Every method
  // throws StoreError.
  virtual void put_chunk(std::string_view key, std::string_view bytes) = 0;
  /// Returns "" for an absent key.
  virtual std::string get_chunk(std::string_view key) = 0;
  virtual std::vector<std::string> list_chunk_keys() = 0;
  /// Does nothing unless `last_index` is the last index.
  virtual void delete_chunk(std::string_view key, LogIndex last_index) = 0;
};

/// Opens or creates a database file in an existing directory. Commits survive power loss.
/// Throws StoreError or StoreFormatError.
std::unique_ptr<MetadataStore> open_sqlite_store(const std::filesystem::path& database_path);

struct EtcdConfig {
  /// Client URLs of the members, such as "https://192.0.2.1:2379".
  std::vector<std::string> endpoints;
  /// Separates the clusters that share one etcd.
  std::string key_prefix = "/flowring/";
  /// How long a small request waits before it also goes to the next endpoint. It doubles after
  /// each round without a response.
  std::chrono::milliseconds request_timeout{50};
  /// How long a request is retried, on each endpoint in turn, before it fails.
  std::chrono::milliseconds retry_timeout{5000};
  /// PEM files for https endpoints. Empty: the system's authorities, and no client certificate.
  std::filesystem::path ca_file = {};
  std::filesystem::path certificate_file = {};
  std::filesystem::path key_file = {};
  /// Permits http endpoints off loopback. Off because anyone on the network could then rewrite the
  /// policy; turn it on only for an isolated test network. See journal/decisions/metadata-store.md.
  bool allows_insecure_http = false;
  /// Discards etcd's revision history after each snapshot, which keeps etcd below its space quota.
  /// Off because it covers every application's keys; turn it on for an etcd that holds only this
  /// cluster's. See journal/decisions/metadata-store.md.
  bool compacts_history = false;
};

/// Connects to etcd's JSON gateway (3.4 or later). Throws StoreError if no quorum answers within
/// `retry_timeout`, StoreFormatError, or std::invalid_argument for an invalid `config`.
std::unique_ptr<MetadataStore> open_etcd_store(const EtcdConfig& config);

}  // namespace flowring
