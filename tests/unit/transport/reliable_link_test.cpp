#include "transport/udp/reliable_link.h"

#include "unit/transport/test_node.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

struct NetworkConditions {
  std::size_t max_body_size = 1416;
  Duration one_way_delay = 500us;
  double loss_probability = 0;
  double duplication_probability = 0;
  double reordering_probability = 0;  ///< Of an extra delay of up to 10 ms.
  /// A tail-drop queue in each direction.
  Duration time_per_byte = 1ns;
  std::int64_t queue_size = 4'000'000;
  /// Larger bodies are dropped.
  std::size_t max_path_body_size = SIZE_MAX;
};

/// Two ReliableLinks that exchange the test messages on both channels, in simulated time.
class SimulatedNetwork {
 public:
  SimulatedNetwork(const NetworkConditions& initial_conditions, std::uint64_t seed)
      : conditions(initial_conditions),
        random_(seed),
        sides_{Side(conditions.max_body_size), Side(conditions.max_body_size)} {}

  bool send_next_message(std::size_t side_index, Channel channel) {
    Side& side = sides_[side_index];
    auto& send_times = side.send_times[to_index(channel)];
    if (!side.link.send_message(channel, {to_byte_span(make_message(send_times.size()))})) {
      return false;
    }
    send_times.push_back(now_);
    ++sent_count;
    return true;
  }

  void fill_channel(std::size_t side_index, Channel channel) {
    while (send_next_message(side_index, channel)) {
    }
  }

  void run_for(Duration duration) {
    const TimePoint end_time = now_ + duration;
    while (now_ < end_time) {
      while (!frames_.empty() && frames_.begin()->first <= now_) {
        const Frame frame = std::move(frames_.extract(frames_.begin()).mapped());
        ASSERT_TRUE(sides_[frame.receiver_index].link.handle_frame(frame.number, frame.body, now_));
      }
      for (const std::size_t side_index : {0, 1}) {
        check_messages(side_index);
        transmit_frames(side_index);
      }
      now_ = std::min(
          {end_time, get_link_deadline(), frames_.empty() ? end_time : frames_.begin()->first});
    }
  }

  TimePoint get_link_deadline() const {
    return std::min(sides_[0].link.get_deadline(), sides_[1].link.get_deadline());
  }

  Duration get_latency(double quantile) {
    std::sort(latencies.begin(), latencies.end());
    return latencies.at(
        static_cast<std::size_t>(quantile * static_cast<double>(latencies.size() - 1)));
  }

  TimePoint get_time() const { return now_; }
  const ReliableLink& get_link(std::size_t side_index) const { return sides_[side_index].link; }

  NetworkConditions conditions;
  std::function<std::string(std::size_t)> make_message = make_test_message;
  bool is_data_read = true;
  std::vector<Duration> latencies;  ///< One per delivered message.
  std::size_t sent_count = 0;
  std::size_t delivered_size = 0;
  std::size_t frame_count = 0;
  std::size_t retransmission_count = 0;

 private:
  struct Side {
    explicit Side(std::size_t max_body_size) : link(max_body_size) {}

    ReliableLink link;
    std::array<std::vector<TimePoint>, 2> send_times;
    std::array<std::size_t, 2> received_counts{};
    TimePoint queue_empty_time{};
  };

  struct Frame {
    std::size_t receiver_index;
    std::uint64_t number;
    std::vector<std::byte> body;
  };

  bool draw_event(double probability) { return std::bernoulli_distribution(probability)(random_); }

  void check_messages(std::size_t side_index) {
    Side& side = sides_[side_index];
    for (const Channel channel : kChannels) {
      while ((is_data_read || channel == Channel::kControl) && side.link.has_message(channel)) {
        const std::size_t index = side.received_counts[to_index(channel)]++;
        ASSERT_TRUE(to_text(side.link.read_message(channel)) == make_message(index)) << index;
        latencies.push_back(now_ - sides_[1 - side_index].send_times[to_index(channel)].at(index));
        delivered_size += make_message(index).size();
      }
    }
  }

