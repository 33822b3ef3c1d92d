// The MetadataStore contract, run against SQLite and against three etcd members.

#include <atomic>
#include <map>
#include <thread>

#include <gmock/gmock.h>

#include "store_fixtures.h"

namespace flowring::store_testing {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StoreContractTest : public testing::TestWithParam<std::string> {
 protected:
  /// Opens another instance of this test's store.
  std::unique_ptr<MetadataStore> open_store() const {
    const std::filesystem::path path = directory_.get_path("store");
    if (GetParam() == "sqlite") {
      return open_sqlite_store(path);
    }
    static const EtcdCluster cluster(3);
    EtcdConfig config = cluster.get_config();
    config.key_prefix = path.string() + "/";
    config.request_timeout = config.retry_timeout;  // A retry could turn kConflict into kUnknown.
    return open_etcd_store(config);
  }

  static StoredValue make_entry(LogIndex index) { return {index, std::to_string(index)}; }

  void append_entries(LogIndex first_index, LogIndex last_index) {
    for (LogIndex index = first_index; index <= last_index; ++index) {
      const AppendResult result = store_->append_entry(index, make_entry(index).bytes);
      ASSERT_EQ(result.outcome, AppendOutcome::kCommitted) << result.error_message;
    }
  }

  void expect_conflicts(std::initializer_list<LogIndex> indexes) {
    for (const LogIndex index : indexes) {
      EXPECT_EQ(store_->append_entry(index, make_entry(index).bytes).outcome,
                AppendOutcome::kConflict)
          << "index=" << index;
    }
  }

