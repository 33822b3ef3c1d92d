#include "service/active_policy.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "unit/base/thread_start_failure.h"
#include "unit/cluster/test_log.h"

namespace flowring::test {
namespace {

TEST(ActivePolicyTest, card_that_cannot_start_a_thread_compiles_on_its_polling_thread) {
  TestLog log;
  PartitionStore store(HashKey{1}, /*record_limit=*/1000, /*uses_arena=*/false);
  ActivePolicy policy(log.get_state(), store, /*card_id=*/1, /*uses_background_threads=*/true);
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

}  // namespace
}  // namespace flowring::test