  void transmit_frames(std::size_t side_index) {
    Side& side = sides_[side_index];
    while (side.link.prepare_frame(now_)) {
      std::vector<std::byte> body(conditions.max_body_size);
      const auto frame = side.link.write_frame(body.data(), now_);
      body.resize(frame.body_size);
      ++frame_count;
      retransmission_count += frame.is_retransmission ? 1 : 0;
      side.queue_empty_time = std::max(side.queue_empty_time, now_);
      if (draw_event(conditions.loss_probability) || body.size() > conditions.max_path_body_size ||
          side.queue_empty_time - now_ > conditions.queue_size * conditions.time_per_byte) {
        continue;
      }
      side.queue_empty_time += std::ssize(body) * conditions.time_per_byte;
      do {
        const Duration extra_delay(
            draw_event(conditions.reordering_probability) ? random_() % 10'000'000 : 0);
        frames_.emplace(side.queue_empty_time + conditions.one_way_delay + extra_delay,
                        Frame{1 - side_index, frame.frame_number, body});
      } while (draw_event(conditions.duplication_probability));
    }
  }

  std::mt19937_64 random_;
  TimePoint now_{4294s};  // The 32-bit microsecond timestamps wrap around within a second.
  std::array<Side, 2> sides_;
  std::multimap<TimePoint, Frame> frames_;
};

std::string make_small_message(std::size_t index) { return std::to_string(index); }

/// Keeps the data channel full for 200 ms and returns the goodput in MB/s.
double measure_goodput(SimulatedNetwork& network) {
  for (int step = 0; step < 2000; ++step) {
    network.fill_channel(0, Channel::kData);
    network.run_for(100us);
  }
  return static_cast<double>(network.delivered_size) / 200e3;
}

/// The body of an IPv6 packet of 1,200 bytes.
constexpr std::size_t kSmallPathBodySize = 1096;

void check_delivery_under_seeded_faults(std::size_t max_path_body_size) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    const auto draw_probability = [&] { return std::array{0.0, 0.01, 0.1, 0.4}[random() % 4]; };
    SimulatedNetwork network({.max_body_size = std::array{1176U, 1416U, 8917U, 59916U}[seed % 4],
                              .one_way_delay = Duration(5000 + random() % 2'000'000),
                              .loss_probability = draw_probability(),
                              .duplication_probability = draw_probability(),
                              .reordering_probability = draw_probability(),
                              .queue_size = seed % 3 == 0 ? 20'000 : 4'000'000,
                              .max_path_body_size = max_path_body_size},
                             seed);
    for (int step = 0; step < 60; ++step) {
      for (std::size_t count = random() % (step % 20 == 0 ? 2000 : 10); count > 0; --count) {
        network.send_next_message(count % 2, kChannels[random() % 2]);
      }
      network.is_data_read = step == 59 || random() % 4 != 0;
      network.run_for(Duration(random() % 5'000'000));
    }
    network.run_for(60s);
    ASSERT_EQ(network.latencies.size(), network.sent_count);
    ASSERT_EQ(network.get_link_deadline(), TimePoint::max());
  }
}

TEST(ReliableLinkTest, delivers_once_and_in_order_under_seeded_faults) {
  check_delivery_under_seeded_faults(SIZE_MAX);
}

TEST(ReliableLinkTest, delivers_once_and_in_order_if_large_frames_are_lost_too) {
  check_delivery_under_seeded_faults(kSmallPathBodySize);
}

TEST(ReliableLinkTest, sends_small_frames_only_while_large_ones_are_lost) {
  for (const std::size_t max_body_size : {1416, 8917}) {
    SimulatedNetwork network(
        {.max_body_size = max_body_size, .max_path_body_size = kSmallPathBodySize}, 1);
    network.make_message = [](std::size_t index) {
      return std::string(2000, static_cast<char>(index));
    };
    const auto send_messages = [&] {
      for (int step = 0; step < 5000; ++step) {
        ASSERT_TRUE(network.send_next_message(0, kChannels[step % 2]));
        network.run_for(1ms);
      }
    };
    send_messages();
    network.conditions.max_path_body_size = SIZE_MAX;
    send_messages();
    network.run_for(10ms);
    EXPECT_EQ(network.latencies.size(), network.sent_count);
    EXPECT_LT(network.get_latency(1), 25ms);
    EXPECT_FALSE(network.get_link(0).uses_small_frames(network.get_time()));
  }
}

