#include "traffic/bridge/flow_backlog.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

namespace flowring::bridge {
namespace {

using namespace std::chrono_literals;

/// Even flows share one traffic class, and odd flows another.
class FlowBacklogTest : public testing::Test {
 protected:
  struct TestFrame : FrameBuffer {
    std::uint64_t flow;
    std::size_t index;
    bool is_later_fragment;
  };

  void offer_frames(std::uint64_t flow, std::size_t count, bool is_datagram = false) {
    for (std::size_t index = 0; index < count; ++index) {
      TestFrame& frame =
          frames_.emplace_back(TestFrame{{}, flow, frames_.size(), is_datagram && index != 0});
      const FlowBacklog::WaitingFrame waiting_frame{&frame, 1000, now_, frame.is_later_fragment,
                                                    is_datagram ? source_hash_ : 0};
      if ((backlog_.must_wait(flow << 32U, waiting_frame) || !send_frame(&frame, true)) &&
          !backlog_.add_frame(flow << 32U, waiting_frame)) {
        ++lost_counts_.at(flow % 2);
      }
    }
  }

  /// Advances the time by 1 ms, in which each class takes that many frames.
  void advance_time(std::array<std::size_t, 2> frame_counts) {
    now_ += 1ms;
    free_counts_ = frame_counts;
    for (int cycle = 0; cycle < 10; ++cycle) {
      backlog_.retry_frames(now_, std::bind_front(&FlowBacklogTest::send_frame, this));
    }
  }

  bool send_frame(FrameBuffer* buffer, bool may_wait) {
    const auto& frame = *static_cast<TestFrame*>(buffer);
    if (free_counts_.at(frame.flow % 2) == 0 || is_refused_()) {
      lost_counts_.at(frame.flow % 2) += may_wait ? 0 : 1;
      return !may_wait;
    }
    --free_counts_.at(frame.flow % 2);
    sent_indexes_.push_back(frame.index);
    EXPECT_LE(std::exchange(last_indexes_[frame.flow], frame.index), frame.index);
    return true;
  }

  /// Returns the most transmissions from one fragment of a datagram to its next.
  std::size_t compute_max_fragment_distance() const {
    std::vector<std::size_t> positions(frames_.size());
    std::size_t max_distance = 0;
    for (std::size_t position = 0; position < sent_indexes_.size(); ++position) {
      const std::size_t index = sent_indexes_[position];
      positions[index] = position;
      if (frames_[index].is_later_fragment) {
        max_distance = std::max(max_distance, position - positions[index - 1]);
      }
    }
    return max_distance;
  }

