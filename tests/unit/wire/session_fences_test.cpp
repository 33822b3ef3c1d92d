#include "wire/session_fences.h"

#include <gtest/gtest.h>

#include "support/recording_sink.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

class SessionFencesTest : public testing::Test {
 protected:
  static constexpr NodeId kCard = 1;
  static constexpr NodeId kClient = 2;
  static constexpr NodeId kPeer = 3;

  std::vector<SessionFence> forward_fences() {
    EXPECT_TRUE(fences.forward_fences(sink, kPeer, 0, now));
    std::vector<SessionFence> received;
    for (const MessageBytes& message : sink.take_messages(kPeer)) {
      std::ranges::copy(read_fences(message), std::back_inserter(received));
    }
    return received;
  }

  RecordingSink sink;
  SessionFences fences;
  TimePoint now{1s};
};

TEST_F(SessionFencesTest, only_a_later_session_makes_a_new_fence) {
  EXPECT_TRUE(fences.add_fence({kCard, kClient, 5, 100}, now));
  EXPECT_FALSE(fences.add_fence({kCard, kClient, 5, 100}, now));
  EXPECT_FALSE(fences.add_fence({kCard, kClient, 4, 100}, now));
  EXPECT_TRUE(fences.add_fence({kCard, kClient, 6, 100}, now));
  const auto received = forward_fences();
  ASSERT_EQ(received.size(), 1U);
  EXPECT_EQ(received[0].session_id, 6U);
}

TEST_F(SessionFencesTest, fence_is_sent_once_per_link_with_its_remaining_lifetime) {
  fences.add_fence({kCard, kClient, 5, 100}, now);
  sink.blocked_peers.insert(kPeer);
  EXPECT_FALSE(fences.forward_fences(sink, kPeer, 0, now));
  sink.blocked_peers.clear();
  EXPECT_EQ(forward_fences().size(), 1U);
  EXPECT_TRUE(forward_fences().empty());
  now += 30ms;
  fences.handle_link_reset(kPeer);
  EXPECT_EQ(forward_fences().at(0).lifetime_ms, 70U);
  now += 70ms;
  fences.handle_link_reset(kPeer);
  EXPECT_TRUE(forward_fences().empty());
}

TEST_F(SessionFencesTest, fence_whose_transit_outlasts_it_does_not_circulate) {
  SessionFences peer_fences;
  SessionFence fence{kCard, kClient, 5, 10};
  int hop_count = 0;
  for (; hop_count < 100 && fences.add_fence(fence, now); ++hop_count) {
    fence = forward_fences().at(0);
    now += 20ms;
    std::swap(fences, peer_fences);
  }
  EXPECT_EQ(hop_count, 2);
}

TEST_F(SessionFencesTest, expired_fence_is_forgotten_after_a_minute) {
  EXPECT_TRUE(fences.add_fence({kCard, kClient, 5, 100}, now));
  EXPECT_TRUE(fences.add_fence({kCard, kClient, 5, 100}, now + 61s));
}

TEST_F(SessionFencesTest, only_the_last_message_of_a_long_notice_has_its_number) {
  EXPECT_TRUE(send_fences(sink, kPeer, {.type = MessageType::kFenceNotice, .fence_number = 7},
                          std::vector<SessionFence>(1000)));
  const auto messages = sink.take_messages(kPeer);
  ASSERT_EQ(messages.size(), 2U);
  EXPECT_EQ(read_fences(messages[0]).size() + read_fences(messages[1]).size(), 1000U);
  EXPECT_EQ(ByteReader(messages[0]).read_value<MessageHeader>()->fence_number, 0);
  EXPECT_EQ(ByteReader(messages[1]).read_value<MessageHeader>()->fence_number, 7);
}

}  // namespace
}  // namespace flowring
