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
  /// `bytes` must outlive the prefaulter.
  explicit PagePrefaulter(std::span<std::byte> bytes);
  ~PagePrefaulter();

  void set_target_size(std::size_t size);
  std::size_t get_resident_size() const { return resident_page_count_ * kHugePageSize; }
  bool has_reached_target() const { return resident_page_count_ == requested_page_count_; }

 private:
  void fault_pages();

  std::span<std::byte> bytes_;
  std::size_t requested_page_count_ = 0;
  std::atomic<std::size_t> next_page_index_ = 0;
  std::atomic<std::size_t> resident_page_count_ = 0;
  std::atomic<bool> is_stopped_ = false;
  boost::interprocess::interprocess_semaphore requests_{0};
  std::array<std::jthread, 2> threads_;
};

}  // namespace flowring
