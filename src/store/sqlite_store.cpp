#include <SQLiteCpp/SQLiteCpp.h>
#include <fmt/core.h>
#include <sqlite3.h>

#include <array>
#include <filesystem>
#include <mutex>

#include "store/metadata_store.h"
#include "store/validation.h"

namespace flowring {
namespace {

using store_internal::validate_value;

constexpr int kApplicationId = 0x464c5257;  // "FLRW"
constexpr int kFormatVersion = 2;
constexpr int kBusyTimeoutMs = 5000;
constexpr std::size_t kSnapshotChunkBytes = std::size_t{128} << 10U;
/// The database file grows in steps of this size, so most checkpoints need no new disk space.
constexpr int kFileGrowthBytes = 4 << 20;
/// A disk with less space counts as full.
constexpr std::uintmax_t kMinFreeBytes = 16 << 20;
/// Of a write-ahead log.
constexpr int kLogHeaderBytes = 32;

constexpr const char* kVersion1Schema = R"(
  CREATE TABLE entries (log_index INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
  CREATE TABLE snapshot (log_index INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
  CREATE VIEW bounds AS
    SELECT snapshot_index, COALESCE((SELECT MAX(log_index) FROM entries), snapshot_index) last_index
    FROM (SELECT COALESCE(MAX(log_index), 0) snapshot_index FROM snapshot);
)";

/// A snapshot is the chunks with its `write_id`, followed by its own `bytes`.
constexpr const char* kVersion2Migration = R"(
  CREATE TABLE snapshot_chunks (log_index INTEGER, write_id INTEGER, bytes BLOB NOT NULL);
  ALTER TABLE snapshot ADD COLUMN write_id INTEGER;
  CREATE TABLE set_chunks (key BLOB PRIMARY KEY, bytes BLOB NOT NULL);
  PRAGMA user_version = 2;
)";

/// Serializes the writers of this process fairly. SQLite's busy handler only polls, so an append
/// could miss every gap between the chunks of a snapshot.
std::unique_lock<std::mutex> acquire_write_lock() {
  static std::mutex queue_mutex;
  static std::mutex write_mutex;
  const std::lock_guard queue_lock(queue_mutex);
  return std::unique_lock(write_mutex);
}

/// Runs `operation`, and rethrows SQLite's errors as those of the store.
template <typename Operation>
auto translate_errors(const std::string& path, Operation operation) {
  try {
    return operation();
  } catch (const SQLite::Exception& error) {
    const std::string message = fmt::format("SQLite store {}: {}", path, error.what());
    // The statements are constant, so SQLITE_ERROR, such as "no such table", means a damaged
    // schema.
    if (const int code = error.getErrorCode();
        code == SQLITE_NOTADB || code == SQLITE_CORRUPT || code == SQLITE_ERROR) {
      throw StoreCorruptionError(message);
    }
    throw StoreError(message);
  }
}

StoredValue read_row(const SQLite::Statement& query) {
  return {static_cast<LogIndex>(query.getColumn(0).getInt64()), query.getColumn(1).getString()};
}

class SqliteStore final : public MetadataStore {
 public:
  explicit SqliteStore(const std::string& path)
      : database_(path, SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE, kBusyTimeoutMs) {
    // EXTRA syncs the write-ahead log at each commit, and the directory when the schema is created.
    database_.exec("PRAGMA synchronous = EXTRA");
    initialize_schema();
    database_.exec("PRAGMA journal_mode = WAL");
    // Some builds would write zeros over all that a snapshot deletes, while an append waits.
    database_.exec("PRAGMA secure_delete = OFF");
    int growth_bytes = kFileGrowthBytes;
    sqlite3_int64 min_file_size = kFileGrowthBytes;
    sqlite3_file_control(database_.getHandle(), "main", SQLITE_FCNTL_CHUNK_SIZE, &growth_bytes);
    sqlite3_file_control(database_.getHandle(), "main", SQLITE_FCNTL_SIZE_HINT, &min_file_size);
  }

  // Closing deletes the write-ahead log, and a full disk would not return its blocks. Its frames
  // must go in any case, because they would corrupt a database file that is restored from a backup.
  ~SqliteStore() override {
    std::error_code error;
    int keeps_log =
        std::filesystem::space(database_.getFilename(), error).available < kMinFreeBytes ? 1 : 0;
    sqlite3_file_control(database_.getHandle(), "main", SQLITE_FCNTL_PERSIST_WAL, &keeps_log);
    if (keeps_log != 0) invalidate_write_ahead_log();
  }

