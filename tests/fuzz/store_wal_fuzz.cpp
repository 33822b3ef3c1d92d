#include "store/etcd_wal.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flowring::parse_wal_segment({reinterpret_cast<const char*>(data), size});
  return 0;
}
