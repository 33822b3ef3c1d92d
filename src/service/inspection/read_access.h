#pragma once

#include "service/datapath/request_executor.h"

namespace flowring {

/// A scan asserts that no other record exists, so it needs what a miss needs (rules 2, 3 and 6).
inline bool acquire_read_access(RequestExecutor& executor, const Partition& partition,
                                TimePoint now) {
  return executor.acquire_authority(partition, now) && partition.is_complete();
}

}  // namespace flowring