  AppendResult append_entry(LogIndex index, std::string_view bytes) override {
    validate_value(index, bytes);
    try {
      const bool is_inserted = translate_errors(database_.getFilename(), [&] {
        const std::unique_lock lock = acquire_write_lock();
        return insert_value(
            "INSERT INTO entries SELECT ?1, ?2 FROM bounds WHERE ?1 = last_index + 1", index,
            bytes);
      });
      return {is_inserted ? AppendOutcome::kCommitted : AppendOutcome::kConflict};
    } catch (const StoreCorruptionError&) {
      throw;
    } catch (const StoreError& error) {
      return {AppendOutcome::kUnknown, error.what()};
    }
  }

  LogSuffix read_log(LogIndex first_index) override {
    store_internal::validate_index(first_index);
    return translate_errors(database_.getFilename(), [&] {
      const SQLite::Transaction read_transaction(database_);
      LogSuffix suffix;
      suffix.snapshot = select_snapshot(first_index);
      suffix.last_index = database_.execAndGet("SELECT last_index FROM bounds").getInt64();
      SQLite::Statement query(
          database_,
          "SELECT log_index, bytes FROM entries WHERE log_index >= ? ORDER BY log_index");
      query.bind(1, static_cast<std::int64_t>(first_index));
      while (query.executeStep()) {
        suffix.entries.push_back(read_row(query));
      }
      return suffix;
    });
  }

  bool save_snapshot(LogIndex index, std::string_view bytes) override {
    validate_value(index, bytes);
    return translate_errors(database_.getFilename(), [&] {
      const std::int64_t write_id = database_.execAndGet("SELECT random()").getInt64();
      const std::string statement =
          fmt::format("INSERT INTO snapshot_chunks VALUES ({}, {}, ?)", index, write_id);
      for (; bytes.size() > kSnapshotChunkBytes; bytes.remove_prefix(kSnapshotChunkBytes)) {
        write_chunk(statement, {bytes.substr(0, kSnapshotChunkBytes)});
      }
      return publish_snapshot(index, write_id, bytes);
    });
  }

  void put_chunk(std::string_view key, std::string_view bytes) override {
    write_chunk("INSERT OR REPLACE INTO set_chunks VALUES (?, ?)", {key, bytes});
  }

  std::string get_chunk(std::string_view key) override {
    auto values = run_statement("SELECT bytes FROM set_chunks WHERE key = ?", {key});
    return values.empty() ? "" : std::move(values[0]);
  }

  std::vector<std::string> list_chunk_keys() override {
    return run_statement("SELECT key FROM set_chunks", {});
  }

  void delete_chunk(std::string_view key, LogIndex last_index) override {
    write_chunk(
        fmt::format("DELETE FROM set_chunks WHERE key = ? AND {} = (SELECT last_index FROM bounds)",
                    last_index),
        {key});
  }

 private:
  using Blobs = std::initializer_list<std::string_view>;

  /// Empties the write-ahead log but keeps its blocks: SQLite ignores a log without a valid header.
  /// Does nothing unless this is the only connection, and the database file has every frame.
  void invalidate_write_ahead_log() noexcept {
    sqlite3* const handle = database_.getHandle();
    sqlite3_busy_timeout(handle, 0);
    // Any other connection's shared lock refuses this lock, which lasts until the close.
    if (database_.tryExec("PRAGMA locking_mode = EXCLUSIVE; BEGIN IMMEDIATE; COMMIT") !=
        SQLITE_OK) {
      return;
    }
    // Unlike a passive checkpoint, this fails unless it has copied and synced all frames.
    if (sqlite3_wal_checkpoint_v2(handle, "main", SQLITE_CHECKPOINT_FULL, nullptr, nullptr) !=
        SQLITE_OK) {
      return;
    }
    sqlite3_file* log = nullptr;
    sqlite3_file_control(handle, "main", SQLITE_FCNTL_JOURNAL_POINTER, static_cast<void*>(&log));
    if (log == nullptr || log->pMethods == nullptr) return;
    constexpr std::array<char, kLogHeaderBytes> kEmptyHeader{};
    log->pMethods->xWrite(log, kEmptyHeader.data(), kLogHeaderBytes, 0);
    log->pMethods->xSync(log, SQLITE_SYNC_FULL);
  }

