#include "interface/client_sessions.h"

#include <gtest/gtest.h>

#include "support/recording_sink.h"
#include "wire/peer_clock.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

TEST(ClientSessionsTest, new_client_replaces_the_longest_idle_session_without_packets) {
  constexpr NodeId kNewClient = ClientSessions::kMaxSessionCount + 1;
  RecordingSink sink;
  ClientSessions sessions(sink);
  sessions.publish_view({}, 1);
  TimePoint now{1h};
  const auto open_session = [&](NodeId client) {
    sessions.open_session(client, 1, now += 1us);
    sessions.send_output(now);
    return !sink.take_messages(client).empty();
  };
  ASSERT_TRUE(open_session(1));
  ClientHeader batch{};
  batch.session_id = 1;
  batch.deadline_ns = to_clock_ns(now);
  batch.count = 1;
  ASSERT_TRUE(sessions.admit_batch(1, batch, now));
  for (NodeId client = 2; client < kNewClient; ++client) {
    ASSERT_TRUE(open_session(client));
  }
  EXPECT_FALSE(open_session(kNewClient));
  EXPECT_TRUE(open_session(2));  // Its own previous session makes room.

  now += 5s;
  EXPECT_TRUE(open_session(kNewClient));
  EXPECT_EQ(sink.removed_peers, std::set<NodeId>{3});
}

TEST(ClientSessionsTest, activation_ends_the_sessions_of_older_clients_and_refuses_their_hello) {
  const ProtocolVersion version = get_supported_protocols().max;
  const auto previous_version = static_cast<ProtocolVersion>(version - 1);
  const ClientIdentity old_client{{previous_version, previous_version}, 1};
  const ClientIdentity new_client{{previous_version, version}, 2};
  RecordingSink sink;
  ClientSessions sessions(sink);
  ClusterView view;
  view.protocol_version = previous_version;
  sessions.publish_view(view, 1);
  sessions.open_session(1, 1, {}, old_client);
  sessions.open_session(2, 1, {}, new_client);
  sessions.open_session(3, 1, {}, new_client);
  const auto list_clients = [&](bool is_detailed) {
    CardStatistics statistics;
    statistics.is_detailed = is_detailed;
    sessions.fill_statistics(statistics, {});
    return statistics.clients;
  };
  EXPECT_EQ(list_clients(false), std::vector{old_client});
  EXPECT_EQ(list_clients(true), (std::vector{old_client, new_client}));

  view.protocol_version = version;
  sessions.publish_view(view, 2);
  EXPECT_EQ(sink.removed_peers, std::set<NodeId>{1});
  sessions.open_session(1, 2, {}, old_client);
  sessions.send_output({});
  const std::vector<MessageBytes> replies = sink.take_messages(1);
  ASSERT_EQ(replies.size(), 1);
  const auto& refusal = *ByteReader(replies[0]).read_value<ProtocolRefusal>();
  EXPECT_EQ(refusal.header.type, MessageType::kProtocolRefusal);
  EXPECT_EQ(refusal.active_version, version);
  EXPECT_EQ(list_clients(true), std::vector{new_client});
}

}  // namespace
}  // namespace flowring
