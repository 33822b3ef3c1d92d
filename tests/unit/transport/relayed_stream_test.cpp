#include "transport/relay/relayed_stream.h"

#include "unit/transport/test_node.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// One end of a stream, with the envelopes that are on their way to the other.
struct StreamEnd final : RelayedStream::Output {
  void send_envelope(Channel /*channel*/, EnvelopeHeader header, ByteSpan padded_message) override {
    envelopes.push_back(concatenate_bytes({to_bytes(header), padded_message}));
  }

  void deliver_envelopes(StreamEnd& peer, Duration queueing_delay = {}, TimePoint now = {}) {
    for (const std::vector<std::byte>& bytes : std::exchange(envelopes, {})) {
      peer.stream.handle_envelope(Envelope::parse_prefix(bytes).value(), queueing_delay, now);
    }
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
  std::vector<std::vector<std::byte>> envelopes;
  std::vector<std::string> messages;
};

TEST(RelayedStreamTest, delivers_once_and_in_order_despite_lost_and_stale_envelopes) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    std::array<StreamEnd, 2> ends;
    std::array<std::vector<std::string>, 2> expected;
    std::array<std::vector<std::vector<std::byte>>, 2> stale_envelopes;
    for (std::size_t step = 0; step < 440; ++step) {
      const std::size_t index = step % 2;
      StreamEnd& end = ends[index];
      if (step < 400) {
        for (std::size_t count = random() % 20; count > 0; --count) {
          const std::string message = make_test_message(expected[index].size());
          if (end.stream.send_message({to_byte_span(message)})) {
            expected[index].push_back(message);
          }
        }
        if (random() % 10 == 0) {
          end.envelopes.swap(stale_envelopes[index]);
        }
        std::erase_if(end.envelopes, [&](const auto& /*envelope*/) { return random() % 50 == 0; });
      }
      end.deliver_envelopes(ends[1 - index]);
      end.read_messages();
      end.stream.process_tick();
    }
    for (const std::size_t index : {0, 1}) {
      EXPECT_TRUE(ends[1 - index].messages == expected[index]);
      EXPECT_FALSE(ends[index].stream.process_tick());
    }
  }
}

TEST(RelayedStreamTest, an_outage_causes_one_retransmission) {
  StreamEnd sender;
  StreamEnd receiver;
  ASSERT_TRUE(sender.stream.send_message({to_byte_span("lost")}));
  sender.envelopes.clear();
  for (int tick = 0; tick < 100; ++tick) {
    ASSERT_TRUE(sender.stream.process_tick());
  }
  sender.deliver_envelopes(receiver);
  receiver.deliver_envelopes(sender);
  EXPECT_EQ(sender.envelopes.size(), 1U);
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
