#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace flowring {

/// Passes functions from any thread to the polling thread.
class TaskQueue {
 public:
  using Task = std::function<void()>;

  void push_task(Task task) {
    const std::lock_guard lock(mutex_);
    if (!is_closed_) tasks_.push_back(std::move(task));
    task_pushed_.notify_one();
  }

  /// Returns once a task is queued, or after `timeout`.
  void wait_for_task(Duration timeout) {
    std::unique_lock lock(mutex_);
    task_pushed_.wait_for(lock, timeout, [this] { return !tasks_.empty(); });
  }

  std::vector<Task> take_tasks() {
    const std::lock_guard lock(mutex_);
    return std::exchange(tasks_, {});
  }

  /// Destroys the queued tasks, and every later one, without running them.
  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    tasks_.clear();
  }

 private:
  std::mutex mutex_;
  std::condition_variable task_pushed_;
  std::vector<Task> tasks_;
  bool is_closed_ = false;
};

}  // namespace flowring
