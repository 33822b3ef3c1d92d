#include "base/heap_reserve.h"

#include <gtest/gtest.h>

#include <thread>

#include "unit/base/thread_start_failure.h"

namespace flowring::test {
namespace {

TEST(HeapReserveTest, process_that_cannot_start_a_thread_continues_without_the_reserve) {
  const ThreadStartFailure failure;
  EXPECT_THROW(std::jthread([] {}), std::system_error);
  EXPECT_NO_THROW(prefault_heap(kMaxHeapReserveSize));
}

}  // namespace
}  // namespace flowring::test
