#include "transport/idle_strategy.h"

#include <algorithm>

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinPollingTime = 50us;
/// Longer than the cycles of a few cards, and shorter than a scheduler time slice.
constexpr Duration kSlowYieldTime = 2ms;
/// A slow yield adds this to the score and a fast one subtracts 1, so host stalls have no effect.
constexpr int kSlowYieldPenalty = 16;
constexpr int kContentionScore = 40;
constexpr Duration kContentionTimeout = 200ms;
constexpr Duration kContendedRunTime = 500us;

}  // namespace

IdleStrategy::Action IdleStrategy::get_idle_action(TimePoint now) const {
  if (now - data_input_time_ >= polling_time_ || now < contention_deadline_) {
    return Action::kSleep;
  }
  return config_.has_dedicated_core ? Action::kSpin : Action::kYield;
}

bool IdleStrategy::should_yield_after_work(TimePoint now) const {
  return !config_.has_dedicated_core &&
         (get_idle_action(now) == Action::kYield || now - run_start_time_ >= kContendedRunTime);
}

void IdleStrategy::record_data_input(TimePoint now) {
  const bool is_frequent = now - data_input_time_ <= config_.max_polling_time;
  polling_time_ =
      std::min(std::max(is_frequent ? polling_time_ * 2 : polling_time_ / 4, kMinPollingTime),
               config_.max_polling_time);
  data_input_time_ = now;
}

void IdleStrategy::record_yield(TimePoint start_time, TimePoint end_time) {
  run_start_time_ = end_time;
  const int change = end_time - start_time >= kSlowYieldTime ? kSlowYieldPenalty : -1;
  slow_yield_score_ = std::clamp(slow_yield_score_ + change, 0, kContentionScore);
  if (slow_yield_score_ == kContentionScore) {
    contention_deadline_ = end_time + kContentionTimeout;
  }
}

}  // namespace flowring
