#include "daemon/cpu_balancer.h"

#include <gtest/gtest.h>

#include <memory>

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// Two cards on CPU 0, and one each on CPUs 1 and 2.
class CpuBalancerTest : public testing::Test {
 protected:
  using Moves = std::vector<std::pair<std::size_t, int>>;

  /// Runs a cycle of each card every 100 us, and returns the (card, CPU) moves up to the end of the
  /// first round that has any. A card with no busy time does not run.
  Moves run_cycles(Duration duration, std::array<Duration, 4> busy_times) {
    Moves moves;
    for (const TimePoint end_time = now_ + duration; now_ < end_time && moves.empty();
         now_ += 100us) {
      for (std::size_t card = 0; card < cards_.size(); ++card) {
        const Duration wait_time = card < 2 ? busy_times[1 - card] : 0us;
        if (busy_times[card] == 0us) continue;
        if (const auto cpu = cards_[card].value().record_cycle(busy_times[card], wait_time, now_)) {
          moves.emplace_back(card, *cpu);
        }
      }
    }
    return moves;
  }

  CpuBalancer make_card(int cpu, bool is_interface_card = false) {
    return {*loads_, {0, 1, 2}, cpu, is_interface_card};
  }

  std::unique_ptr<CpuLoadTable> loads_ = std::make_unique<CpuLoadTable>();
  std::array<std::optional<CpuBalancer>, 4> cards_{make_card(0), make_card(0), make_card(1),
                                                   make_card(2)};
  TimePoint now_{1s};
};

TEST_F(CpuBalancerTest, one_card_leaves_a_saturated_cpu_for_the_least_loaded) {
  EXPECT_EQ(run_cycles(50ms, {200us, 200us, 30us, 10us}), (Moves{{0, 2}}));
}

TEST_F(CpuBalancerTest, no_card_moves_below_saturation_or_if_all_cpus_are_saturated) {
  EXPECT_EQ(run_cycles(50ms, {60us, 60us, 1us, 1us}), Moves{});
  EXPECT_EQ(run_cycles(50ms, {200us, 200us, 300us, 300us}), Moves{});
}

TEST_F(CpuBalancerTest, interface_card_stays_and_its_neighbour_leaves) {
  cards_[0].emplace(make_card(0, true));
  EXPECT_EQ(run_cycles(50ms, {200us, 200us, 30us, 10us}), (Moves{{1, 2}}));
}

TEST_F(CpuBalancerTest, one_of_two_interface_cards_leaves_for_a_cpu_without_one) {
  cards_[0].emplace(make_card(0, true));
  cards_[1].emplace(make_card(0, true));
  cards_[3].emplace(make_card(2, true));
  const Moves moves = run_cycles(50ms, {200us, 200us, 30us, 10us});
  ASSERT_EQ(moves.size(), 1U);
  EXPECT_EQ(moves.front().second, 1);
}

TEST_F(CpuBalancerTest, interface_card_reports_a_round_only_while_it_is_alone) {
  const std::atomic<Duration>& round_time = loads_->front().round_time;
  CpuBalancer interface_card = make_card(0, true);
  interface_card.record_cycle(80us, 40us, now_);
  EXPECT_EQ(round_time.load(), 0us);
  interface_card.record_cycle(80us, 1us, now_);
  EXPECT_GT(round_time.load(), 0us);
}

TEST_F(CpuBalancerTest, one_stall_causes_no_move) {
  EXPECT_EQ(run_cycles(5ms, {20us, 20us, 1us, 1us}), Moves{});
  EXPECT_EQ(run_cycles(100us, {15ms, 20us, 1us, 1us}), Moves{});
}

TEST_F(CpuBalancerTest, a_silent_cpu_is_avoided_until_it_counts_as_unused) {
  EXPECT_EQ(run_cycles(5ms, {20us, 20us, 300us, 1us}), Moves{});
  EXPECT_EQ(run_cycles(1ms, {20us, 20us, 300us, 0us}), Moves{});
  EXPECT_EQ(run_cycles(90ms, {200us, 200us, 300us, 0us}), Moves{});
  EXPECT_EQ(run_cycles(20ms, {200us, 200us, 300us, 0us}), (Moves{{0, 2}}));
}

}  // namespace
}  // namespace flowring
