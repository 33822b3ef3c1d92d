#include <fstream>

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