  /// Returns the first column of the result.
  std::vector<std::string> run_statement(const std::string& text, Blobs parameters) {
    return translate_errors(database_.getFilename(), [&] {
      SQLite::Statement statement(database_, text);
      int index = 0;
      for (const std::string_view blob : parameters) {
        statement.bindNoCopy(++index, blob.data(), static_cast<int>(blob.size()));
      }
      std::vector<std::string> values;
      while (statement.executeStep()) {
        values.push_back(statement.getColumn(0).getString());
      }
      return values;
    });
  }

  void write_chunk(const std::string& statement, Blobs parameters) {
    std::unique_lock lock = acquire_write_lock();
    run_statement(statement, parameters);
    lock.unlock();
    // An automatic checkpoint would run under the lock, or in an append.
    run_statement("PRAGMA wal_checkpoint(PASSIVE)", {});
  }

  /// Creates or migrates the schema. Leaves any other application's database unchanged.
  void initialize_schema() {
    const std::unique_lock lock = acquire_write_lock();
    SQLite::Transaction transaction(database_, SQLite::TransactionBehavior::IMMEDIATE);
    if (database_.execAndGet("SELECT COUNT(*) FROM sqlite_schema").getInt() == 0) {
      database_.exec(kVersion1Schema);
      database_.exec(
          fmt::format("PRAGMA application_id = {}; PRAGMA user_version = 1", kApplicationId));
    }
    const bool is_store = database_.execAndGet("PRAGMA application_id").getInt() == kApplicationId;
    const int format_version = is_store ? database_.execAndGet("PRAGMA user_version").getInt() : 0;
    store_internal::validate_format_version(format_version, kFormatVersion,
                                            database_.getFilename());
    if (format_version == 1) {
      database_.exec(kVersion2Migration);
    }
    transaction.commit();
  }

  bool publish_snapshot(LogIndex index, std::int64_t write_id, std::string_view last_bytes) {
    const std::unique_lock lock = acquire_write_lock();
    SQLite::Transaction transaction(database_, SQLite::TransactionBehavior::IMMEDIATE);
    if (!insert_value(
            fmt::format(
                "INSERT INTO snapshot SELECT ?1, ?2, {} FROM bounds WHERE ?1 > snapshot_index",
                write_id),
            index, last_bytes)) {
      return false;
    }
    // This also collects the chunks of writes that can no longer be published.
    database_.exec(fmt::format(
        "DELETE FROM snapshot WHERE log_index < {0}; DELETE FROM entries WHERE log_index <= {0};"
        "DELETE FROM snapshot_chunks WHERE log_index <= {0} AND write_id != {1}",
        index, write_id));
    transaction.commit();
    return true;
  }

  /// Runs `statement_text` with ?1 = `index` and ?2 = `bytes`. Returns whether it inserted a row.
  bool insert_value(const std::string& statement_text, LogIndex index, std::string_view bytes) {
    SQLite::Statement statement(database_, statement_text);
    statement.bind(1, static_cast<std::int64_t>(index));
    // SQLite binds a null pointer as NULL, not as an empty blob.
    statement.bindNoCopy(2, bytes.empty() ? "" : bytes.data(), static_cast<int>(bytes.size()));
    return statement.exec() == 1;
  }

  std::optional<StoredValue> select_snapshot(LogIndex min_index) {
    SQLite::Statement query(database_,
                            "SELECT log_index, bytes, write_id FROM snapshot WHERE log_index >= ?");
    query.bind(1, static_cast<std::int64_t>(min_index));
    if (!query.executeStep()) {
      return std::nullopt;
    }
    // `query` is unfinished, so it holds a read transaction.
    SQLite::Statement chunks(database_,
                             "SELECT bytes FROM snapshot_chunks WHERE write_id = ? ORDER BY rowid");
    chunks.bind(1, query.getColumn(2).getInt64());
    std::string first_bytes;
    while (chunks.executeStep()) {
      first_bytes += chunks.getColumn(0).getString();
    }
    StoredValue snapshot = read_row(query);
    snapshot.bytes.insert(0, first_bytes);
    return snapshot;
  }

  SQLite::Database database_;
};

}  // namespace

std::unique_ptr<MetadataStore> open_sqlite_store(const std::filesystem::path& database_path) {
  // SQLite gives a special meaning to the names "", ":memory:" and "file:...".
  const std::string path = (std::filesystem::path(".") / database_path).string();
  return translate_errors(path, [&] { return std::make_unique<SqliteStore>(path); });
}

}  // namespace flowring
