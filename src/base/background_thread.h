#pragma once

namespace flowring {

/// Lowers the priority of the calling thread, and lets it run on the CPUs that the process had when
/// it started, of which the kernel prefers idle ones. A new thread inherits the polling thread's
/// single CPU, where it would delay packets.
void move_thread_to_background(int nice_increment = 3);

/// Makes move_thread_to_background() use the calling thread's CPUs instead. Call it before starting
/// any thread.
void record_background_cpus();

}  // namespace flowring
