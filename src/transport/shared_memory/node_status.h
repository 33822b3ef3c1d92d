#pragma once

#include <pthread.h>

#include <atomic>
#include <latch>
#include <thread>

#include "transport/file_descriptor.h"

namespace flowring {

/// The page that a node shares with all its peers on the host.
struct NodeStatus {
  /// Returns whether the node's LivenessLock was released, by its destructor or by the kernel.
  bool has_exited() const;

  /// Signals `wakeup_event`, the node's eventfd, if the node is sleeping and no other caller has
  /// done so. Returns whether it did. Async-signal-safe.
  bool wake_if_sleeping(const FileDescriptor& wakeup_event);

  alignas(128) pthread_mutex_t liveness_mutex;
  /// Unique for each sleep; 0 if the node is awake or has been signalled.
  alignas(128) std::atomic<std::uint64_t> sleep_id;
};

/// Holds NodeStatus::liveness_mutex, a robust mutex, for its own lifetime.
///
/// The kernel releases a killed process's robust mutexes before it frees the process's memory, and
/// closes its sockets only afterwards. A robust mutex belongs to a thread, so a dedicated sleeping
/// thread holds it: the thread that created the transport may exit earlier.
class LivenessLock {
 public:
  explicit LivenessLock(NodeStatus& status);
  ~LivenessLock();

 private:
  std::latch lock_acquired_{1};
  std::latch release_requested_{1};
  std::thread thread_;
};

}  // namespace flowring