TEST(ReliableLinkTest, congestion_and_random_loss_cause_no_small_frames) {
  for (const NetworkConditions& conditions : {NetworkConditions{.loss_probability = 0.1},
                                              {.time_per_byte = 10ns, .queue_size = 20'000}}) {
    SimulatedNetwork network(conditions, 1);
    measure_goodput(network);
    EXPECT_GT(network.retransmission_count, 0);
    EXPECT_FALSE(network.get_link(0).uses_small_frames(network.get_time()));
  }
}

TEST(ReliableLinkTest, clean_network_needs_no_retransmission) {
  SimulatedNetwork network({.time_per_byte = 5ns}, 0);
  EXPECT_GT(measure_goodput(network), 185);
  EXPECT_EQ(network.retransmission_count, 0U);
}

TEST(ReliableLinkTest, segments_carry_the_acknowledgements) {
  SimulatedNetwork network({.one_way_delay = 20us}, 0);
  network.make_message = make_small_message;
  for (std::size_t step = 0; step < 1000; ++step) {
    network.send_next_message(step % 2, Channel::kData);
    network.run_for(100us);
  }
  EXPECT_EQ(network.frame_count, 1000U);
  EXPECT_NEAR(to_seconds(network.get_link(0).get_round_trip_time().value()), 40e-6, 2e-6);
}

TEST(ReliableLinkTest, slow_path_coalesces_data_but_not_control_messages) {
  for (const Channel channel : kChannels) {
    SimulatedNetwork network({.one_way_delay = 4ms}, 0);
    network.make_message = make_small_message;
    for (int step = 0; step < 10000; ++step) {
      network.send_next_message(0, channel);
      network.run_for(100us);
    }
    EXPECT_EQ(network.frame_count < 1000, channel == Channel::kData) << network.frame_count;
    EXPECT_LT(network.get_latency(1), channel == Channel::kData ? 16ms : 5ms);
  }
}

TEST(ReliableLinkTest, data_leaves_no_long_queue_ahead_of_control_messages) {
  SimulatedNetwork network({.time_per_byte = 1us}, 0);  // A full window would take 500 ms.
  for (int step = 0; step < 10; ++step) {
    measure_goodput(network);
  }
  EXPECT_GT(network.delivered_size, 1'700'000U);
  network.is_data_read = false;
  network.latencies.clear();
  network.send_next_message(0, Channel::kControl);
  network.run_for(1s);
  EXPECT_LT(network.get_latency(1) / 1ms, 60);  // Twice the target delay.
}

TEST(ReliableLinkTest, longer_path_stops_counting_as_a_queue_within_seconds) {
  SimulatedNetwork network({.time_per_byte = 20ns}, 0);
  measure_goodput(network);
  network.conditions.one_way_delay = 50ms;
  for (int step = 0; step < 25; ++step) {
    network.delivered_size = 0;
    measure_goodput(network);
  }
  RecordProperty("bytes_in_200_ms", std::to_string(network.delivered_size));
  EXPECT_GT(network.delivered_size, kStreamWindowSize);
}

TEST(ReliableLinkTest, one_frame_carries_both_channels) {
  SimulatedNetwork network({}, 0);
  network.make_message = make_small_message;
  for (const Channel channel : kChannels) {
    network.send_next_message(0, channel);
  }
  network.run_for(600us);
  EXPECT_EQ(network.latencies.size(), 2U);
  EXPECT_EQ(network.frame_count, 1U);
}

TEST(ReliableLinkTest, both_sides_tell_a_slow_path_from_a_cut_one) {
  SimulatedNetwork network({.time_per_byte = 20us}, 0);  // One message takes 330 ms.
  network.make_message = [](std::size_t) { return std::string(kMaxMessageSize, 'x'); };
  network.fill_channel(0, Channel::kData);
  for (const bool is_cut : {false, true}) {
    network.conditions.loss_probability = is_cut ? 1 : 0;
    network.run_for(2s);
    for (const std::size_t side_index : {0, 1}) {
      EXPECT_EQ(
          network.get_link(side_index).get_backlog_progress_time() < network.get_time() - 50ms,
          is_cut);
    }
    EXPECT_EQ(network.get_link(0).get_queueing_delay(network.get_time()) == Duration{}, is_cut);
  }
}

TEST(ReliableLinkTest, a_loss_costs_a_few_round_trips) {
  // A lost message is revealed by the next one, or, if it is the last one, by a probe.
  for (const auto& [interval, limit] : {std::pair{50us, 2000us}, std::pair{20000us, 3500us}}) {
    SimulatedNetwork network({.loss_probability = 0.01}, 1);
    network.make_message = make_small_message;
    for (int step = 0; step < 20000; ++step) {
      network.send_next_message(0, Channel::kData);
      network.run_for(interval);
    }
    RecordProperty("p995_us_at_interval_" + std::to_string(interval / 1us),
                   std::to_string(network.get_latency(0.995) / 1us));
    RecordProperty("max_us_at_interval_" + std::to_string(interval / 1us),
                   std::to_string(network.get_latency(1) / 1us));
    EXPECT_GT(network.retransmission_count, 100U);
    EXPECT_LE(network.get_latency(0.995), limit);
    EXPECT_LE(network.get_latency(1), 10ms);
  }
}

TEST(ReliableLinkTest, random_loss_leaves_useful_goodput) {
  SimulatedNetwork network({.loss_probability = 0.01, .time_per_byte = 5ns}, 1);
  const double goodput = measure_goodput(network);
  RecordProperty("megabytes_per_second", std::to_string(goodput));
  EXPECT_GT(goodput, 50);
}

TEST(ReliableLinkTest, overflowing_queue_does_not_collapse_goodput) {
  SimulatedNetwork network({.one_way_delay = 20us, .time_per_byte = 5ns, .queue_size = 40'000}, 1);
  const double goodput = measure_goodput(network);
  RecordProperty("megabytes_per_second", std::to_string(goodput));
  EXPECT_GT(goodput, 170);
  EXPECT_GT(network.retransmission_count, 0U);
  EXPECT_LT(network.retransmission_count, network.frame_count / 4);
}

TEST(ReliableLinkTest, backs_off_during_an_outage_and_resumes_promptly) {
  for (const Duration outage : {40ms, 1000ms, 600'000ms}) {
    SimulatedNetwork network({.loss_probability = 1}, 0);
    network.send_next_message(0, Channel::kControl);
    network.fill_channel(0, Channel::kData);
    network.run_for(outage);
    EXPECT_LT(network.frame_count, 200 + 2 * outage / 1s);
    network.conditions.loss_probability = 0;
    network.run_for(std::min<Duration>(outage / 8, 500ms) + 10ms);
    EXPECT_EQ(network.latencies.size(), network.sent_count);
  }
}

TEST(ReliableLinkTest, unread_data_blocks_only_its_own_channel) {
  SimulatedNetwork network({}, 0);
  network.make_message = [](std::size_t) { return std::string(1016, 'x'); };
  network.is_data_read = false;
  EXPECT_EQ(measure_goodput(network), 0);
  EXPECT_EQ(network.sent_count, 2 * kStreamWindowSize / 1024);
  network.send_next_message(0, Channel::kControl);
  network.run_for(1ms);
  EXPECT_EQ(network.latencies.size(), 1U);

  network.conditions.loss_probability = 1;  // Loses the window update.
  network.is_data_read = true;
  network.run_for(1ms);
  network.conditions.loss_probability = 0;
  network.run_for(100ms);
  EXPECT_EQ(network.latencies.size(), network.sent_count);
}

TEST(ReliableLinkTest, rejects_malformed_bodies) {
  struct Body {
    SegmentHeader header{.sequence = kInitialStreamPosition};
    std::uint64_t message_size = 0;
  };
  const auto is_accepted = [](ByteSpan body) {
    return ReliableLink(1416).handle_frame(1, body, {});
  };
  EXPECT_TRUE(is_accepted(to_bytes(Body{})));
  EXPECT_FALSE(is_accepted(to_bytes(Body{}).first(sizeof(SegmentHeader) - 1)));
  EXPECT_FALSE(is_accepted(to_bytes(Body{.message_size = kMaxLinkMessageSize + 1})));
  EXPECT_FALSE(is_accepted(to_bytes(Body{{.channel_index = 2}})));
  EXPECT_FALSE(is_accepted(to_bytes(Body{{.first_segment_size = 5}})));
  EXPECT_FALSE(is_accepted(to_bytes(Body{{.received_frame_number = 1}})));
  EXPECT_FALSE(is_accepted(to_bytes(SegmentHeader{.flags = SegmentHeader::kHasPart})));
  EXPECT_FALSE(
      is_accepted(to_bytes(Body{{.flags = SegmentHeader::kHasSelectiveAcknowledgements}})));
}

}  // namespace
}  // namespace flowring
