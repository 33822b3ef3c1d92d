// Keys, below EtcdConfig::key_prefix. Numbers have 20 digits, so byte order is numeric order.
//
//   format                                kFormatVersion
//   last-index, snapshot-index            a number; absent means 0
//   entries/INDEX, snapshot               a record: WRITE_ID, the size, and the bytes if they are
//   few entry-chunks/INDEX/WRITE_ID/OFFSET    the bytes of a larger entry
//   snapshot-chunks/INDEX/WRITE_ID/OFFSET
//   set-chunks/KEY                        the value of put_chunk()
//
// Chunks are written first, and one conditional transaction then publishes their record. Safety
// rests on those transactions alone: the store uses no watch, lease or lock, and no write depends
// on a read, which in etcd 3.4 can be stale.

#include <algorithm>
#include <charconv>
#include <random>

#include <fmt/core.h>

#include "store/etcd_client.h"
#include "store/etcd_messages.h"
#include "store/validation.h"

namespace flowring {
namespace store_internal {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::string_view kTransactionPath = "/v3/kv/txn";
constexpr std::string_view kFormat = "format";
constexpr std::string_view kLastIndex = "last-index";
constexpr std::string_view kSnapshotIndex = "snapshot-index";
constexpr std::string_view kSnapshot = "snapshot";
constexpr std::string_view kEntries = "entries/";
constexpr std::string_view kEntryChunks = "entry-chunks/";
constexpr std::string_view kSnapshotChunks = "snapshot-chunks/";
constexpr std::string_view kSetChunks = "set-chunks/";
constexpr std::string_view kSetChunksEnd = "set-chunks0";

constexpr std::size_t kNumberLength = 20;
/// Another instance's append can wait for one chunk.
constexpr std::size_t kChunkBytes = std::size_t{128} << 10U;
/// These sizes keep a response below etcd's limit of 4 MiB.
constexpr std::size_t kMaxInlineBytes = std::size_t{32} << 10U;
constexpr std::size_t kEntriesPerPage = 100;
/// A read restarts if a concurrent snapshot deletes what it is reading.
constexpr int kMaxReadAttemptCount = 8;

std::string format_number(std::uint64_t number) {
  return fmt::format("{:0{}}", number, kNumberLength);
}

template <typename Number = std::uint64_t>
Number parse_number(std::string_view text) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw StoreCorruptionError(fmt::format("etcd holds \"{}\" where a Flowring store has a number",
                                           text.substr(0, kNumberLength)));
  }
  return number;
}

/// Identifies one call's write, so that a repeated request recognizes its own earlier commit.
std::string generate_write_id() {
  std::random_device device;
  return format_number(std::uniform_int_distribution<std::uint64_t>()(device));
}

/// A value was deleted between two requests of one read.
class MissingValueError : public StoreError {
 public:
  explicit MissingValueError(const std::string& key)
      : StoreError(fmt::format("etcd key {} is missing", key)) {}
};

template <typename Read>
auto retry_read(Read read) {
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return read();
    } catch (const MissingValueError&) {
      if (attempt_count == kMaxReadAttemptCount) {
        throw;
      }
    }
  }
}

class EtcdStore final : public MetadataStore {
 public:
  explicit EtcdStore(const EtcdConfig& config)
      : client_(config),
        key_prefix_(config.key_prefix),
        compacts_history_(config.compacts_history) {
    const std::string key = make_key(kFormat);
    const TransactionResult result = run_transaction(make_format_transaction());
    if (!result.is_condition_true) {
      validate_format_version(parse_number<int>(result.find_value(key).value_or("")),
                              kFormatVersion, fmt::format("etcd key prefix {}", key_prefix_));
    }
  }

  AppendResult append_entry(LogIndex index, std::string_view bytes) override {
    validate_value(index, bytes);
    try {
      return {commit_entry(index, bytes)};
    } catch (const StoreError& error) {
      return {AppendOutcome::kUnknown, error.what()};
    }
  }

  LogSuffix read_log(LogIndex first_index) override {
    validate_index(first_index);
    return retry_read([&] { return read_suffix(first_index); });
  }

