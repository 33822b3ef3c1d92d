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

}  // namespace
}  // namespace flowring
