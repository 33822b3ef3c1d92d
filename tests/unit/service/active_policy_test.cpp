#include "service/policy/active_policy.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "unit/base/thread_start_failure.h"
#include "unit/cluster/test_log.h"

namespace flowring::test {
namespace {

std::int64_t count_thread_sleeps() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

TEST(ActivePolicyTest, card_that_cannot_start_a_thread_compiles_on_its_polling_thread) {
  TestLog log;
  PartitionStore store(HashKey{1}, /*record_limit=*/1000, /*uses_arena=*/false);
  const ChunkCache chunk_cache(log.get_state());
  ActivePolicy policy(log.get_state(), chunk_cache, store, /*card_id=*/1,
                      /*uses_background_threads=*/true);
  const std::string text(get_example_policy_text());
  log.commit_entry([&](EntryBuilder& builder) {
    builder.stage_policy(text);
    builder.activate_policy();
  });
  policy.handle_state_change({});
  const std::uint32_t rule_count = policy.get_rules().policy->get_rule_count();
  const int nice_value = ::getpriority(PRIO_PROCESS, 0);

  const ThreadStartFailure failure;
  log.commit_entry([&](EntryBuilder& builder) {
    builder.stage_policy(text + "add rule inet firewall forward ct zone 1 accept\n");
  });
  policy.handle_state_change({});
  policy.poll_compilation(TimePoint(std::chrono::seconds(1)));
  EXPECT_EQ(policy.get_ready_version(), log.get_state().get_staged_policy().version);
  log.commit_entry([](EntryBuilder& builder) { builder.activate_policy(); });
  policy.handle_state_change({});
  EXPECT_EQ(policy.get_rules().policy->get_rule_count(), rule_count + 1);
  EXPECT_EQ(::getpriority(PRIO_PROCESS, 0), nice_value);
}

TEST(ActivePolicyTest, small_policy_awaits_prevalidation_only_with_millions_of_records) {
  for (const auto& [record_count, expects_prevalidation] :
       {std::pair(1'000'000U, false), std::pair(3'000'000U, true)}) {
    SCOPED_TRACE(record_count);
    TestLog log;
    PartitionStore store(HashKey{1}, /*record_limit=*/1000, /*uses_arena=*/false);
    store.set_partition_count(1);
    Partition& partition = store.create_partition(0, 1);
    store.set_role(partition, PartitionRole::kOwner);
    const FlowId id = store.get_table_context().get_hasher().make_request(Ipv4Descriptor{}).id;
    store.store_entry(partition, false, store.find_slot(id, false), id, nullptr,
                      RecordValue{{}, 0, RecordState::kReplied, 0, 0, 0, 0});
    const ChunkCache chunk_cache(log.get_state());
    ActivePolicy policy(log.get_state(), chunk_cache, store, /*card_id=*/1,
                        /*uses_background_threads=*/false, /*entry_scale=*/record_count);
    const std::string text(get_example_policy_text());
    log.commit_entry([&](EntryBuilder& builder) {
      builder.stage_policy(text);
      builder.activate_policy();
    });
    policy.handle_state_change({});
    log.commit_entry([&](EntryBuilder& builder) {
      builder.stage_policy(text + "insert rule inet firewall forward tcp dport 19 drop\n");
    });
    policy.handle_state_change({});
    policy.poll_compilation(TimePoint(std::chrono::seconds(1)));

    EXPECT_EQ(policy.has_fast_prevalidation(), expects_prevalidation);
    EXPECT_EQ(policy.get_ready_version(), expects_prevalidation
                                              ? log.get_state().get_active_policy().version
                                              : log.get_state().get_staged_policy().version);
  }
}

TEST(ActivePolicyTest, replacing_a_staged_policy_does_not_wait_for_its_compilation) {
  TestLog log;
  PartitionStore store(HashKey{1}, /*record_limit=*/1000, /*uses_arena=*/false);
  const ChunkCache chunk_cache(log.get_state());
  ActivePolicy policy(log.get_state(), chunk_cache, store, /*card_id=*/1,
                      /*uses_background_threads=*/true);
  const auto stage_policy = [&](int rule_count) {
    std::string text = "table inet t {\nchain c {\ntype filter hook forward priority 0;\n";
    for (int port = 1; port <= rule_count; ++port) {
      text += "tcp dport " + std::to_string(port) + " drop\n";
    }
    log.commit_entry([&](EntryBuilder& builder) { builder.stage_policy(text + "}\n}\n"); });
    const std::int64_t initial_sleep_count = count_thread_sleeps();
    policy.handle_state_change({});
    const bool has_slept = count_thread_sleeps() != initial_sleep_count;
    policy.poll_compilation({});
    return has_slept;
  };
  log.commit_entry([](EntryBuilder& builder) {
    builder.stage_policy(std::string(get_example_policy_text()));
    builder.activate_policy();
  });
  stage_policy(10'000);
  // A page fault can also make the thread sleep.
  EXPECT_FALSE(stage_policy(10'001) && stage_policy(10'002) && stage_policy(10'003));
  stage_policy(2);
  log.commit_entry([](EntryBuilder& builder) { builder.activate_policy(); });
  policy.handle_state_change({});
  EXPECT_EQ(policy.get_rules().policy->get_rule_count(), 2);
}

}  // namespace
}  // namespace flowring::test
