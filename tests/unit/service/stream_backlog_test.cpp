#include "service/replication/stream_backlog.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

class StreamBacklogTest : public testing::Test {
 protected:
  /// In each millisecond, appends 10 items, and the peer acknowledges up to `max_item_count`.
  /// Returns true if the queue was ever standing.
  bool run_stream(Duration duration, WriteNumber max_item_count, Duration round_trip = {}) {
    bool has_standing_queue = false;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      for (int index = 0; index < 10; ++index) {
        stream_.allocate_item(sizeof(EntryItem), stream_.get_appended_number() + 1);
      }
      backlog_.record_items(stream_, now_);
      const WriteNumber in_flight_count =
          std::min<WriteNumber>(10 * (round_trip / 1ms), stream_.get_appended_number());
      const WriteNumber number = std::min(stream_.get_acknowledged_number() + max_item_count,
                                          stream_.get_appended_number() - in_flight_count);
      if (!stream_.is_acknowledged(number)) {
        stream_.acknowledge_items(number);
        backlog_.record_acknowledgement(stream_, 2 * round_trip, now_);
      }
      has_standing_queue |= backlog_.has_standing_queue();
    }
    return has_standing_queue;
  }

  OutboundStream stream_;
  StreamBacklog backlog_;
  TimePoint now_{1h};
};

TEST_F(StreamBacklogTest, repeated_stalls_of_the_peer_are_no_standing_queue) {
  for (int count = 0; count < 5; ++count) {
    EXPECT_FALSE(run_stream(300ms, 0));
    EXPECT_FALSE(run_stream(40ms, 100));
  }
}

TEST_F(StreamBacklogTest, long_round_trip_is_no_standing_queue) {
  EXPECT_FALSE(run_stream(1s, 100, 80ms));
}

TEST_F(StreamBacklogTest, queue_stands_only_while_the_peer_is_too_slow) {
  EXPECT_TRUE(run_stream(160ms, 5));
  run_stream(20ms, 100);
  EXPECT_FALSE(backlog_.has_standing_queue());
}

TEST_F(StreamBacklogTest, few_creations_do_not_cause_a_queue_of_other_items) {
  ASSERT_TRUE(run_stream(500ms, 4));  // 3,000 items are unacknowledged.
  backlog_.record_opening(900 * sizeof(EntryItem));
  EXPECT_FALSE(backlog_.is_queue_caused_by_openings(stream_));
  backlog_.record_opening(200 * sizeof(EntryItem));
  EXPECT_TRUE(backlog_.is_queue_caused_by_openings(stream_));
  run_stream(100ms, 100);
  ASSERT_TRUE(run_stream(200ms, 4));
  EXPECT_FALSE(backlog_.is_queue_caused_by_openings(stream_));
}

TEST_F(StreamBacklogTest, background_work_gets_an_eighth_of_a_congested_stream) {
  ASSERT_TRUE(run_stream(500ms, 8));
  int item_count = 0;
  for (int time_ms = 0; time_ms < 1000; ++time_ms) {
    run_stream(1ms, 8);
    for (; backlog_.admits_background_item(); ++item_count) {
      backlog_.record_background_item();
    }
  }
  EXPECT_NEAR(item_count, 1000, 10);
}

}  // namespace
}  // namespace flowring