  bool save_snapshot(LogIndex index, std::string_view bytes) override {
    validate_value(index, bytes);
    const std::string record = prepare_record(kSnapshotChunks, index, generate_write_id(), bytes);
    const auto make_deletion = [&](std::string_view directory, LogIndex end_index) {
      return make_range_delete(make_key(directory), make_key(directory, end_index));
    };
    // The deletions also collect the chunks of writes that were never published.
    const TransactionResult result = run_transaction(make_advance_transaction(
        kSnapshotIndex, index,
        {make_put(make_key(kSnapshot), record), make_deletion(kSnapshotChunks, index),
         make_deletion(kEntries, index + 1), make_deletion(kEntryChunks, index + 1),
         make_nested_transaction(make_advance_transaction(kLastIndex, index, {})),
         make_nested_transaction(make_format_transaction())}));
    if (compacts_history_) {
      compact_history(result.revision);
    }
    return !result.is_condition_true || result.find_value(make_key(kSnapshot)) == record;
  }

  void put_chunk(std::string_view key, std::string_view bytes) override {
    run_operations({make_put(make_key(kSetChunks).append(key), bytes)});
  }

  std::string get_chunk(std::string_view key) override {
    const std::string full_key = make_key(kSetChunks).append(key);
    return std::string(
        run_operations({make_get(full_key)}, kChunkBytes).find_value(full_key).value_or(""));
  }

  std::vector<std::string> list_chunk_keys() override {
    const std::string prefix = make_key(kSetChunks);
    const TransactionResult result =
        run_operations({make_key_listing(prefix, make_key(kSetChunksEnd))}, kChunkBytes);
    std::vector<std::string> keys;
    keys.reserve(result.key_values.size());
    for (const KeyValue& key_value : result.key_values) {
      keys.push_back(key_value.key.substr(prefix.size()));
    }
    return keys;
  }

  void delete_chunk(std::string_view key, LogIndex last_index) override {
    run_transaction(make_transaction(
        {make_value_condition(make_key(kLastIndex), "EQUAL", format_number(last_index))},
        {make_range_delete(make_key(kSetChunks).append(key), "")}));
  }

 private:
  std::string make_key(std::string_view name) const { return key_prefix_ + std::string(name); }

  std::string make_key(std::string_view directory, LogIndex index) const {
    return make_key(directory) + format_number(index);
  }

  std::string make_chunk_key(std::string_view directory, LogIndex index, std::string_view write_id,
                             std::size_t offset) const {
    return fmt::format("{}/{}/{}", make_key(directory, index), write_id, offset);
  }

  /// Creates the format key, or gets its value.
  Json make_format_transaction() const {
    const std::string key = make_key(kFormat);
    return make_transaction({make_absence_condition(key)},
                            {make_put(key, std::to_string(kFormatVersion))}, {make_get(key)});
  }

  /// Sets the number `name` to `index` and runs `operations`, unless it is at least `index`. The
  /// writes are in the failure branch, because every comparison with an absent key fails.
  Json make_advance_transaction(std::string_view name, LogIndex index,
                                std::vector<Json> operations) const {
    operations.push_back(make_put(make_key(name), format_number(index)));
    return make_transaction(
        {make_value_condition(make_key(name), "GREATER", format_number(index - 1))},
        {make_get(make_key(kSnapshot))}, std::move(operations));
  }

  TransactionResult run_transaction(const Json& transaction, std::size_t max_response_bytes = 0) {
    return parse_transaction_result(
        client_.post_request(kTransactionPath, transaction.dump(), max_response_bytes).body);
  }

  TransactionResult run_operations(std::vector<Json> operations,
                                   std::size_t max_response_bytes = 0) {
    return run_transaction(make_transaction({}, std::move(operations)), max_response_bytes);
  }

  LogIndex get_index(const TransactionResult& result, std::string_view name) const {
    return parse_number(result.find_value(make_key(name)).value_or("0"));
  }

  /// Returns the record for `bytes`, after writing its chunks if it needs any.
  std::string prepare_record(std::string_view chunk_directory, LogIndex index,
                             const std::string& write_id, std::string_view bytes) {
    std::string record = write_id + format_number(bytes.size());
    if (bytes.size() <= kMaxInlineBytes) {
      return record.append(bytes);
    }
    for (std::size_t offset = 0; offset < bytes.size(); offset += kChunkBytes) {
      run_operations({make_put(make_chunk_key(chunk_directory, index, write_id, offset),
                               bytes.substr(offset, kChunkBytes))});
    }
    return record;
  }

