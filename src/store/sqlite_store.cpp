#include <SQLiteCpp/SQLiteCpp.h>
#include <fmt/core.h>
#include <sqlite3.h>

#include "store/metadata_store.h"
#include "store/validation.h"

namespace flowring {
namespace {

using store_internal::validate_value;

constexpr int kApplicationId = 0x464c5257;  // "FLRW"
constexpr int kBusyTimeoutMs = 5000;

constexpr const char* kSchema = R"(
  CREATE TABLE entries (log_index INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
  CREATE TABLE snapshot (log_index INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
  CREATE VIEW bounds AS
    SELECT snapshot_index, COALESCE((SELECT MAX(log_index) FROM entries), snapshot_index) last_index
    FROM (SELECT COALESCE(MAX(log_index), 0) snapshot_index FROM snapshot);
)";

/// Runs `operation`, and rethrows SQLite's errors as those of the store.
template <typename Operation>
auto translate_errors(const std::string& path, Operation operation) {
  try {
    return operation();
  } catch (const SQLite::Exception& error) {
    const std::string message = fmt::format("SQLite store {}: {}", path, error.what());
    if (error.getErrorCode() == SQLITE_NOTADB || error.getErrorCode() == SQLITE_CORRUPT) {
      throw StoreFormatError(message);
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
  }

  AppendResult append_entry(LogIndex index, std::string_view bytes) override {
    validate_value(index, bytes);
    try {
      const bool is_inserted = translate_errors(database_.getFilename(), [&] {
        return insert_value(
            "INSERT INTO entries SELECT ?1, ?2 FROM bounds WHERE ?1 = last_index + 1", index,
            bytes);
      });
      return {is_inserted ? AppendOutcome::kCommitted : AppendOutcome::kConflict};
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
      SQLite::Transaction transaction(database_, SQLite::TransactionBehavior::IMMEDIATE);
      if (!insert_value("INSERT INTO snapshot SELECT ?1, ?2 FROM bounds WHERE ?1 > snapshot_index",
                        index, bytes)) {
        return false;
      }
      database_.exec(
          "DELETE FROM snapshot WHERE log_index < (SELECT snapshot_index FROM bounds);"
          "DELETE FROM entries WHERE log_index <= (SELECT snapshot_index FROM bounds)");
      transaction.commit();
      return true;
    });
  }

  std::optional<StoredValue> load_snapshot() override {
    return translate_errors(database_.getFilename(), [&] { return select_snapshot(1); });
  }

 private:
  /// Creates the schema in an empty database. Leaves any other database unchanged.
  void initialize_schema() {
    SQLite::Transaction transaction(database_, SQLite::TransactionBehavior::IMMEDIATE);
    if (database_.execAndGet("SELECT COUNT(*) FROM sqlite_schema").getInt() == 0) {
      database_.exec(kSchema);
      database_.exec(fmt::format("PRAGMA application_id = {}; PRAGMA user_version = {}",
                                 kApplicationId, kStoreFormatVersion));
    }
    const bool is_store = database_.execAndGet("PRAGMA application_id").getInt() == kApplicationId;
    store_internal::validate_format_version(
        is_store ? database_.execAndGet("PRAGMA user_version").getInt() : 0,
        database_.getFilename());
    transaction.commit();
  }

  /// Runs `statement_text` with ?1 = `index` and ?2 = `bytes`. Returns whether it inserted a row.
  bool insert_value(const char* statement_text, LogIndex index, std::string_view bytes) {
    SQLite::Statement statement(database_, statement_text);
    statement.bind(1, static_cast<std::int64_t>(index));
    // SQLite binds a null pointer as NULL, not as an empty blob.
    statement.bindNoCopy(2, bytes.empty() ? "" : bytes.data(), static_cast<int>(bytes.size()));
    return statement.exec() == 1;
  }

  std::optional<StoredValue> select_snapshot(LogIndex min_index) {
    SQLite::Statement query(database_,
                            "SELECT log_index, bytes FROM snapshot WHERE log_index >= ?");
    query.bind(1, static_cast<std::int64_t>(min_index));
    return query.executeStep() ? std::optional(read_row(query)) : std::nullopt;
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
