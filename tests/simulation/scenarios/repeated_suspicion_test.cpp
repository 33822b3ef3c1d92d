// Membership changes finish while the failovers of other cards keep the cluster rebalancing.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

/// A and B are suspected alternately. Neither gets all its partitions back in between.
class RepeatedSuspicionTest : public Scenario {
 protected:
  static constexpr std::uint32_t kPartitionCount = 1024;
  static constexpr std::uint32_t kCardCount = 8;
  static constexpr Duration kSuspicionInterval = 100ms;
  static constexpr int kMaxSuspicionCount = 50;

  static ClusterConfig make_paced_config() {
    ClusterConfig config{
        .partition_count = kPartitionCount, .host_count = 16, .service_card_count = kCardCount};
    config.settings.max_open_backfills = 1;
    config.settings.rejoin_delay = 2 * kSuspicionInterval;
    return config;
  }

  RepeatedSuspicionTest() : Scenario(make_paced_config()) {
    resume_controller();
    swap_suspected_card();
    swap_suspected_card();
  }

  void swap_suspected_card() {
    const bool is_a_reachable = cluster_.get_state().is_reachable(a_.node_id);
    commit_entry([&](EntryBuilder& builder) {
      set_suspected(builder, a_.node_id, is_a_reachable);
      set_suspected(builder, b_.node_id, !is_a_reachable);
    });
    environment_.run_for(kSuspicionInterval);
  }

  /// Returns how many partitions `card` owns when `command` completes.
  std::uint32_t run_during_suspicions(const AdminCommand& command, const MemberProcess& card) {
    cluster_.submit_command(command, [this, &card](const AdminResult& result) {
      EXPECT_EQ(result.outcome, AdminResult::Outcome::kSuccess);
      EXPECT_GT(result.rebalance.moved_record_fraction, 0);
      for (const auto& [range, assignment] : cluster_.get_state().get_assignments().get_runs()) {
        owned_count_ += assignment.owner.holder == card.node_id ? range.end - range.begin : 0;
      }
    });
    int count = 0;
    for (; count < kMaxSuspicionCount && cluster_.has_pending_command(); ++count) {
      swap_suspected_card();
    }
    EXPECT_FALSE(cluster_.has_pending_command());
    return owned_count_;
  }

 private:
  std::uint32_t owned_count_ = 0;
};

TEST_F(RepeatedSuspicionTest, added_card_gets_its_share) {
  const MemberProcess& card = cluster_.add_member(MemberRole::kServiceCard);
  EXPECT_GT(run_during_suspicions(WaitUntilBalancedCommand{{card.get_config().card_id}}, card),
            0.9 * kPartitionCount / (kCardCount + 1));
}

TEST_F(RepeatedSuspicionTest, added_card_gets_its_share_after_its_own_suspicion) {
  const MemberProcess& card = cluster_.add_member(MemberRole::kServiceCard);
  swap_suspected_card();
  commit_entry([&](EntryBuilder& builder) { set_suspected(builder, card.node_id, true); });
  EXPECT_GT(run_during_suspicions(WaitUntilBalancedCommand{{card.get_config().card_id}}, card),
            0.9 * kPartitionCount / (kCardCount + 1));
}

TEST_F(RepeatedSuspicionTest, card_is_removed) {
  EXPECT_EQ(run_during_suspicions(RemoveCardsCommand{{c_.get_config().card_id}, ""}, c_), 0);
}

TEST_F(RepeatedSuspicionTest, lower_weight_takes_effect) {
  EXPECT_LT(run_during_suspicions(SetWeightCommand{c_.get_config().card_id, 0.25}, c_),
            0.5 * kPartitionCount / kCardCount);
}

}  // namespace
}  // namespace flowring::simulation
