#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <span>
#include <thread>

#include <boost/interprocess/sync/interprocess_semaphore.hpp>

namespace flowring {

inline constexpr std::size_t kHugePageSize = std::size_t{2} << 20U;

/// Makes a growing prefix of a mapping resident on background threads, without changing its
/// contents. One thread calls the methods, which never block.
class PagePrefaulter {
 public:
  /// `bytes` must outlive the prefaulter. Without `has_threads` it makes no progress.
  PagePrefaulter(std::span<std::byte> bytes, bool has_threads);
  ~PagePrefaulter();

  /// One thread works up to `size`, and a second one up to `urgent_size`, which is not larger. Each
  /// takes CPU time from some polling thread.
  void set_target_size(std::size_t size, std::size_t urgent_size);
  std::size_t get_resident_size() const { return resident_page_count_ * kHugePageSize; }
  bool has_reached_target() const { return resident_page_count_ == workers_[0].page_count; }

 private:
  struct Worker {
    /// Its target.
    std::atomic<std::size_t> page_count = 0;
    boost::interprocess::interprocess_semaphore requests{0};
    std::jthread thread;
  };

  void raise_target(Worker& worker, std::size_t size);
  void fault_pages(Worker& worker);

  std::span<std::byte> bytes_;
  std::atomic<std::size_t> next_page_index_ = 0;
  std::atomic<std::size_t> resident_page_count_ = 0;
  std::atomic<bool> is_stopped_ = false;
  std::array<Worker, 2> workers_;
};

}  // namespace flowring
