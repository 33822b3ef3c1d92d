#include <gmock/gmock.h>

#include "simulation/random/seed_runner.h"

namespace flowring::simulation {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t kSeedCount = 200;
#else
constexpr std::uint64_t kSeedCount = 1000;
#endif

TEST(RandomSeedTest, fixed_seeds_pass_and_reach_the_rare_cases) {
  SeedResults results = run_seeds({.seed_count = kSeedCount, .job_count = 2});
  EXPECT_THAT(results.failures, testing::IsEmpty());
  for (const char* name : {"append_conflict",
                           "commit_with_unknown_outcome",
                           "controller_failover",
                           "declared_loss",
                           "discarded_write_count",
                           "drop/invalid",
                           "drop/policy",
                           "empty_store_disk",
                           "entry_skipped_by_snapshot",
                           "expired_record_count",
                           "four_retired_copies",
                           "full_stream",
                           "incomplete_owner",
                           "message_lost_in_reset",
                           "old_store_disk",
                           "orphan_fragment_count",
                           "resent_fragment_request",
                           "pause_before_transmission",
                           "recovery_from_own_copy",
                           "refused/replica_full",
                           "refused/table_full",
                           "refused/unavailable",
                           "repair_during_transfer",
                           "repair_with_three_copies",
                           "repair_without_replica",
                           "resend_by_client",
                           "resend_to_service_card",
                           "rollback",
                           "timeout/unavailable",
                           "uneven_host_cut"}) {
    EXPECT_GT(results.probe_counts[name], 0) << name;
  }
}

TEST(RandomSeedTest, fixed_seeds_pass_with_embedded_clients) {
  const SeedResults results =
      run_seeds({.seed_count = kSeedCount / 2, .job_count = 2, .has_embedded_clients = true});
  EXPECT_THAT(results.failures, testing::IsEmpty());
}

TEST(RandomSeedTest, fixed_seeds_pass_with_failure_domains) {
  SeedResults results =
      run_seeds({.seed_count = kSeedCount / 2, .job_count = 2, .has_failure_domains = true});
  EXPECT_THAT(results.failures, testing::IsEmpty());
  EXPECT_GT(results.probe_counts["domain_crash"], 0);
  EXPECT_GT(results.probe_counts["domain_isolation"], 0);
}

TEST(RandomSeedTest, fixed_seeds_pass_with_exporters) {
  SeedResults results =
      run_seeds({.seed_count = kSeedCount / 4, .job_count = 2, .has_flow_log = true});
  EXPECT_THAT(results.failures, testing::IsEmpty());
  for (const char* name : {"exporter_crash", "exporter_restart", "flow_log_duplicate",
                           "flow_log_exact_tuple", "flow_log_interim", "incomplete_owner"}) {
    EXPECT_GT(results.probe_counts[name], 0) << name;
  }
}

TEST(RandomSeedTest, seed_determines_the_run) {
  const auto get_probe_counts = [](std::uint64_t first_seed, std::uint32_t job_count) {
    return run_seeds({.first_seed = first_seed, .seed_count = 10, .job_count = job_count})
        .probe_counts;
  };
  const ProbeCounts counts = get_probe_counts(1, 1);
  EXPECT_EQ(get_probe_counts(1, 2), counts);
  EXPECT_NE(get_probe_counts(2, 2), counts);
}

}  // namespace
}  // namespace flowring::simulation
