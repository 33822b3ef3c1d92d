#include "transport/relay/relayed_stream.h"

#include "unit/transport/test_node.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// One end of a stream, with the envelopes that are on their way to the other.
struct StreamEnd final : RelayedStream::Output {
  bool send_envelope(Channel /*channel*/, EnvelopeHeader header, ByteSpan message) override {
    if (is_output_open) {
      envelopes.emplace_back(header, concatenate_bytes({message}));
    }
    return is_output_open;
  }

  void deliver_envelopes(StreamEnd& peer, Duration queueing_delay = {}, TimePoint now = {}) {
    for (const auto& [header, message] : std::exchange(envelopes, {})) {
      peer.stream.handle_envelope({header, message}, queueing_delay, now);
    }
  }

  void read_messages() {
    while (stream.has_message()) {
      messages.push_back(to_text(stream.read_message()));
    }
    stream.flush_output();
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
  bool is_output_open = true;
};

/// Exchanges envelopes, without a tick, until there are none.
void exchange_envelopes(StreamEnd& first, StreamEnd& second) {
  while (!first.envelopes.empty() || !second.envelopes.empty()) {
    first.deliver_envelopes(second);
    second.read_messages();
    second.deliver_envelopes(first);
    first.read_messages();
  }
}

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
    end.deliver_envelopes(ends[1 - index]);
    end.read_messages();
    end.stream.process_tick();
  }
  for (const std::size_t index : {0, 1}) {
    EXPECT_TRUE(ends[1 - index].messages == expected[index]);
    EXPECT_FALSE(ends[index].stream.process_tick());
  }
}

TEST(RelayedStreamTest, retransmits_any_lost_message) {
  const std::vector<std::string> expected{"first", "", "last"};
  for (int variant = 0; variant < 9; ++variant) {
    std::array<StreamEnd, 2> ends;
    auto& [sender, receiver] = ends;
    for (const std::string& text : expected) {
      ASSERT_TRUE(sender.stream.send_message({to_byte_span(text)}));
    }
    sender.envelopes.erase(sender.envelopes.begin() + variant % 3);
    if (variant < 6) {
      ends[variant / 3].stream.resynchronize();
    } else {
      for (int tick = 0; tick < 4; ++tick) {
        ASSERT_TRUE(sender.stream.process_tick());
      }
    }
    exchange_envelopes(sender, receiver);
    EXPECT_EQ(receiver.messages, expected) << variant;
  }
}

TEST(RelayedStreamTest, one_gap_causes_one_retransmission_request) {
  StreamEnd sender;
  StreamEnd receiver;
  ASSERT_TRUE(sender.stream.send_message({to_byte_span("lost")}));
  sender.envelopes.clear();
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(sender.stream.send_message({to_byte_span("text")}));
    sender.deliver_envelopes(receiver);
    receiver.read_messages();
  }
  EXPECT_EQ(receiver.envelopes.size(), 1U);
  exchange_envelopes(sender, receiver);
  EXPECT_EQ(receiver.messages.size(), 101U);
}

TEST(RelayedStreamTest, delivers_once_and_in_order_despite_loss_reordering_and_a_closed_output) {
  for (std::uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    std::array<StreamEnd, 2> ends;
    std::array<std::vector<std::string>, 2> expected;
    std::array<decltype(StreamEnd::envelopes), 2> delayed_envelopes;
    for (std::size_t step = 0; step < 1100; ++step) {
      const std::size_t index = step % 2;
      const auto fault = step < 1000 ? random() % 8 : 7;
      StreamEnd& end = ends[index];
      end.is_output_open = fault != 0;
      for (std::size_t count = step < 1000 ? random() % 9 : 0; count > 0; --count) {
        const std::string message = make_test_message(expected[index].size());
        if (end.stream.send_message({to_byte_span(message)})) {
          expected[index].push_back(message);
        }
      }
      std::erase_if(end.envelopes, [&](const auto&) { return fault == 1 && random() % 2 == 0; });
      if (fault == 2) {
        end.envelopes.swap(delayed_envelopes[index]);
      }
      // The delay shrinks the window below what a retransmission needs.
      end.deliver_envelopes(ends[1 - index], step % 400 < 200 ? 300ms : 0ms, TimePoint(step * 1s));
      end.read_messages();
      end.stream.process_tick();
    }
    for (const std::size_t index : {0, 1}) {
      EXPECT_TRUE(ends[1 - index].messages == expected[index]) << seed;
      EXPECT_FALSE(ends[index].stream.process_tick()) << seed;
    }
  }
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
