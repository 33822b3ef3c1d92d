#include "transport/idle_strategy.h"

#include <algorithm>

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinPollingTime = 50us;
/// Longer than the cycles of a few cards, and shorter than a scheduler time slice.
constexpr Duration kSlowYieldTime = 2ms;
/// How much more time slow yields must take than everything else. Host stalls and page faults of a
/// background thread stay below it; sleeping for them would cost every sender a system call.
constexpr Duration kContentionThreshold = 60ms;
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
  return !config_.has_dedicated_core && !(has_backlog_ && now < backlog_deadline_) &&
         (get_idle_action(now) == Action::kYield || now - run_start_time_ >= kContendedRunTime);
}

void IdleStrategy::record_data_input(TimePoint now) {
  const Duration max_polling_time = config_.max_polling_time * config_.polling_interval_factor;
  const bool is_frequent = now - data_input_time_ <= max_polling_time;
  polling_time_ = std::min(std::max(is_frequent ? polling_time_ * 2 : polling_time_ / 4,
                                    kMinPollingTime * config_.polling_interval_factor),
                           max_polling_time);
  data_input_time_ = now;
}

void IdleStrategy::record_yield(TimePoint start_time, TimePoint end_time) {
  const Duration yield_time = end_time - start_time;
  const bool is_slow = yield_time >= kSlowYieldTime * config_.polling_interval_factor;
  const Duration change = (is_slow ? std::min(yield_time, kContentionThreshold / 4) : -yield_time) -
                          (start_time - run_start_time_);
  run_start_time_ = end_time;
  (is_slow ? yield_times_.slow : yield_times_.fast) += yield_time;
  if (is_slow) {
    // With a larger share, the long runs of three cards on a core would sustain each other.
    backlog_deadline_ = end_time + std::min(yield_time / 3, kSlowYieldTime);
  }
  excess_yield_time_ =
      std::clamp(excess_yield_time_ + change, Duration::zero(), kContentionThreshold);
  if (excess_yield_time_ == kContentionThreshold) {
    contention_deadline_ = end_time + kContentionTimeout;
  }
}

}  // namespace flowring
