#pragma once

#include <pthread.h>

#include <cstddef>

namespace flowring::test {

/// While it exists, every start of a thread fails with EAGAIN, as at a cgroup's `pids.max`.
class ThreadStartFailure {
 public:
  ThreadStartFailure() {
    ::pthread_getattr_default_np(&attributes_);
    ::pthread_attr_getstacksize(&attributes_, &stack_size_);
    set_default_stack_size(std::size_t{1} << 60U);
  }
  ~ThreadStartFailure() {
    set_default_stack_size(stack_size_);
    ::pthread_attr_destroy(&attributes_);
  }

 private:
  void set_default_stack_size(std::size_t size) {
    ::pthread_attr_setstacksize(&attributes_, size);
    ::pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  std::size_t stack_size_ = 0;
};

}  // namespace flowring::test
