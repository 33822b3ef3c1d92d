#include "cluster/member_agent.h"

#include <gmock/gmock.h>

#include "unit/cluster/recording_sink.h"
#include "unit/cluster/test_log.h"

namespace flowring::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimePoint kStartTime{std::chrono::seconds(1)};

/// A card that records the `flags` of the held messages that it gets.
class TestCard : public MemberAgent::Listener {
 public:
  TestCard(NodeId node_id, const TestLog& log)
      : agent(make_config(node_id), sink, *this), log_(log) {
    receive_entry(1);
  }

  void receive_entry(RingVersion version) {
    RecordingSink controller_sink;
    proto::ControlMessage message;
    message.mutable_log_data()->set_last_version(version);
    message.mutable_log_data()->add_entries(log_.get_entry(version));
    ControlChannel(controller_sink, log_.get_state())
        .send_message(agent.get_config().node_id, message);
    receive_segments(kController, controller_sink);
  }

  void receive_segments(NodeId sender, RecordingSink& sender_sink) {
    for (const auto& bytes : std::exchange(sender_sink.messages[agent.get_config().node_id], {})) {
      EXPECT_FALSE(agent.admit_message({sender, Channel::kControl, bytes}, kStartTime));
    }
  }

  bool admit_data(NodeId sender, RingVersion version, std::uint8_t flags) {
    const MessageHeader header{MessageType::kStreamData, flags, 0, version};
    return agent.admit_message({sender, Channel::kData, to_bytes(header)}, kStartTime);
  }

  void handle_state_change(const StateChange& /*change*/, TimePoint /*now*/) override {}
  void handle_held_message(const InboundMessage& message, TimePoint /*now*/) override {
    released_flags.push_back(ByteReader(message.bytes).read_value<MessageHeader>()->flags);
  }
  void fill_statistics(CardStatistics& /*statistics*/) override {}

  RecordingSink sink;
  MemberAgent agent;
  std::vector<int> released_flags;

 private:
  static MemberConfig make_config(NodeId node_id) {
    MemberConfig config;
    config.node_id = node_id;
    return config;
  }

  const TestLog& log_;
};

TEST(MemberAgentTest, reports_no_peer_as_overdue_while_its_link_is_congested) {
  for (const bool is_congested : {true, false}) {
    const TestLog log;
    TestCard card(kA, log);
    card.agent.process_timeouts(kStartTime);
    card.sink.messages.clear();
    card.sink.is_network_congested = is_congested;
    card.agent.report_overdue(kB, kStartTime);
    card.agent.process_timeouts(kStartTime);
    EXPECT_EQ(card.sink.messages[kController].empty(), is_congested);
  }
}

TEST(MemberAgentTest, holds_messages_in_link_order_until_the_log_catches_up) {
  TestLog log;
  TestCard card(kA, log);
  log.commit_step(StepKind::kAddReplica, kC);
  log.commit_step(StepKind::kMarkComplete, kC);
  EXPECT_FALSE(card.admit_data(kB, 2, 1));
  EXPECT_FALSE(card.admit_data(kB, 0, 2));
  EXPECT_FALSE(card.admit_data(kB, 3, 3));
  EXPECT_TRUE(card.admit_data(kC, 1, 4));
  EXPECT_THAT(card.released_flags, IsEmpty());
  card.receive_entry(2);
  EXPECT_THAT(card.released_flags, ElementsAre(1, 2));
  card.receive_entry(3);
  EXPECT_THAT(card.released_flags, ElementsAre(1, 2, 3));
  EXPECT_TRUE(card.admit_data(kB, 3, 5));
}

class FetchTest : public testing::TestWithParam<RingVersion> {};

TEST_P(FetchTest, gap_is_fetched_from_the_sender_without_a_controller) {
  TestLog log;
  TestCard lagging_card(kA, log);
  TestCard sender(kB, log);
  while (log.get_state().get_version() < GetParam()) {
    log.commit_entry([](EntryBuilder& builder) { builder.stage_policy("policy"); });
    sender.receive_entry(log.get_state().get_version());
  }
  EXPECT_FALSE(lagging_card.admit_data(kB, GetParam(), 1));
  for (int attempt = 1; attempt <= 5; ++attempt) {
    lagging_card.agent.process_timeouts(kStartTime + attempt * std::chrono::milliseconds(10));
  }
  sender.receive_segments(kA, lagging_card.sink);
  EXPECT_EQ(sender.sink.messages[kA].size(), 1) << "repeated requests must get one response";
  lagging_card.receive_segments(kB, sender.sink);
  EXPECT_THAT(lagging_card.released_flags, ElementsAre(1));
  EXPECT_EQ(lagging_card.agent.get_state().get_history_hash(), log.get_state().get_history_hash());
}

// The second gap exceeds the entries that a card keeps, so it needs a snapshot.
INSTANTIATE_TEST_SUITE_P(LastVersions, FetchTest, testing::Values(10, 5000));

TEST(MemberAgentTest, peers_are_the_live_members) {
  TestLog log;
  TestCard card(kA, log);
  EXPECT_THAT(card.sink.peers, ElementsAre(kB, kC, kD, kController));
  log.commit_failure(kD, MemberState::kDead);
  card.receive_entry(2);
  EXPECT_THAT(card.sink.peers, ElementsAre(kB, kC, kController));
}

TEST(MemberAgentTest, card_that_is_confirmed_dead_admits_nothing) {
  TestLog log;
  TestCard card(kA, log);
  log.commit_failure(kA, MemberState::kDead);
  EXPECT_FALSE(card.admit_data(kB, 2, 1));
  card.receive_entry(2);
  EXPECT_TRUE(card.agent.is_removed());
  EXPECT_FALSE(card.admit_data(kC, 1, 2));
  EXPECT_THAT(card.released_flags, IsEmpty());
}

}  // namespace
}  // namespace flowring::test
