// The chunks of a large set travel outside the log, and reach every card before it needs them.

#include "controller/log/chunk_keeper.h"
#include "policy/policy_source.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class LargeSetTest : public Scenario {
 protected:
  static constexpr std::size_t kChunkCount = 60;

  void SetUp() override {
    resume_controller();
    open_connection();
  }

  /// Sets with different values of `network` have no chunk in common.
  static LoadPolicyCommand make_load(int network) {
    std::string text =
        make_policy_text(0) + "insert rule inet filter forward ct state new ip6 saddr {";
    for (std::size_t index = 0; index < kChunkCount * 1024; ++index) {
      text += fmt::format("fd{:02x}:{:x}::1,", network, index);
    }
    const PolicySource source = check_policy(text + "} drop").source;
    return {source.text, source.sets};
  }

  void expect_current_policy(const ServiceProcess& card, Duration timeout) {
    EXPECT_TRUE(environment_.run_until(
        [&] {
          return card.get_card().get_statistics().compiled_policy_version ==
                 cluster_.get_state().get_latest_policy().version;
        },
        timeout));
  }

  void join_card() {
    const auto& card = static_cast<ServiceProcess&>(cluster_.add_member(MemberRole::kServiceCard));
    ASSERT_TRUE(environment_.run_until(
        [&] { return cluster_.get_state().find_member(card.node_id) != nullptr; }, 5s));
    expect_current_policy(card, 3ms);
  }

  void expect_one_stored_set() {
    EXPECT_TRUE(environment_.run_until([&] { return cluster_.store.chunks.size() == kChunkCount; },
                                       2 * ChunkKeeper::kTimeout));
  }

  void restart_controller() {
    cluster_.get_member(kFirstControllerId).crash_process(true);
    cluster_.start_member(kFirstControllerId);
  }

  /// Destroys every copy of the set of make_load(1), and restarts the processes that had one.
  void lose_active_set() {
    cluster_.run_command(make_load(1));
    cluster_.store.roll_back_disk(cluster_.get_state().get_version());
    cluster_.store.chunks.clear();
    restart_controller();
    for (MemberProcess* card : cluster_.list_live_members(MemberRole::kServiceCard)) {
      card->crash_process(false);
      cluster_.start_member(card->get_config().card_id);
    }
    expects_loss_ = true;
    environment_.run_for(ChunkKeeper::kTimeout + 1s);
    EXPECT_TRUE(cluster_.run_command(GetStatusCommand{}).status.has_lost_policy_sets);
    EXPECT_TRUE(is_failure(decide_packet(kData)));
  }

  void expect_recovery() {
    simulation_.wait_until_recovered();
    EXPECT_FALSE(cluster_.run_command(GetStatusCommand{}).status.has_lost_policy_sets);
    open_connection();
  }
};

TEST_F(LargeSetTest, joining_card_does_not_wait_for_the_chunks_of_a_replaced_set) {
  cluster_.run_command(make_load(1));
  Process& card = cluster_.add_member(MemberRole::kServiceCard);
  const auto has_joined = [&] { return cluster_.get_state().find_member(card.node_id) != nullptr; };
  environment_.run_for(3ms);
  card.pause_process();
  ASSERT_FALSE(has_joined());
  const StoredSet small_set{StoredSet::Type::kIpv4Address, {make_set_chunk(std::string(8, '\0'))}};
  cluster_.run_command(LoadPolicyCommand{make_policy_text(0), {small_set}});
  card.resume_process();
  EXPECT_TRUE(environment_.run_until(has_joined, 10ms));
}

TEST_F(LargeSetTest, failover_does_not_wait_for_a_load) {
  cluster_.store.max_latency = 5ms;
  cluster_.submit_command(make_load(1));
  ASSERT_TRUE(environment_.run_until([&] { return !cluster_.store.chunks.empty(); }, 1s));
  a_.crash_process(true);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  EXPECT_LT(cluster_.store.chunks.size(), kChunkCount);
  ASSERT_TRUE(environment_.run_until([&] { return !cluster_.has_pending_command(); }, 2s));
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  const VersionedPolicy& policy = cluster_.get_state().get_active_policy();
  EXPECT_EQ(policy.sets.at(0).chunks.size(), kChunkCount);
  EXPECT_LT(cluster_.store.get_entry(policy.version).size(), 2000);
}

TEST_F(LargeSetTest, card_has_the_set_when_it_joins_and_the_store_keeps_only_the_current_one) {
  cluster_.run_command(make_load(1));
  cluster_.run_command(make_load(2));
  restart_controller();
  join_card();
  expect_one_stored_set();
  EXPECT_LT(cluster_.get_state().serialize_snapshot().size(), kMaxSetChunkBytes);
}

TEST_F(LargeSetTest, chunks_count_toward_the_next_snapshot) {
  const auto has_snapshot = [&] {
    return !cluster_.store.execute_request({StoreRequest::Kind::kRead, 1, ""}).snapshot.empty();
  };
  ASSERT_FALSE(has_snapshot());
  for (int network = 1; network <= 10; ++network) {  // Each set has nearly 2 MiB.
    cluster_.run_command(make_load(network));
  }
  ASSERT_LT(cluster_.get_state().get_version(), cluster_.config.snapshot_interval);
  EXPECT_TRUE(environment_.run_until(has_snapshot, 1s));
}

TEST_F(LargeSetTest, paused_card_catches_up_with_sets_that_were_replaced_meanwhile) {
  for (const int load_count : {1, 3}) {
    e_.pause_process();
    for (int index = 0; index < load_count; ++index) {
      cluster_.run_command(make_load(load_count + index));
    }
    e_.resume_process();
    expect_current_policy(e_, 500ms);
    cluster_.run_command(WaitUntilBalancedCommand{{e_.get_config().card_id}});
  }
}

TEST_F(LargeSetTest, paused_card_fetches_from_a_controller_that_its_state_does_not_list) {
  e_.pause_process();
  cluster_.run_command(make_load(1));
  restart_controller();
  for (const ServiceProcess* card : {&a_, &b_, &c_, &d_}) {
    cut_link(*card, e_);
  }
  e_.resume_process();
  expect_current_policy(e_, 3s);
}

TEST_F(LargeSetTest, card_that_asks_to_join_just_before_an_activation_first_fetches_the_set) {
  cluster_.submit_command(make_load(1));
  ASSERT_TRUE(environment_.run_until(
      [&] { return cluster_.get_state().get_staged_policy().version != 0; }, 1s));
  join_card();
}

TEST_F(LargeSetTest, empty_store_gets_the_set_back_from_the_cards) {
  cluster_.run_command(make_load(1));
  cluster_.store.roll_back_disk(0);
  restart_controller();
  expect_one_stored_set();
  join_card();
}

TEST_F(LargeSetTest, same_policy_restores_a_lost_set) {
  lose_active_set();
  cluster_.run_command(make_load(1));
  expect_recovery();
  expect_one_stored_set();
}

TEST_F(LargeSetTest, other_policy_replaces_a_lost_set_after_a_forced_removal) {
  for (const LoadPolicyCommand& load : {make_load(2), LoadPolicyCommand{make_policy_text(0)}}) {
    lose_active_set();
    cluster_.submit_command(
        RemoveCardsCommand{{1, 2, 3, 4, 5}, "", RemoveCardsCommand::Mode::kForce});
    cluster_.run_command(load);
    expect_recovery();
  }
}

}  // namespace
}  // namespace flowring::simulation
