#include "transport/duty_cycle.h"

#include <sched.h>

#include <algorithm>

#include "transport/link.h"

namespace flowring {

DutyCycle::DutyCycle(Transport& transport, StateMachine& state_machine, const IdleConfig& config)
    : transport_(transport),
      state_machine_(state_machine),
      idle_strategy_(config),
      now_(Clock::now()) {}

bool DutyCycle::run_once() {
  has_returned_work_ = false;
  now_ = Clock::now();
  return run_cycle();
}

bool DutyCycle::run_cycle() {
  const TimePoint start_time = now_;
  const Transport::Input input = transport_.receive_input(now_);
  const bool has_input = !input.messages.empty() || !input.events.empty();
  if (has_input) {
    now_ = Clock::now();  // Rule 2: a lease is checked against a time after the batch arrived.
  }
  if (!input.messages.empty()) {
    state_machine_.handle_messages(input.messages, now_);
  }
  for (const PeerEvent& event : input.events) {
    state_machine_.handle_peer_event(event, now_);
  }
  was_timer_due_ = timer_deadline_ <= now_;
  timer_deadline_ = state_machine_.process_timeouts(now_);
  const bool has_work = has_input || timer_deadline_ <= now_;
  if (!has_work && !was_timer_due_) {
    transport_.transmit_output(now_);
    return false;
  }

  transport_.transmit_output(Clock::now());
  now_ = Clock::now();
  busy_time_ += now_ - start_time;
  std::size_t data_byte_count = 0;
  for (const InboundMessage& message : input.messages) {
    data_byte_count += message.channel == Channel::kData ? message.bytes.size() : 0;
  }
  idle_strategy_.set_backlog(data_byte_count >= kCycleByteBudget * 3 / 4);
  if (data_byte_count != 0) {
    idle_strategy_.record_data_input(now_);
  }
  return has_work;
}

void DutyCycle::yield_core() {
  const TimePoint start_time = now_;
  ::sched_yield();
  now_ = Clock::now();
  yield_time_ = now_ - start_time;
  transport_.record_yield(yield_time_);
  idle_strategy_.record_yield(start_time, now_);
}

bool DutyCycle::run_or_wait_until(TimePoint deadline) {
  now_ = Clock::now();
  // The yield after a cycle with work is deferred to here, so the caller gets its results first.
  if (has_returned_work_ && idle_strategy_.should_yield_after_work(now_)) {
    yield_core();
  }
  while (true) {
    has_returned_work_ = run_cycle();
    if (transport_.consume_interrupt() || has_returned_work_ || was_timer_due_ ||
        now_ >= deadline) {
      return has_returned_work_;
    }
    switch (idle_strategy_.get_idle_action(now_)) {
      case IdleStrategy::Action::kSpin:
        now_ = Clock::now();
        break;
      case IdleStrategy::Action::kYield:
        yield_core();
        break;
      case IdleStrategy::Action::kSleep:
        transport_.wait_until(std::min(deadline, timer_deadline_));
        now_ = Clock::now();
        yield_time_ = {};
        idle_strategy_.record_sleep(now_);
        break;
    }
  }
}

void DutyCycle::run_until_stopped(const std::atomic<bool>& is_stopped) {
  while (!is_stopped.load()) {
    run_or_wait_until(TimePoint::max());
  }
}

}  // namespace flowring
