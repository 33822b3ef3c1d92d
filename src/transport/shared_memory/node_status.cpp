#include "transport/shared_memory/node_status.h"

#include <linux/futex.h>
#include <sys/eventfd.h>

#include <csignal>

#include "base/check.h"

namespace flowring {

bool NodeStatus::has_exited() const {
  // The futex word holds the owner's thread id. pthread_mutex_trylock() would write to it.
  return has_liveness_lock &&
         (__atomic_load_n(&liveness_mutex.__data.__lock, __ATOMIC_ACQUIRE) & FUTEX_TID_MASK) == 0;
}

bool NodeStatus::wake_if_sleeping(const FileDescriptor& wakeup_event) {
  std::uint64_t observed_sleep_id = sleep_id.load();
  if (observed_sleep_id == 0) {
    return false;
  }
  // Signal first: a caller that is paused or killed here must not suppress the others' signals.
  ::eventfd_write(wakeup_event.get(), 1);
  sleep_id.compare_exchange_strong(observed_sleep_id, 0);
  return true;
}

LivenessLock::LivenessLock(NodeStatus& status) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  FLOWRING_CHECK(pthread_mutex_init(&status.liveness_mutex, &attributes) == 0);
  pthread_mutexattr_destroy(&attributes);

  thread_ = std::thread([this, &status] {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    FLOWRING_CHECK(pthread_mutex_lock(&status.liveness_mutex) == 0);
    lock_acquired_.count_down();
    release_requested_.wait();
    pthread_mutex_unlock(&status.liveness_mutex);
  });
  lock_acquired_.wait();
  status.has_liveness_lock = true;
}

LivenessLock::~LivenessLock() {
  release_requested_.count_down();
  thread_.join();
}

}  // namespace flowring