  std::function<bool()> is_refused_ = [] { return false; };
  FlowBacklog backlog_{64'000'000};
  std::deque<TestFrame> frames_;
  std::vector<std::size_t> sent_indexes_;
  std::map<std::uint64_t, std::size_t> last_indexes_;
  std::array<std::size_t, 2> free_counts_{};
  std::array<std::size_t, 2> lost_counts_{};
  std::uint64_t source_hash_ = 1;
  TimePoint now_;
};

TEST_F(FlowBacklogTest, burst_drains_without_loss_beside_a_congested_class) {
  for (std::uint64_t time_ms = 0; time_ms < 4000; ++time_ms) {
    advance_time({10, 1});
    offer_frames(1, 5);
    for (std::uint64_t index = 0; index < (time_ms == 1000 ? 4000 : 8); ++index) {
      offer_frames(2 + 2 * (frames_.size() % 101), 1);
    }
  }
  EXPECT_EQ(lost_counts_[0], 0);
  EXPECT_GT(lost_counts_[1], 15'000);
  EXPECT_TRUE(backlog_.is_empty());
}

TEST_F(FlowBacklogTest, congested_flow_waits_only_once) {
  for (int time_ms = 0; time_ms < 20'000; ++time_ms) {
    advance_time({0, 1});
    offer_frames(1, 2);
    ASSERT_TRUE(time_ms < 350 || backlog_.is_empty()) << time_ms;
  }
  now_ += FlowBacklog::kCongestionTimeout;
  offer_frames(1, 1);
  EXPECT_FALSE(backlog_.is_empty());
}

TEST_F(FlowBacklogTest, fragments_of_a_datagram_leave_together) {
  for (std::uint64_t index = 0; index < 400; ++index) {
    offer_frames(2 + index % 200 * 2, 3, true);
  }
  source_hash_ = 2;
  offer_frames(1, 3, true);
  advance_time({0, 1});  // This datagram stays incomplete in its own class.
  sent_indexes_.clear();
  for (int time_ms = 0; time_ms < 1200; ++time_ms) {
    advance_time({1, 0});
  }
  ASSERT_EQ(sent_indexes_.size(), 1200);
  for (std::size_t index = 0; index < sent_indexes_.size(); ++index) {
    ASSERT_EQ(sent_indexes_[index], sent_indexes_[index / 3 * 3] + index % 3);
  }
}

TEST_F(FlowBacklogTest, new_datagram_does_not_interrupt_one_of_its_source) {
  for (std::uint64_t index = 0; index < 100; ++index) {
    free_counts_[0] = 1;
    offer_frames(2 + 2 * index, 14, true);
  }
  for (int time_ms = 0; time_ms < 300; ++time_ms) {
    advance_time({5, 0});
  }
  ASSERT_EQ(sent_indexes_.size(), 1400);
  for (std::size_t index = 0; index < sent_indexes_.size(); ++index) {
    ASSERT_EQ(sent_indexes_[index], sent_indexes_[index / 14 * 14] + index % 14);
  }
}

TEST_F(FlowBacklogTest, datagram_in_a_slow_class_loses_no_other_of_its_source) {
  for (const int slow_period_ms : {1, 50, 100'000}) {
    for (int time_ms = 1; time_ms < 7000; ++time_ms) {
      advance_time({1000, time_ms % slow_period_ms == 0 ? 1U : 0U});
      offer_frames(1, time_ms % 7 == 0 ? 14 : 0, true);
      offer_frames(2 + 2 * (time_ms % 50), 3, true);
    }
  }
  EXPECT_EQ(lost_counts_[0], 0);
}

TEST_F(FlowBacklogTest, full_class_delays_no_datagram_of_an_idle_class) {
  offer_frames(1, 3, true);
  advance_time({1000, 1});  // This datagram stays incomplete.
  ASSERT_EQ(sent_indexes_.size(), 1);
  offer_frames(2, 3, true);
  advance_time({1000, 0});
  EXPECT_EQ(sent_indexes_.size(), 4);
}

TEST_F(FlowBacklogTest, idle_class_keeps_its_rate_beside_slow_datagrams_of_its_source) {
  advance_time({1000, 0});
  for (std::uint64_t index = 0; index < 20; ++index) {
    offer_frames(1 + 2 * index, 14, true);
  }
  for (std::uint64_t time_ms = 0; time_ms < 280; ++time_ms) {
    offer_frames(2 + 2 * (time_ms % 5), 30, true);
    advance_time({1000, 1});
    ASSERT_EQ(sent_indexes_.size(), 31 * (time_ms + 1));
  }
  EXPECT_LE(compute_max_fragment_distance(), 64);
}

TEST_F(FlowBacklogTest, idle_class_stays_within_the_reassembly_distance_of_linux) {
  offer_frames(1, 14, true);
  for (std::uint64_t time_ms = 0; time_ms < 200; ++time_ms) {
    offer_frames(2 + 2 * time_ms, time_ms < 100 ? 1 + time_ms % 44 : 0, true);
    advance_time({1000, time_ms % 10 == 0 ? 1U : 0U});
  }
  EXPECT_EQ(sent_indexes_.size(), frames_.size());
  EXPECT_LE(compute_max_fragment_distance(), 64);
}

TEST_F(FlowBacklogTest, class_that_drains_between_attempts_stays_within_that_distance) {
  std::mt19937 random_engine(1);
  is_refused_ = [&] { return random_engine() % 3 == 0; };
  for (std::uint64_t time_ms = 0; time_ms < 250; ++time_ms) {
    for (std::uint64_t index = 0; time_ms < 20 && index < 10; ++index) {
      offer_frames(2 + 2 * (10 * time_ms + index), 1 + random_engine() % 44, true);
    }
    advance_time({1000, 0});
  }
  EXPECT_EQ(sent_indexes_.size(), frames_.size());
  EXPECT_LE(compute_max_fragment_distance(), 64);
}

TEST_F(FlowBacklogTest, memory_and_delay_are_limited) {
  offer_frames(1, 64'001);
  EXPECT_EQ(lost_counts_[1], 1);
  for (int time_ms = 0; time_ms < 5300; ++time_ms) {
    advance_time({0, 1});
  }
  EXPECT_TRUE(backlog_.is_empty());
}

}  // namespace
}  // namespace flowring::bridge
