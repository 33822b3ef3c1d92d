#include "daemon/stall_watchdog.h"

#include <sys/timerfd.h>

#include "base/process_status.h"
#include "daemon/process_resources.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// A thread whose cycles are often a timeout apart is idle, or on a host without spare time.
constexpr int kMinBusyTimeoutCount = 2;
/// For how long after that the thread is watched, because one stall often follows another.
constexpr int kWatchedTimeoutCount = 16;
/// A thread that runs or sleeps at the first check may wait for its CPU at a later one.
constexpr int kMaxCheckCount = 4;
/// While page faults stall every CPU, frequent moves only make the stalls longer.
constexpr Duration kMeanMoveInterval = 1500ms;
/// A move after a short stall must not leave the thread exposed to a long one.
constexpr int kMaxMoveBurstCount = 4;
/// Shorter than a card's, so that the watchdog preempts one.
constexpr std::uint64_t kTimeSliceNs = 100'000;

Duration read_cpu_time(pthread_t thread) {
  clockid_t clock_id{};
  timespec time{};
  ::pthread_getcpuclockid(thread, &clock_id);
  ::clock_gettime(clock_id, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

StallWatchdog::StallWatchdog(Duration timeout)
    : timeout_(timeout),
      timer_(check_system_call(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      thread_([this](const std::stop_token& stop_token) { handle_timeouts(stop_token); }) {}

StallWatchdog::~StallWatchdog() {
  thread_.request_stop();
  set_timer(1ns);
}

void StallWatchdog::set_target_cpus(const std::vector<int>& cpus) {
  set_thread_cpus(cpus, thread_.native_handle());
}

std::optional<int> StallWatchdog::restart_timer(TimePoint now) {
  if (now - std::exchange(restart_time_, now) >= timeout_) {
    busy_start_time_ = now;
  } else if (now - busy_start_time_ >= kMinBusyTimeoutCount * timeout_) {
    watch_end_time_ = now + kWatchedTimeoutCount * timeout_;
  }
  const int cpu = target_cpu_.exchange(kNoCpu);
  if (cpu != kNoCpu) {
    budget_refill_time_ = std::max(budget_refill_time_, now) + kMeanMoveInterval;
  }
  if (now < watch_end_time_ &&
      budget_refill_time_ - now <= (kMaxMoveBurstCount - 1) * kMeanMoveInterval) {
    remaining_check_count_ = kMaxCheckCount;
    set_timer(timeout_);
  }
  return cpu == kNoCpu ? std::nullopt : std::optional(cpu);
}

void StallWatchdog::set_timer(Duration delay) const {
  const itimerspec setting{.it_interval = {}, .it_value = {delay / 1s, delay % 1s / 1ns}};
  ::timerfd_settime(timer_.get(), 0, &setting, nullptr);
}

void StallWatchdog::handle_timeouts(const std::stop_token& stop_token) {
  set_time_slice(kTimeSliceNs);
  for (std::uint64_t expiry_count = 0; !stop_token.stop_requested();) {
    if (::read(timer_.get(), &expiry_count, sizeof expiry_count) < 0) {
      continue;
    }
    if (!is_waiting_for_cpu()) {
      if (--remaining_check_count_ > 0) set_timer(timeout_);
      continue;
    }
    // This thread runs, so its CPU is not stalled.
    const int cpu = ::sched_getcpu();
    try {
      set_thread_cpus({cpu}, polling_thread_);
      target_cpu_ = cpu;
    } catch (const std::system_error&) {
      // The process has just lost `cpu`, so the polling thread stays.
    }
  }
}

bool StallWatchdog::is_waiting_for_cpu() const {
  const Duration cpu_time = read_cpu_time(polling_thread_);
  const std::vector<std::string> fields = read_process_fields(polling_thread_id_);
  return !fields.empty() && fields[0] == "R" && read_cpu_time(polling_thread_) == cpu_time;
}

}  // namespace flowring
