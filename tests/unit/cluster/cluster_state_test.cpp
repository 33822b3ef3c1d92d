#include <random>

#include <gmock/gmock.h>

#include "base/device_path_id.h"
#include "cluster/log.pb.h"
#include "unit/cluster/test_log.h"

namespace flowring::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(AssignmentTableTest, matches_a_flat_array_after_random_updates) {
  constexpr std::uint32_t kCount = 512;
  std::mt19937 random(1);
  AssignmentTable table(kCount);
  std::vector<RingVersion> expected_terms(kCount);
  for (int update_index = 0; update_index < 300; ++update_index) {
    const PartitionId begin = random() % kCount;
    const PartitionId end = begin + 1 + random() % (kCount - begin);
    table.update_range({begin, end}, [](Assignment& assignment) { ++assignment.term; });
    for (PartitionId partition = 0; partition < kCount; ++partition) {
      expected_terms[partition] += partition >= begin && partition < end ? 1 : 0;
      ASSERT_EQ(table.get_run(partition).assignment.term, expected_terms[partition]);
    }
  }
}

TEST(ClusterStateTest, snapshot_replaces_entries_and_names_what_changed) {
  TestLog log;
  ClusterState state;
  state.apply_entry(log.get_entry(1));
  log.commit_failure(kA);
  const std::vector<Token> tokens{{2, 4, false}, {3, 1, false}, {9, 2, true}};
  log.commit_entry([](EntryBuilder& builder) { builder.set_tokens({{3, 1}, {7, 2}, {9, 3}}, 5); });
  log.commit_entry([&](EntryBuilder& builder) {
    builder.add_step({StepKind::kRepair, {3, 7}, kA, kC});
    builder.set_tokens(tokens, 6);
    builder.set_settings(apply_setting_values({}, {{"udp_port_5060_timeout_ms", "9000"}}));
    builder.stage_policy("\xff not UTF-8");
  });

  const StateChange change = state.apply_snapshot(log.get_state().serialize_snapshot());
  EXPECT_THAT(change.partitions, ElementsAre(PartitionRange{3, 7}));
  EXPECT_TRUE(change.has_member_change && change.has_policy_change && change.has_settings_change);
  EXPECT_EQ(state.get_members(), log.get_state().get_members());
  EXPECT_EQ(state.get_tokens(), tokens);
  EXPECT_EQ(state.get_settings(), log.get_state().get_settings());
  EXPECT_EQ(*state.get_staged_policy().text, "\xff not UTF-8");
  for (PartitionId partition = 0; partition < kAllPartitions.end; ++partition) {
    EXPECT_EQ(state.get_assignment(partition), log.get_state().get_assignment(partition));
  }

  log.commit_entry([](EntryBuilder& builder) { builder.activate_policy(); });
  state.apply_entry(log.get_entry(5));
  EXPECT_EQ(state.get_active_policy().version, 4);
}

TEST(ClusterStateTest, rejects_a_gap_another_history_and_another_cluster) {
  TestLog log;
  TestLog forked_log;
  TestLog foreign_log(kController + 1);
  log.commit_failure(kA);
  for (const NodeId node : {kB, kC}) {
    log.commit_failure(node);
    forked_log.commit_failure(node);
    foreign_log.commit_failure(node);
  }
  ClusterState state;
  state.apply_entry(log.get_entry(1));
  state.apply_entry(log.get_entry(2));
  EXPECT_THROW(state.apply_entry(log.get_entry(4)), LogError);
  EXPECT_THROW(state.apply_entry(forked_log.get_entry(3)), LogError);
  EXPECT_THROW(state.apply_entry(foreign_log.get_entry(3)), LogError);
  EXPECT_THROW(state.apply_snapshot(foreign_log.get_state().serialize_snapshot()), LogError);
  EXPECT_NO_THROW(state.apply_entry(log.get_entry(3)));
}

TEST(ClusterStateTest, names_an_unsupported_format_version) {
  proto::LogEntry entry;
  entry.ParseFromString(TestLog().get_entry(1));
  entry.set_format_version(2);
  EXPECT_THAT([&] { ClusterState().apply_entry(entry.SerializeAsString()); },
              ThrowsMessage<LogError>(HasSubstr("format_version=2")));
}

TEST(ClusterStateTest, device_paths_keep_their_ids_until_the_cluster_starts_again) {
  TestLog log;
  std::vector<DevicePath> paths{kUnnamedDevicePath};
  for (std::uint32_t group = 0; group <= kMaxDevicePathId; ++group) {
    paths.push_back({make_device("fifteen_letters", group), make_device("", kNoDeviceGroup)});
    log.commit_entry([&](EntryBuilder& builder) {
      for (const DevicePath& path : {paths[1], paths.back(), paths.back()}) {
        builder.add_device_path(path);
      }
    });
  }
  paths.pop_back();  // Beyond the limit.
  ClusterState state;
  state.apply_snapshot(log.get_state().serialize_snapshot());
  EXPECT_EQ(state.get_device_paths(), paths);
  log.commit_entry([](EntryBuilder& builder) { builder.start_cluster(2, kAllPartitions.end); });
  EXPECT_THAT(log.get_state().get_device_paths(), ElementsAre(kUnnamedDevicePath));
}

TEST(ClusterStateTest, rejects_every_truncation_of_a_snapshot) {
  const std::string snapshot = TestLog().get_state().serialize_snapshot();
  ClusterState state;
  for (std::size_t size = 0; size < snapshot.size(); ++size) {
    EXPECT_THROW(state.apply_snapshot(snapshot.substr(0, size)), LogError) << size;
  }
  EXPECT_EQ(state.get_version(), 0);
}

}  // namespace
}  // namespace flowring::test