  TemporaryDirectory directory_;
  std::unique_ptr<MetadataStore> store_ = open_store();
};

INSTANTIATE_TEST_SUITE_P(, StoreContractTest, testing::Values("sqlite", "etcd"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(StoreContractTest, chunk_survives_a_snapshot_and_a_deletion_at_another_index) {
  const std::string key("\xFF\0k", 3);
  const std::string bytes(32 << 10, '\0');
  store_->put_chunk(key, "corrupt");
  store_->put_chunk(key, bytes);
  store_->put_chunk(key + "2", "other");
  append_entries(1, 2);
  store_->save_snapshot(2, "snapshot");
  store_->delete_chunk(key, 1);
  EXPECT_EQ(open_store()->get_chunk(key), bytes);
  store_->delete_chunk(key, 2);
  EXPECT_EQ(store_->get_chunk(key), "");
  EXPECT_THAT(store_->list_chunk_keys(), ElementsAre(key + "2"));
}

TEST_P(StoreContractTest, NewStoreIsEmpty) {
  const LogSuffix suffix = store_->read_log(1);
  EXPECT_EQ(suffix.last_index, 0);
  EXPECT_THAT(suffix.entries, IsEmpty());
  EXPECT_FALSE(suffix.snapshot);
}

TEST_P(StoreContractTest, AppendsOnlyAtTheNextIndex) {
  expect_conflicts({2});
  append_entries(1, 2);
  expect_conflicts({1, 2, 4});
  EXPECT_EQ(store_->append_entry(2, "other").outcome, AppendOutcome::kConflict);
  EXPECT_THAT(store_->read_log(1).entries, ElementsAre(make_entry(1), make_entry(2)));
}

TEST_P(StoreContractTest, ReadsFromAnyIndexAfterReopening) {
  append_entries(1, 230);
  store_.reset();
  store_ = open_store();
  const LogSuffix suffix = store_->read_log(9);
  ASSERT_EQ(suffix.entries.size(), 222);
  for (LogIndex index = 9; index <= 230; ++index) {
    EXPECT_EQ(suffix.entries[index - 9], make_entry(index));
  }
  EXPECT_THAT(store_->read_log(500).entries, IsEmpty());
  EXPECT_EQ(store_->read_log(500).last_index, 230);
}

TEST_P(StoreContractTest, SnapshotReplacesCompactedEntries) {
  append_entries(1, 4);
  ASSERT_TRUE(store_->save_snapshot(3, "state"));
  for (const LogIndex first_index : {1, 3, 4}) {
    const LogSuffix suffix = open_store()->read_log(first_index);
    EXPECT_EQ(suffix.snapshot.has_value(), first_index <= 3);
    EXPECT_THAT(suffix.entries, ElementsAre(make_entry(4)));
  }
  EXPECT_FALSE(store_->save_snapshot(2, "older"));
  EXPECT_FALSE(store_->save_snapshot(3, "same index"));
  EXPECT_EQ(store_->read_log(1).snapshot, (StoredValue{3, "state"}));
}

TEST_P(StoreContractTest, CompactedIndexIsNeverFreeAgain) {
  append_entries(1, 3);
  ASSERT_TRUE(store_->save_snapshot(3, "state"));
  expect_conflicts({1, 2, 3, 5});
  append_entries(4, 4);
}

TEST_P(StoreContractTest, SnapshotBeyondTheLastIndexRestoresTheStore) {
  ASSERT_TRUE(store_->save_snapshot(10, "from an empty store"));
  append_entries(11, 11);
  ASSERT_TRUE(store_->save_snapshot(20, "from an outdated store"));
  EXPECT_EQ(store_->read_log(1).last_index, 20);
  expect_conflicts({1, 12, 20});
  append_entries(21, 21);
  EXPECT_THAT(store_->read_log(1).entries, ElementsAre(make_entry(21)));
}

TEST_P(StoreContractTest, PreservesBinaryValuesOfEverySize) {
  LogIndex index = 0;
  for (const std::size_t size : {0, 1, 2, 3, 32768, 32769, 524288, 524289, 6000000}) {
    SCOPED_TRACE(size);
    const StoredValue entry{++index, make_bytes(size)};
    ASSERT_EQ(store_->append_entry(index, entry.bytes).outcome, AppendOutcome::kCommitted);
    EXPECT_EQ(store_->append_entry(index, make_bytes(size, 1)).outcome, AppendOutcome::kConflict);
    EXPECT_TRUE(store_->read_log(index).entries == std::vector{entry});
    const StoredValue snapshot{index, make_bytes(size, 2)};
    ASSERT_TRUE(store_->save_snapshot(index, snapshot.bytes));
    EXPECT_FALSE(store_->save_snapshot(index, entry.bytes));
    EXPECT_TRUE(store_->read_log(1).snapshot == snapshot);
  }
}

TEST_P(StoreContractTest, RejectsInvalidArguments) {
  const std::string oversized(kMaxStoreValueBytes + 1, 'x');
  EXPECT_THROW(store_->append_entry(0, "x"), std::invalid_argument);
  EXPECT_THROW(store_->append_entry(1, oversized), std::invalid_argument);
  EXPECT_THROW(store_->save_snapshot(1, oversized), std::invalid_argument);
  EXPECT_THROW(store_->save_snapshot(~LogIndex{0}, "x"), std::invalid_argument);
  EXPECT_THROW(store_->read_log(0), std::invalid_argument);
  EXPECT_EQ(store_->read_log(1).last_index, 0);
}

TEST_P(StoreContractTest, ConcurrentWritersHaveOneWinnerPerIndex) {
  constexpr LogIndex kLastIndex = 40;
  std::vector<std::vector<StoredValue>> commits(3);
  std::vector<std::jthread> writers;
  for (std::size_t writer = 0; writer < commits.size(); ++writer) {
    writers.emplace_back([&commits, writer, store = open_store()] {
      for (LogIndex index = 1; index <= kLastIndex; ++index) {
        const std::string bytes = make_bytes(index % 4 == 0 ? 40000 : 10, writer);
        if (store->append_entry(index, bytes).outcome == AppendOutcome::kCommitted) {
          commits[writer].push_back({index, bytes});
        }
      }
    });
  }
  writers.clear();
  const std::vector<StoredValue> entries = store_->read_log(1).entries;
  ASSERT_EQ(entries.size(), kLastIndex);
  EXPECT_EQ(commits[0].size() + commits[1].size() + commits[2].size(), kLastIndex);
  for (const std::vector<StoredValue>& writer_commits : commits) {
    for (const StoredValue& commit : writer_commits) {
      EXPECT_TRUE(entries[commit.index - 1] == commit) << "index=" << commit.index;
    }
  }
}

TEST_P(StoreContractTest, ReadDuringCompactionHasNoGap) {
  constexpr LogIndex kLastIndex = 35;  // Fewer snapshots than a read has attempts.
  constexpr std::size_t kSize = 40000;
  std::atomic<bool> is_writing = true;
  const std::jthread writer([&is_writing, store = open_store()] {
    for (LogIndex index = 1; index <= kLastIndex; ++index) {
      store->append_entry(index, make_bytes(kSize, index));
      if (index % 5 == 0) {
        store->save_snapshot(index - 1, make_bytes(kSize, index - 1));
      }
    }
    is_writing = false;
  });
  while (is_writing) {
    const LogSuffix suffix = store_->read_log(1);
    LogIndex index = suffix.snapshot ? suffix.snapshot->index : 0;
    ASSERT_TRUE(!suffix.snapshot || suffix.snapshot->bytes == make_bytes(kSize, index));
    for (const StoredValue& entry : suffix.entries) {
      ++index;
      ASSERT_TRUE(entry == (StoredValue{index, make_bytes(kSize, index)}));
    }
    ASSERT_EQ(index, suffix.last_index);
  }
  EXPECT_EQ(store_->read_log(1).last_index, kLastIndex);
}

}  // namespace
}  // namespace flowring::store_testing
