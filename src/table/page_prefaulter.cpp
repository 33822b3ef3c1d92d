#include "table/page_prefaulter.h"

#include <algorithm>

#include "base/background_thread.h"

namespace flowring {

PagePrefaulter::PagePrefaulter(std::span<std::byte> bytes) : bytes_(bytes) {
  for (std::jthread& thread : threads_) {
    thread = std::jthread([this] { fault_pages(); });
  }
}

PagePrefaulter::~PagePrefaulter() {
  is_stopped_ = true;
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    requests_.post();
  }
}

void PagePrefaulter::set_target_size(std::size_t size) {
  for (; requested_page_count_ < std::min(size, bytes_.size()) / kHugePageSize;
       ++requested_page_count_) {
    requests_.post();
  }
}

// MADV_POPULATE_WRITE would hold the address space's lock for the whole fault, and so block any
// malloc() of the polling thread that needs a new mapping.
void PagePrefaulter::fault_pages() {
  constexpr std::size_t kSmallPageSize = 4096;
  move_thread_to_background();
  for (requests_.wait(); !is_stopped_; requests_.wait()) {
    const std::span page = bytes_.subspan(next_page_index_++ * kHugePageSize, kHugePageSize);
    for (std::size_t offset = 0; offset < page.size(); offset += kSmallPageSize) {
      // An atomic write of the same value. Compilers may reduce fetch_or(0) to a load.
      asm volatile("lock orb $0, %0" : "+m"(page[offset]));
    }
    ++resident_page_count_;
    std::this_thread::yield();
  }
}

}  // namespace flowring
