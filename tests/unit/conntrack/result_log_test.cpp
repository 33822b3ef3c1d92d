#include "conntrack/result_log.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

constexpr Verdict kNew = make_verdict(Action::kAccept, Reason::kNew);

class ResultLogTest : public testing::Test {
 protected:
  void add_result(ResultChain& chain, std::uint64_t packet_number, std::uint32_t flow_tag = 1) {
    log_.add_result(chain, {flow_tag, 0, WriteResult{packet_number, kNew}}, now_ms_);
  }
  EarlierAttempts find_attempts(std::uint64_t packet_number, std::uint32_t wait_ms) const {
    return log_.find_attempts(chain_, 1, packet_number, wait_ms, now_ms_);
  }

  static constexpr std::size_t kMaxCount = 100'000;
  ResultLog log_{kMaxCount};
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
  constexpr std::uint64_t kOtherStart = std::uint64_t{1} << 40U;
  add_result(chain_, kOtherStart + 17);  // Its low 32 bits closely follow those of 7.
  now_ms_ += 30;
  EXPECT_FALSE(find_attempts(7, 29).next_write);
  EXPECT_FALSE(find_attempts(7, 40).next_write);  // The wait can be overestimated.
  EXPECT_TRUE(find_attempts(kOtherStart + 7, 29).next_write);
}

TEST_F(ResultLogTest, later_write_of_a_busy_ingress_is_recognized) {
  add_result(chain_, 7 + 100 * 64);
  now_ms_ += 30;
  EXPECT_TRUE(find_attempts(7, 40).next_write);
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
  std::vector<LoggedResult> results;
  ASSERT_EQ(log_.export_results(other_chain_, 1000, now_ms_, results), 2000);
  ASSERT_EQ(results.size(), 2);
  EXPECT_EQ(results[0].result.packet_number, 2);
  ResultLog::add_gap(chain_, 2000, now_ms_);
  EXPECT_TRUE(find_attempts(1, 2000).is_indeterminate);
  EXPECT_FALSE(find_attempts(4, 1900).is_indeterminate);
}

}  // namespace
}  // namespace flowring
