#include "simulation/runtime/environment.h"

#include <algorithm>

namespace flowring::simulation {

void Environment::schedule_event(Duration delay, std::function<void()> action) {
  event_heap_.push_back({now_ + delay, next_sequence_++, std::move(action)});
  std::push_heap(event_heap_.begin(), event_heap_.end(), std::greater{});
}

void Environment::run_for(Duration duration) {
  const TimePoint end_time = now_ + duration;
  while (!event_heap_.empty() && event_heap_.front().time <= end_time) {
    std::pop_heap(event_heap_.begin(), event_heap_.end(), std::greater{});
    const Event event = std::move(event_heap_.back());
    event_heap_.pop_back();
    now_ = event.time;
    event.action();
  }
  now_ = end_time;
}

bool Environment::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint start_time = now_;
  while (!condition()) {
    if (now_ - start_time >= timeout) {
      return false;
    }
    run_for(100us + (now_ - start_time) / 16);
  }
  return true;
}

}  // namespace flowring::simulation
