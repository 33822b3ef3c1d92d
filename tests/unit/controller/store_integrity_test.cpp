#include "controller/log/store_integrity.h"

#include "cluster/log.pb.h"
#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

class StoreIntegrityTest : public ClusterFixture {
 protected:
  void SetUp() override {
    config_.partition_count = 8;
    start_cluster(3);
    const RingVersion version = get_state().get_version();
    snapshot_bytes_ = get_state().serialize_snapshot();
    suffix_.snapshot = {version, add_snapshot_checksum(version, snapshot_bytes_)};
    run_command(LoadPolicyCommand{"second"});
    suffix_.last_index = store_.get_last_version();
    for (LogIndex index = version + 1; index <= suffix_.last_index; ++index) {
      suffix_.entries.push_back({index, store_.entries[index - 1]});
    }
    ASSERT_GE(suffix_.entries.size(), 2);
    verify_log_suffix(suffix_, 1);
  }

  std::string snapshot_bytes_;
  LogSuffix suffix_;
};

TEST_F(StoreIntegrityTest, every_flipped_bit_is_detected) {
  for (std::string* bytes : {&suffix_.snapshot.value().bytes, &suffix_.entries.back().bytes}) {
    for (char& byte : *bytes) {
      const char original_byte = byte;
      for (int bit_index = 0; bit_index < 8; ++bit_index) {
        byte = static_cast<char>(original_byte ^ (1 << bit_index));
        ASSERT_THROW(verify_log_suffix(suffix_, 1), StoreCorruptionError);
      }
      byte = original_byte;
    }
  }
}

TEST_F(StoreIntegrityTest, missing_values_are_detected) {
  for (std::ptrdiff_t index = 0; index < std::ssize(suffix_.entries); ++index) {
    LogSuffix suffix = suffix_;
    suffix.entries.erase(suffix.entries.begin() + index);
    EXPECT_THROW(verify_log_suffix(suffix, 1), StoreCorruptionError);
  }
  suffix_.snapshot.reset();
  EXPECT_THROW(verify_log_suffix(suffix_, 1), StoreCorruptionError);
}

TEST_F(StoreIntegrityTest, snapshots_of_earlier_releases_are_accepted) {
  // They have no checksum, and begin with the annotation if they have one.
  proto::Snapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(snapshot_bytes_));
  proto::Snapshot annotation;
  annotation.set_allocated_annotation(snapshot.release_annotation());
  for (const std::string& prefix : {std::string(), annotation.SerializeAsString()}) {
    suffix_.snapshot.value().bytes = prefix + snapshot.SerializeAsString();
    EXPECT_NO_THROW(verify_log_suffix(suffix_, 1));
  }
}

}  // namespace
}  // namespace flowring::test
