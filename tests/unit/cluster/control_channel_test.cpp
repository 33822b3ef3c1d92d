#include <gtest/gtest.h>

#include "unit/cluster/recording_sink.h"
#include "unit/cluster/test_log.h"

namespace flowring::test {
namespace {

class ControlChannelTest : public testing::Test {
 protected:
  void send_payload(const std::string& payload) {
    proto::ControlMessage message;
    message.mutable_log_data()->set_snapshot(payload);
    sender_.send_message(kB, message);
  }

  std::vector<std::string> receive_payloads() {
    std::vector<std::string> payloads;
    while (!sink_.messages[kB].empty()) {
      EXPECT_LE(sink_.messages[kB].front().size(), kMaxMessageSize);
      for (const proto::ControlMessage& message : sink_.deliver_segments(kB, receiver_)) {
        payloads.push_back(message.log_data().snapshot());
      }
      sender_.process_timeouts({});
    }
    return payloads;
  }

  TestLog log_;
  RecordingSink sink_;
  ControlChannel sender_{sink_, log_.get_state()};
  ControlChannel receiver_{sink_, log_.get_state()};
};

TEST_F(ControlChannelTest, messages_of_any_size_cross_a_full_link_in_order) {
  sink_.link_capacity = 1;
  std::vector<std::string> payloads{std::string(3'000'000, 'a'), "b"};
  for (std::size_t size = kMaxMessageSize - 40; size <= kMaxMessageSize; ++size) {
    payloads.emplace_back(size, static_cast<char>(size));
  }
  for (const std::string& payload : payloads) {
    send_payload(payload);
  }
  EXPECT_TRUE(receive_payloads() == payloads);
}

TEST_F(ControlChannelTest, queue_to_a_silent_peer_is_bounded) {
  sink_.link_capacity = 1;
  for (int index = 0; index < 100; ++index) {
    send_payload(std::string(1'000'000, 'a'));
  }
  const std::size_t received_count = receive_payloads().size();
  EXPECT_LE(received_count, 10);
  EXPECT_EQ(received_count + sender_.get_discarded_count(), 100);
}

TEST_F(ControlChannelTest, abandoned_message_does_not_corrupt_the_next) {
  sink_.link_capacity = 2;
  send_payload(std::string(100'000, 'a'));
  sender_.process_timeouts({});
  sender_.process_timeouts(TimePoint(std::chrono::minutes(1)));
  send_payload("next");
  EXPECT_EQ(receive_payloads(), std::vector<std::string>{"next"});
}

TEST_F(ControlChannelTest, malformed_and_foreign_messages_are_counted_drops) {
  send_payload("truncated");
  sink_.messages[kB].back().pop_back();
  sink_.messages[kB].emplace_back(3);
  const TestLog foreign_log(kController + 1);
  proto::ControlMessage message;
  ControlChannel(sink_, foreign_log.get_state()).send_message(kB, message);
  EXPECT_TRUE(receive_payloads().empty());
  EXPECT_EQ(receiver_.get_malformed_count(), 2);
  EXPECT_EQ(receiver_.get_foreign_count(), 1);
}

}  // namespace
}  // namespace flowring::test
