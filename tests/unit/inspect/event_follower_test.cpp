#include "unit/inspect/reader_fixture.h"

namespace flowring::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class EventFollowerTest : public testing::Test,
                          public ReaderFixture,
                          public EventFollower::Listener {
 protected:
  EventFollowerTest() {
    EXPECT_TRUE(environment.run_until([&] { return process_.reader.has_subscribed(); }, 1s));
  }

  void handle_events(std::span<const RecordSummary> events, std::uint64_t missed_count) override {
    for (const RecordSummary& event : events) {
      flows_by_event_[event.event].insert(event.zone);
    }
    missed_count_ += missed_count;
  }
  void handle_gap(CardId card_id, std::string_view /*cause*/) override { gaps_.insert(card_id); }

  void end_subscriptions() {
    process_.post_action([&](TimePoint) { process_.reader.end_subscriptions(); });
    EXPECT_TRUE(environment.run_until([&] { return process_.reader.is_finished(); }, 1s));
  }
  void add_card() {
    const CardId card_id = cluster.add_member(MemberRole::kServiceCard).get_config().card_id;
    cluster.run_command(WaitUntilBalancedCommand{{card_id}});
  }

  std::map<RecordEvent, FlowIndexes> flows_by_event_;
  std::uint64_t missed_count_ = 0;
  std::multiset<CardId> gaps_;
  ReaderProcess<EventFollower>& process_ =
      start_reader<EventFollower>(EventSubscription{.event_mask = kAllEventsMask}, *this);
};

TEST_F(EventFollowerTest, each_flow_is_created_and_destroyed_once_across_move_and_failover) {
  FlowIndexes flows = open_flows(500);
  add_card();
  flows.merge(open_flows(500));
  cluster.get_member(1).pause_process();
  environment.run_for(2s);
  cluster.get_member(1).resume_process();
  environment.run_for(40s);
  end_subscriptions();
  EXPECT_EQ(flows_by_event_[RecordEvent::kNew], flows);
  EXPECT_THAT(flows_by_event_[RecordEvent::kUpdate], IsEmpty());
  EXPECT_EQ(flows_by_event_[RecordEvent::kDestroy], flows);
  EXPECT_THAT(gaps_, IsEmpty());
}

TEST_F(EventFollowerTest, record_written_ahead_of_its_backfill_is_no_update) {
  open_flows(40'000);
  cluster.network.config.stream_capacity = 1;
  cut_replication();
  cluster.get_member(1).crash_process(true);
  for (std::size_t index = 0; index < 2000; ++index) {
    simulation.clients.submit_packet(simulation.clients.get_flows()[index], {}, 0);
    environment.run_for(50us);
  }
  end_subscriptions();
  EXPECT_THAT(flows_by_event_[RecordEvent::kUpdate], IsEmpty());
}

TEST_F(EventFollowerTest, cards_count_what_a_full_link_cannot_take) {
  cluster.network.config.stream_capacity = 8;
  process_.pause_process();
  for (int round = 0; round < 100; ++round) {
    open_flows(50);
  }
  process_.resume_process();
  end_subscriptions();
  EXPECT_GT(missed_count_, 0);
  EXPECT_EQ(flows_by_event_[RecordEvent::kNew].size() + missed_count_, 5000);
}

TEST_F(EventFollowerTest, reader_finds_new_cards_after_its_interface_cards_are_replaced) {
  const CardId card_id = cluster.add_member(MemberRole::kInterfaceCard).get_config().card_id;
  cluster.run_command(WaitUntilBalancedCommand{{card_id}});
  open_flows(1);
  environment.run_for(2s);
  cluster.run_command(RemoveCardsCommand{{kFirstInterfaceCardId, kFirstInterfaceCardId + 1}, ""});
  environment.run_for(1s);
  add_card();
  flows_by_event_.clear();
  const FlowIndexes flows = open_flows(500);
  end_subscriptions();
  EXPECT_EQ(flows_by_event_[RecordEvent::kNew], flows);
  EXPECT_THAT(gaps_, IsEmpty());
}

TEST_F(EventFollowerTest, list_is_not_current_while_no_interface_card_answers) {
  cluster.get_member(kFirstInterfaceCardId).pause_process();
  cluster.get_member(kFirstInterfaceCardId + 1).pause_process();
  environment.run_for(1s);
  EXPECT_FALSE(process_.reader.has_current_list());
  cluster.get_member(kFirstInterfaceCardId).resume_process();
  environment.run_for(1s);
  EXPECT_TRUE(process_.reader.has_current_list());
}

TEST_F(EventFollowerTest, late_subscription_is_a_gap) {
  process_.pause_process();
  add_card();
  open_flows(200);
  process_.resume_process();
  environment.run_for(1s);
  EXPECT_THAT(gaps_, ElementsAre(5));
}

TEST_F(EventFollowerTest, expired_subscription_is_a_gap_and_is_renewed) {
  process_.pause_process();
  environment.run_for(kReaderTimeout + 1s);
  open_flows(200);
  process_.resume_process();
  environment.run_for(2s);
  const FlowIndexes flows = open_flows(200);
  end_subscriptions();
  EXPECT_THAT(gaps_, ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(flows_by_event_[RecordEvent::kNew], flows);
}

}  // namespace
}  // namespace flowring::simulation
