#include <gtest/gtest.h>

#include "service/policy/active_policy.h"
#include "unit/cluster/test_log.h"

namespace flowring::test {
namespace {

TEST(PickupTest, pickup_ends_on_time_without_a_log_entry) {
  using std::chrono::seconds;
  TestLog log;
  PartitionStore store(HashKey{1}, /*record_limit=*/1000, /*uses_arena=*/false);
  const ChunkCache chunk_cache(log.get_state());
  ActivePolicy policy(log.get_state(), chunk_cache, store, /*card_id=*/1,
                      /*uses_background_threads=*/false);
  const auto is_enabled_at = [&](int time_s) {
    policy.poll_pickup(TimePoint(seconds(time_s)));
    return policy.get_rules().is_pickup_enabled;
  };
  const auto set_value = [&](const std::string& name, const std::string& value) {
    const Settings settings = apply_setting_values(log.get_state().get_settings(), {{name, value}});
    log.commit_entry([&](EntryBuilder& builder) { builder.set_settings(settings); });
  };
  EXPECT_FALSE(is_enabled_at(0));
  set_value("tcp_pickup_duration_ms", "10000");
  EXPECT_TRUE(is_enabled_at(100));
  set_value("dns_timeout_ms", "5000");
  EXPECT_TRUE(is_enabled_at(109));
  EXPECT_FALSE(is_enabled_at(110));
  set_value("tcp_pickup_duration_ms", "20000");
  EXPECT_TRUE(is_enabled_at(200));
  set_value("tcp_pickup_duration_ms", "0");
  EXPECT_FALSE(is_enabled_at(201));
}

}  // namespace
}  // namespace flowring::test
