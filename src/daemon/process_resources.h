#pragma once

#include <pthread.h>

#include <cstdint>
#include <vector>

namespace flowring {

/// Raises the soft limit to the hard limit, since each shared memory link has descriptors.
void raise_open_file_limit();

/// Returns the CPUs that the calling thread may use.
std::vector<int> get_thread_cpus();
/// Restricts `thread` to `cpus`. Throws std::system_error if none is available.
void set_thread_cpus(const std::vector<int>& cpus, pthread_t thread = ::pthread_self());

/// Makes the calling thread, and the threads that it creates, preempt busy cards when they wake.
/// Needs no privilege, and does as much as the kernel and the user's limits allow.
void request_low_scheduling_latency();

/// Applies to the calling thread and those that it starts. Linux ignores it before version 6.12.
void set_time_slice(std::uint64_t duration_ns);

double read_process_cpu_seconds();
std::uint64_t read_resident_bytes();

}  // namespace flowring
