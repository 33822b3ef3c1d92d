#include "daemon/process_resources.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <ctime>
#include <fstream>

#include "transport/file_descriptor.h"

namespace flowring {
namespace {

/// The first version of `struct sched_attr` in sched_setattr(2), which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

constexpr int kControllerNiceValue = -10;
constexpr std::uint64_t kControllerTimeSliceNs = 300'000;

}  // namespace

void raise_open_file_limit() {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

std::vector<int> get_thread_cpus() {
  cpu_set_t cpu_set{};
  check_system_call(::sched_getaffinity(0, sizeof cpu_set, &cpu_set), "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) cpus.push_back(cpu);
  }
  return cpus;
}

void set_thread_cpus(const std::vector<int>& cpus, pthread_t thread) {
  cpu_set_t cpu_set{};
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  if (const int error = ::pthread_setaffinity_np(thread, sizeof cpu_set, &cpu_set); error != 0) {
    throw std::system_error(error, std::generic_category(),
                            fmt::format("cannot run on cpus=[{}]", fmt::join(cpus, ",")));
  }
}

void request_low_scheduling_latency() {
  // This fails without CAP_SYS_NICE or RLIMIT_NICE.
  ::setpriority(PRIO_PROCESS, 0, kControllerNiceValue);
  // A waking thread with a shorter time slice can preempt the running one.
  set_time_slice(kControllerTimeSliceNs);
}

void set_time_slice(std::uint64_t duration_ns) {
  const SchedulingAttributes attributes{.nice = ::getpriority(PRIO_PROCESS, 0),
                                        .runtime_ns = duration_ns};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

double read_process_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

std::uint64_t read_resident_bytes() {
  std::uint64_t mapped_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * static_cast<std::uint64_t>(::getpagesize());
}

}  // namespace flowring
