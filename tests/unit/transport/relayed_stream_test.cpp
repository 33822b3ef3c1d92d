#include "transport/relay/relayed_stream.h"

#include "unit/transport/test_node.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// One end of a stream, with the envelopes that are on their way to the other.
struct StreamEnd final : RelayedStream::Output {
  bool send_envelope(Channel /*channel*/, EnvelopeHeader header, MessageParts parts) override {
    envelopes.emplace_back(header, concatenate_bytes(parts));
    return true;
  }

  /// Returns false if `peer` detects a loss.
  bool deliver_envelopes(StreamEnd& peer, Duration queueing_delay = {}, TimePoint now = {}) {
    for (const auto& [header, message] : std::exchange(envelopes, {})) {
      if (!peer.stream.handle_envelope({header, message}, queueing_delay, now)) {
        return false;
      }
    }
    return true;
  }

  void read_messages() {
    while (stream.has_message()) {
      messages.push_back(to_text(stream.read_message()));
    }
    stream.send_requested_acknowledgement();
  }

  /// Returns the number of bytes that the window took.
  std::size_t fill_window() {
    const std::string message(1024 - sizeof(EnvelopeHeader), 'x');
    std::size_t size = 0;
    while (stream.send_message({to_byte_span(message)})) {
      size += 1024;
    }
    return size;
  }

  RelayedStream stream{Channel::kData, *this};
  std::vector<std::pair<EnvelopeHeader, std::vector<std::byte>>> envelopes;
  std::vector<std::string> messages;
};

TEST(RelayedStreamTest, delivers_in_order_and_becomes_idle) {
  std::array<StreamEnd, 2> ends;
  std::array<std::vector<std::string>, 2> expected;
  for (std::size_t step = 0; step < 420; ++step) {
    const std::size_t index = step % 2;
    StreamEnd& end = ends[index];
    for (std::size_t count = step < 400 ? step % 19 : 0; count > 0; --count) {
      const std::string message = make_test_message(expected[index].size());
      if (end.stream.send_message({to_byte_span(message)})) {
        expected[index].push_back(message);
      }
    }
    ASSERT_TRUE(end.deliver_envelopes(ends[1 - index]));
    end.read_messages();
    end.stream.process_tick();
  }
  for (const std::size_t index : {0, 1}) {
    EXPECT_TRUE(ends[1 - index].messages == expected[index]);
    EXPECT_FALSE(ends[index].stream.process_tick());
  }
}

TEST(RelayedStreamTest, detects_the_loss_of_any_message) {
  for (const std::ptrdiff_t lost_index : {0, 1, 2}) {
    StreamEnd sender;
    StreamEnd receiver;
    for (const char* text : {"first", "", "last"}) {
      ASSERT_TRUE(sender.stream.send_message({to_byte_span(text)}));
    }
    sender.envelopes.erase(sender.envelopes.begin() + lost_index);
    for (int tick = 0; tick < 4; ++tick) {
      ASSERT_TRUE(sender.stream.process_tick());
    }
    EXPECT_FALSE(sender.deliver_envelopes(receiver));
    receiver.read_messages();
    EXPECT_EQ(std::ssize(receiver.messages), lost_index);
  }
}

TEST(RelayedStreamTest, probes_until_the_peer_answers) {
  StreamEnd sender;
  StreamEnd receiver;
  sender.stream.start_probing();
  sender.envelopes.clear();
  for (int tick = 0; tick < 4; ++tick) {
    ASSERT_TRUE(sender.stream.process_tick());
  }
  ASSERT_TRUE(sender.deliver_envelopes(receiver));
  receiver.read_messages();
  ASSERT_TRUE(receiver.deliver_envelopes(sender));
  EXPECT_FALSE(sender.stream.process_tick());
}

TEST(RelayedStreamTest, control_channel_has_two_full_messages_in_flight) {
  StreamEnd output;
  RelayedStream stream(Channel::kControl, output);
  while (stream.send_message({to_byte_span(std::string(kMaxMessageSize, 'x'))})) {
  }
  EXPECT_EQ(output.envelopes.size(), 2U);
}

TEST(RelayedStreamTest, window_follows_a_standing_queue_but_not_a_stall) {
  StreamEnd sender;
  StreamEnd receiver;
  TimePoint now{};
  const auto run_round_trips = [&](int count, Duration queueing_delay) {
    std::size_t window_size = 0;
    for (; count > 0; --count, now += queueing_delay + 1ms) {
      window_size = sender.fill_window();
      sender.deliver_envelopes(receiver);
      receiver.read_messages();
      receiver.deliver_envelopes(sender, queueing_delay, now);
    }
    return window_size;
  };
  run_round_trips(1, 300ms);
  EXPECT_EQ(run_round_trips(1, 0ms), kStreamWindowSize);
  EXPECT_EQ(run_round_trips(12, 300ms), kMaxMessageSize);
  EXPECT_EQ(run_round_trips(6, 0ms), kStreamWindowSize);
}

}  // namespace
}  // namespace flowring
