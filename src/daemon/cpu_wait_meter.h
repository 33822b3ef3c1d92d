#pragma once

#include "transport/file_descriptor.h"
#include "transport/idle_strategy.h"

namespace flowring {

/// Measures for how long other work has kept a polling thread from its CPU. The short turns of the
/// polling threads that share the CPU do not count, because they continue without any load.
/// Only the polling thread, which creates it, calls its methods.
class CpuWaitMeter {
 public:
  CpuWaitMeter();

  /// Returns the total since the construction, or 0 if the kernel has no scheduler statistics.
  /// `yield_times` are the thread's totals over the same time.
  Duration measure_wait_time(const YieldTimes& yield_times);

 private:
  Duration read_run_queue_time() const;

  FileDescriptor statistics_file_;
  // As of the last measurement.
  Duration run_queue_time_{};
  YieldTimes yield_times_;
  Duration wait_time_{};
};

}  // namespace flowring
