#include "table/page_prefaulter.h"

#include <algorithm>

#include "base/background_thread.h"

namespace flowring {

PagePrefaulter::PagePrefaulter(std::span<std::byte> bytes, bool has_threads) : bytes_(bytes) {
  for (Worker& worker : std::span(workers_).first(has_threads ? workers_.size() : 0)) {
    worker.thread = std::jthread([this, &worker] { fault_pages(worker); });
  }
}

PagePrefaulter::~PagePrefaulter() {
  is_stopped_ = true;
  for (Worker& worker : workers_) {
    worker.requests.post();
  }
}

void PagePrefaulter::set_target_size(std::size_t size, std::size_t urgent_size) {
  raise_target(workers_[0], size);
  raise_target(workers_[1], urgent_size);
}

void PagePrefaulter::raise_target(Worker& worker, std::size_t size) {
  if (const std::size_t page_count = std::min(size, bytes_.size()) / kHugePageSize;
      page_count > std::max<std::size_t>(worker.page_count, next_page_index_)) {
    worker.page_count = page_count;
    worker.requests.post();
  }
}

// MADV_POPULATE_WRITE would hold the address space's lock for the whole fault, and so block any
// malloc() of the polling thread that needs a new mapping.
void PagePrefaulter::fault_pages(Worker& worker) {
  constexpr std::size_t kSmallPageSize = 4096;
  move_thread_to_background();
  while (!is_stopped_) {
    std::size_t page_index = next_page_index_;
    if (page_index >= worker.page_count) {
      worker.requests.wait();
    } else if (next_page_index_.compare_exchange_strong(page_index, page_index + 1)) {
      const std::span page = bytes_.subspan(page_index * kHugePageSize, kHugePageSize);
      for (std::size_t offset = 0; offset < page.size(); offset += kSmallPageSize) {
        // An atomic write of the same value. Compilers may reduce fetch_or(0) to a load.
        asm volatile("lock orb $0, %0" : "+m"(page[offset]));
      }
      ++resident_page_count_;
      std::this_thread::yield();
    }
  }
}

}  // namespace flowring
