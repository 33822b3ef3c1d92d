#include "daemon/cpu_wait_meter.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace flowring {

CpuWaitMeter::CpuWaitMeter()
    : statistics_file_(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {
  run_queue_time_ = read_run_queue_time();
}

/// The file has the time on a CPU and the time on a run queue, in nanoseconds, and a count.
Duration CpuWaitMeter::read_run_queue_time() const {
  std::array<char, 64> text{};
  const ssize_t size = ::pread(statistics_file_.get(), text.data(), text.size(), 0);
  const char* begin = text.data();
  const char* end = begin + std::max<ssize_t>(size, 0);
  Duration::rep nanoseconds = run_queue_time_.count();
  if (const char* separator = std::find(begin, end, ' '); separator != end) {
    std::from_chars(separator + 1, end, nanoseconds);
  }
  return Duration(nanoseconds);
}

Duration CpuWaitMeter::measure_wait_time(const YieldTimes& yield_times) {
  const Duration previous_run_queue_time = std::exchange(run_queue_time_, read_run_queue_time());
  const YieldTimes previous = std::exchange(yield_times_, yield_times);
  const Duration run_queue_time = run_queue_time_ - previous_run_queue_time;
  // Both are lower bounds: a fast yield may run no other thread, and a slow one may be a pause.
  return wait_time_ += std::max(run_queue_time - (yield_times.fast - previous.fast),
                                std::min(run_queue_time, yield_times.slow - previous.slow));
}

}  // namespace flowring
