// The transit of an entry starts no earlier than the monitor must assume.

#include "simulation/checks/transit_monitor.h"

#include <gtest/gtest.h>

namespace flowring::simulation {
namespace {

using namespace std::chrono_literals;

class TransitMonitorTest : public testing::Test {
 protected:
  static constexpr NodeId kSender = 1;
  static constexpr NodeId kReceiver = 2;

  TransitMonitorTest() { monitor_.add_flow({}, flow_); }

  void attempt_other_message(bool is_sent, Duration time) {
    const MessageHeader header{.type = MessageType::kLimitReports};
    monitor_.observe_attempt(kSender, kReceiver, {to_bytes(header)}, is_sent, TimePoint(time));
  }

  /// The message has the stream's entries from `begin_index` to before `end_index`.
  void attempt_entries(std::size_t begin_index, std::size_t end_index, bool is_sent,
                       Duration time) {
    ItemHeader item{};
    item.type = ItemType::kWrite;
    const std::size_t size = get_entry_size(item.flags);
    std::vector<std::byte> items((end_index - begin_index) * size);
    for (std::size_t offset = 0; offset < items.size(); offset += size) {
      std::ranges::copy(to_bytes(item), &items[offset]);
    }
    const StreamHeader header{
        {.type = MessageType::kStreamData}, begin_index * size, end_index, 0, {}};
    monitor_.observe_attempt(kSender, kReceiver, {to_bytes(header), items}, is_sent,
                             TimePoint(time));
  }

  /// Acknowledges all entries.
  std::vector<std::int64_t> collect_start_times_ms() {
    const StreamHeader header{{.type = MessageType::kStreamData}, 0, 0, 100, {}};
    monitor_.observe_attempt(kReceiver, kSender, {to_bytes(header), {}}, true, TimePoint(1s));
    std::vector<std::int64_t> times_ms;
    times_ms.reserve(flow_.transits.size());
    for (const Transit& transit : flow_.transits) {
      times_ms.push_back(transit.start_time.time_since_epoch() / 1ms);
    }
    return times_ms;
  }

  Flow flow_;
  TransitMonitor monitor_;
};

TEST_F(TransitMonitorTest, any_sent_message_ends_the_blocked_period) {
  attempt_other_message(false, 10ms);
  attempt_other_message(true, 20ms);
  attempt_entries(0, 1, true, 500ms);
  EXPECT_EQ(collect_start_times_ms(), (std::vector<std::int64_t>{500}));
}

TEST_F(TransitMonitorTest, entry_behind_a_full_message_counts_from_the_first_failed_attempt) {
  attempt_entries(0, 1, false, 10ms);
  attempt_entries(0, 1, true, 500ms);
  attempt_entries(1, 2, true, 500ms);
  EXPECT_EQ(collect_start_times_ms(), (std::vector<std::int64_t>{10, 10}));
}

TEST_F(TransitMonitorTest, appended_entry_counts_from_the_last_attempt_without_it) {
  attempt_entries(0, 1, false, 10ms);
  attempt_entries(0, 1, false, 400ms);
  attempt_entries(0, 2, true, 500ms);
  attempt_entries(2, 3, true, 500ms);
  EXPECT_EQ(collect_start_times_ms(), (std::vector<std::int64_t>{10, 400, 400}));
}

}  // namespace
}  // namespace flowring::simulation
