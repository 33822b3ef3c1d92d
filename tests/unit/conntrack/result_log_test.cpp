#include "conntrack/result_index.h"

#include <gmock/gmock.h>

namespace flowring {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The first packet number of another ingress.
constexpr std::uint64_t kOtherStart = std::uint64_t{1} << 40U;
constexpr Verdict kNew = make_verdict(Action::kAccept, Reason::kNew);

class ResultLogTest : public testing::Test {
 protected:
  /// The write finds and leaves a record.
  void add_result(ResultChain& chain, std::uint64_t packet_number, std::uint32_t flow_tag = 1,
                  RecordState previous_state = RecordState::kReplied) {
    RecordValue previous{};
    previous.state = previous_state;
    WriteResult result{packet_number, kNew};
    result.set_previous_value(previous);
    log_.add_result(chain, {flow_tag, now_ms_, result}, now_ms_);
  }
  EarlierAttempts find_attempts(std::uint64_t packet_number, std::uint32_t wait_ms) {
    return index_.find_attempts(chain_, {0, 1, packet_number, wait_ms}, now_ms_);
  }
  std::vector<std::uint64_t> list_later_writes(std::uint64_t packet_number, std::uint32_t wait_ms) {
    std::vector<std::uint64_t> numbers;
    for (const WriteResult& write : find_attempts(packet_number, wait_ms).later_writes) {
      numbers.push_back(write.packet_number);
    }
    return numbers;
  }

  static constexpr std::size_t kMaxCount = 100'000;
  ResultLog log_{kMaxCount};
  ResultIndex index_{log_};
  ResultChain chain_;
  ResultChain other_chain_;
  std::uint32_t now_ms_ = UINT32_MAX - 100;  // Wraps around.
};

TEST_F(ResultLogTest, result_needs_its_copy_flow_and_packet_number) {
  add_result(chain_, 7);
  add_result(chain_, 6, 2);
  add_result(other_chain_, 5);
  now_ms_ += 500;
  EXPECT_EQ(find_attempts(7, 500).verdict, kNew);
  for (const std::uint64_t packet_number : {5, 6, 8}) {
    EXPECT_FALSE(find_attempts(packet_number, 500).verdict);
    EXPECT_FALSE(find_attempts(packet_number, 500).is_indeterminate);
  }
}

TEST_F(ResultLogTest, earlier_write_of_another_ingress_is_no_later_packet) {
  add_result(chain_, kOtherStart + 17);  // Its low 32 bits closely follow those of 7.
  now_ms_ += 30;
  EXPECT_THAT(list_later_writes(7, 29), IsEmpty());
  EXPECT_THAT(list_later_writes(7, 40), IsEmpty());  // The wait can be overestimated.
  EXPECT_THAT(list_later_writes(kOtherStart + 7, 29), ElementsAre(kOtherStart + 17));
}

TEST_F(ResultLogTest, later_write_of_a_busy_ingress_is_recognized) {
  add_result(chain_, 7 + 100 * 64);
  now_ms_ += 30;
  EXPECT_THAT(list_later_writes(7, 40), ElementsAre(7 + 100 * 64));
}

TEST_F(ResultLogTest, next_write_comes_with_the_writes_of_other_ingresses_directly_before_it) {
  for (const std::uint64_t number :
       {kOtherStart, 5UL, kOtherStart + 1, kOtherStart + 2, 9UL, kOtherStart + 3, 12UL}) {
    add_result(chain_, number);
    add_result(chain_, number + 1, 2);
  }
  EXPECT_THAT(list_later_writes(7, 1), ElementsAre(9, kOtherStart + 2, kOtherStart + 1));
  EXPECT_THAT(list_later_writes(10, 1), ElementsAre(12, kOtherStart + 3));
}

TEST_F(ResultLogTest, writes_before_a_deletion_without_a_result_are_not_listed) {
  add_result(chain_, kOtherStart);
  add_result(chain_, 9, 1, RecordState::kEmpty);
  EXPECT_THAT(list_later_writes(7, 1), ElementsAre(9));
}

TEST_F(ResultLogTest, index_follows_later_writes_older_packets_and_another_copy) {
  add_result(chain_, 1);
  now_ms_ += 400;
  add_result(chain_, 2);
  EXPECT_EQ(find_attempts(2, 1).verdict, kNew);
  add_result(chain_, 3);
  EXPECT_EQ(find_attempts(3, 1).verdict, kNew);
  EXPECT_EQ(find_attempts(1, 400).verdict, kNew);
  chain_ = {};
  add_result(chain_, 4);
  EXPECT_FALSE(find_attempts(3, 1).verdict);
  EXPECT_EQ(find_attempts(4, 1).verdict, kNew);
  index_.discard_old_indexes(now_ms_ += 1000);
  EXPECT_EQ(index_.get_partition_count(), 0);
}

// A search of the whole chain for each packet would visit 5 billion results.
TEST_F(ResultLogTest, burst_of_resent_writes_of_one_flow_is_found_in_the_index) {
  for (std::uint64_t number = 1; number <= 100'000; ++number) {
    ASSERT_FALSE(find_attempts(number, 10).verdict);
    add_result(chain_, number);
  }
  for (std::uint64_t number = 1; number <= 100'000; ++number) {
    ASSERT_EQ(find_attempts(number, 10).verdict, kNew);
  }
}

TEST_F(ResultLogTest, discarded_result_affects_only_older_packets_of_its_copy) {
  add_result(chain_, 7);
  now_ms_ += 500;
  add_result(chain_, 8);
  for (std::size_t index = 1; index < kMaxCount; ++index) {
    add_result(other_chain_, 0);
  }
  EXPECT_LE(log_.get_size(), kMaxCount);
  EXPECT_TRUE(find_attempts(7, 500).is_indeterminate);
  add_result(other_chain_, 0);
  now_ms_ += 50;
  EXPECT_FALSE(find_attempts(9, 40).is_indeterminate);
}

TEST_F(ResultLogTest, burst_is_freed_after_the_retention) {
  log_.set_retention_ms(1000);
  for (std::size_t index = 0; index < kMaxCount / 2; ++index) {
    add_result(chain_, 0);
  }
  for (std::size_t index = 0; index < kMaxCount / 2; ++index) {
    ++now_ms_;
    add_result(chain_, 0);
  }
  EXPECT_LT(log_.get_size(), kMaxCount / 5);
}

TEST_F(ResultLogTest, export_reports_what_it_omits) {
  add_result(other_chain_, 1);
  now_ms_ += 2000;
  add_result(other_chain_, 2);
  add_result(other_chain_, 3);
  const ResultLog::Range range = log_.read_results(other_chain_, 0, 1000, now_ms_);
  EXPECT_EQ(range.gap_age_ms, 2000);
  ASSERT_EQ(range.results.size(), 2);
  EXPECT_EQ(range.results[0].result.packet_number, 2);
  chain_.add_gap(2000, now_ms_);
  EXPECT_TRUE(find_attempts(1, 2000).is_indeterminate);
  EXPECT_FALSE(find_attempts(4, 1900).is_indeterminate);
}

}  // namespace
}  // namespace flowring