  StoredValue resolve_record(std::string_view chunk_directory, LogIndex index,
                             std::string_view record) {
    const std::string_view write_id = record.substr(0, kNumberLength);
    const std::string_view size_text = record.substr(write_id.size(), kNumberLength);
    const std::size_t size = parse_number(size_text);
    std::string bytes(record.substr(write_id.size() + size_text.size()));
    while (bytes.size() < size) {
      const std::string key = make_chunk_key(chunk_directory, index, write_id, bytes.size());
      const TransactionResult result = run_operations({make_get(key)}, kChunkBytes);
      const std::string_view chunk = result.find_value(key).value_or("");
      if (chunk.empty()) {
        throw MissingValueError(key);
      }
      bytes.append(chunk);
    }
    return {index, std::move(bytes)};
  }

  AppendOutcome commit_entry(LogIndex index, std::string_view bytes) {
    const std::string write_id = generate_write_id();
    const std::string entry_key = make_key(kEntries, index);
    const std::string last_index_key = make_key(kLastIndex);
    const Json transaction = make_transaction(
        {index == 1 ? make_absence_condition(last_index_key)
                    : make_value_condition(last_index_key, "EQUAL", format_number(index - 1))},
        {make_put(entry_key, prepare_record(kEntryChunks, index, write_id, bytes)),
         make_put(last_index_key, format_number(index))},
        {make_get(entry_key)});
    const EtcdResponse response = client_.post_request(kTransactionPath, transaction.dump());
    const TransactionResult result = parse_transaction_result(response.body);
    const std::optional<std::string_view> existing = result.find_value(entry_key);
    if (result.is_condition_true || (existing && existing->starts_with(write_id))) {
      return AppendOutcome::kCommitted;
    }
    if (!existing && response.may_be_duplicate) {
      throw StoreError(fmt::format(
          "etcd has no entry at index={}, but an earlier attempt may have written one", index));
    }
    return AppendOutcome::kConflict;
  }

  LogSuffix read_suffix(LogIndex first_index) {
    const TransactionResult bounds =
        run_operations({make_get(make_key(kSnapshotIndex)), make_get(make_key(kLastIndex))});
    LogSuffix suffix;
    suffix.last_index = get_index(bounds, kLastIndex);
    if (get_index(bounds, kSnapshotIndex) >= first_index) {
      suffix.snapshot = read_snapshot();
      if (!suffix.snapshot || suffix.snapshot->index < first_index) {
        throw MissingValueError(make_key(kSnapshot));  // The second read was stale.
      }
      first_index = suffix.snapshot->index + 1;
      suffix.last_index = std::max(suffix.last_index, suffix.snapshot->index);
    }
    while (first_index + suffix.entries.size() <= suffix.last_index) {
      read_page(first_index + suffix.entries.size(), suffix);
    }
    return suffix;
  }

  /// Appends at least one entry to `suffix`, starting at `index`.
  void read_page(LogIndex index, LogSuffix& suffix) {
    const std::string first_key = make_key(kEntries, index);
    const TransactionResult page = run_operations(
        {make_range_get(first_key, make_key(kEntries, suffix.last_index + 1), kEntriesPerPage)},
        kChunkBytes);
    if (page.key_values.empty()) {
      throw MissingValueError(first_key);
    }
    for (const auto& [key, record] : page.key_values) {
      if (key != make_key(kEntries, index)) {
        throw MissingValueError(make_key(kEntries, index));
      }
      suffix.entries.push_back(resolve_record(kEntryChunks, index++, record));
    }
  }

  std::optional<StoredValue> read_snapshot() {
    const TransactionResult result =
        run_operations({make_get(make_key(kSnapshotIndex)), make_get(make_key(kSnapshot))});
    const std::optional<std::string_view> record = result.find_value(make_key(kSnapshot));
    if (!record) {
      return std::nullopt;
    }
    return resolve_record(kSnapshotChunks, get_index(result, kSnapshotIndex), *record);
  }

  void compact_history(const std::string& revision) {
    try {
      client_.post_request("/v3/kv/compaction", Json{{"revision", revision}}.dump());
    } catch (const StoreError&) {
      // The snapshot is saved. The revision is already compacted, or the next snapshot compacts it.
    }
  }

  EtcdClient client_;
  std::string key_prefix_;
  bool compacts_history_;
};

}  // namespace
}  // namespace store_internal

std::unique_ptr<MetadataStore> open_etcd_store(const EtcdConfig& config) {
  return std::make_unique<store_internal::EtcdStore>(config);
}

}  // namespace flowring
