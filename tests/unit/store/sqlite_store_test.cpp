#include <fstream>
#include <future>

#include <SQLiteCpp/SQLiteCpp.h>
#include <gmock/gmock.h>

#include "store_fixtures.h"

namespace flowring::store_testing {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class SqliteStoreTest : public testing::Test {
 protected:
  void execute_sql(const char* text) const {
    SQLite::Database(path_, SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE).exec(text);
  }

  std::string read_file() const {
    std::ifstream file(path_, std::ios::binary);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  void expect_refusal(const std::string& message) const {
    const std::string original_bytes = read_file();
    EXPECT_THAT([&] { open_sqlite_store(path_); },
                ThrowsMessage<StoreFormatError>(HasSubstr(message)));
    EXPECT_TRUE(read_file() == original_bytes);
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path("store.db");
};

TEST_F(SqliteStoreTest, RefusesANewerFormat) {
  open_sqlite_store(path_);
  execute_sql("PRAGMA user_version = 99");
  expect_refusal("format version 99");
}

TEST_F(SqliteStoreTest, RefusesAnotherApplicationsDatabase) {
  execute_sql("CREATE TABLE invoices (amount); PRAGMA user_version = 1");
  expect_refusal("not a Flowring metadata store");
}

TEST_F(SqliteStoreTest, RefusesAFileThatIsNotADatabase) {
  std::ofstream(path_) << std::string(5000, 'x');
  expect_refusal("not a database");
}

TEST_F(SqliteStoreTest, NamesThePathThatCannotBeOpened) {
  EXPECT_THAT([&] { open_sqlite_store(path_ + "/missing/store.db"); },
              ThrowsMessage<StoreError>(HasSubstr("missing/store.db")));
}

TEST_F(SqliteStoreTest, FailedWriteIsAnUnknownOutcome) {
  const auto store = open_sqlite_store(path_);
  execute_sql(
      "CREATE TRIGGER fault BEFORE INSERT ON entries BEGIN SELECT RAISE(ABORT, 'injected'); END");
  const AppendResult result = store->append_entry(1, "entry");
  EXPECT_EQ(result.outcome, AppendOutcome::kUnknown);
  EXPECT_THAT(result.error_message, HasSubstr("injected"));
}

TEST_F(SqliteStoreTest, migrates_a_store_of_format_version_1) {
  execute_sql(R"(
    PRAGMA application_id = 0x464c5257; PRAGMA user_version = 1;
    CREATE TABLE entries (log_index INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
    CREATE TABLE snapshot (log_index INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
    CREATE VIEW bounds AS SELECT snapshot_index,
      COALESCE((SELECT MAX(log_index) FROM entries), snapshot_index) last_index
      FROM (SELECT COALESCE(MAX(log_index), 0) snapshot_index FROM snapshot);
    INSERT INTO snapshot VALUES (7, 'state'); INSERT INTO entries VALUES (8, 'entry'))");
  const auto store = open_sqlite_store(path_);
  const LogSuffix suffix = store->read_log(1);
  EXPECT_EQ(suffix.snapshot, (StoredValue{7, "state"}));
  EXPECT_THAT(suffix.entries, testing::ElementsAre(StoredValue{8, "entry"}));
  EXPECT_TRUE(store->save_snapshot(8, make_bytes(1'000'000)));
  EXPECT_TRUE(store->read_log(1).snapshot == (StoredValue{8, make_bytes(1'000'000)}));
}

TEST_F(SqliteStoreTest, append_commits_in_the_middle_of_a_large_snapshot) {
  const auto store = open_sqlite_store(path_);
  store->append_entry(1, "entry");
  const std::uintmax_t initial_size = std::filesystem::file_size(path_ + "-wal");
  std::future<bool> is_saved = std::async(std::launch::async, [&] {
    return open_sqlite_store(path_)->save_snapshot(1, make_bytes(kMaxStoreValueBytes));
  });
  while (std::filesystem::file_size(path_ + "-wal") < initial_size + 100'000) {
    std::this_thread::yield();
  }
  EXPECT_EQ(store->append_entry(2, "failover").outcome, AppendOutcome::kCommitted);
  EXPECT_FALSE(store->read_log(1).snapshot.has_value());
  EXPECT_TRUE(is_saved.get());
  EXPECT_THAT(store->read_log(1).entries, testing::ElementsAre(StoredValue{2, "failover"}));
}

TEST_F(SqliteStoreTest, CommitsSurviveAKilledProcess) {
  const auto write_and_crash = [&] {
    const auto store = open_sqlite_store(path_);
    store->save_snapshot(1, "state");
    store->append_entry(2, "entry");
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_crash(), testing::KilledBySignal(SIGKILL), "");
  const LogSuffix suffix = open_sqlite_store(path_)->read_log(1);
  EXPECT_EQ(suffix.snapshot, (StoredValue{1, "state"}));
  EXPECT_THAT(suffix.entries, testing::ElementsAre(StoredValue{2, "entry"}));
}

}  // namespace
}  // namespace flowring::store_testing
