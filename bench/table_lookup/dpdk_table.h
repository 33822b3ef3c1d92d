#pragma once

#include <rte_config.h>
#include <rte_eal.h>
#include <rte_hash.h>
#include <rte_hash_crc.h>
#include <rte_malloc.h>
#include <sched.h>

#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/prefetch.h"
#include "conntrack/tracker.h"
#include "table/arena.h"
#include "table/page_prefaulter.h"

namespace flowring {

inline constexpr std::size_t kTracePrefetchDistance = 512;

template <typename Address>
struct DpdkRequest {
  FlowKey<Address> key;
  std::uint32_t sequence;
  FlowHash hash;

  bool is_reversed() const { return (key.flags & FlowKey<Address>::kReversedFlag) != 0; }
};

/// Both tables find their requests in the cache, as a card does after receiving them.
template <typename Address>
void prefetch_trace(const DpdkRequest<Address>& current_request) {
  prefetch_line(&current_request + kTracePrefetchDistance);
}

/// Starts DPDK without devices, and returns the socket id of a heap in transparent huge pages.
inline int initialize_dpdk(Arena& arena, std::size_t heap_size) {
  // DPDK pins the calling thread to the first CPU of this list.
  const std::string cpu_option = "-l" + std::to_string(sched_getcpu());
  std::array arguments = {"table_lookup", "--no-pci",         "--no-telemetry", "--no-huge",
                          "--no-shconf",  cpu_option.c_str(), "--log-level=1"};
  FLOWRING_CHECK(rte_eal_init(arguments.size(), const_cast<char**>(arguments.data())) >= 0);
  // An arena aligns its blocks only to cache lines.
  std::size_t block_size = heap_size + kHugePageSize;
  void* memory = arena.allocate(block_size);
  std::memset(std::align(kHugePageSize, heap_size, memory, block_size), 0, heap_size);
  FLOWRING_CHECK(rte_malloc_heap_create("tables") == 0);
  FLOWRING_CHECK(
      rte_malloc_heap_memory_add("tables", memory, heap_size, nullptr, 0, kHugePageSize) == 0);
  return rte_malloc_heap_get_socket("tables");
}

/// DPDK's rte_hash in its fastest configuration: precomputed CRC32C hashes, bursts of 64, a key
/// slot of one cache line for IPv6, and record updates delayed by one burst behind a prefetch.
template <typename Address>
class DpdkTable {
 public:
  DpdkTable(Arena& arena, int socket_id, std::span<const DpdkRequest<Address>> keys,
            double capacity_factor)
      : records_(keys.size(), &arena) {
    const std::string name = std::to_string(capacity_factor);
    rte_hash_parameters parameters{};
    parameters.name = name.c_str();
    parameters.entries =
        static_cast<std::uint32_t>(capacity_factor * static_cast<double>(keys.size()));
    parameters.key_len =
        sizeof(Address) == 4 ? sizeof(FlowKey<Address>) : sizeof(DpdkRequest<Address>);
    parameters.socket_id = socket_id;
    table_ = rte_hash_create(&parameters);
    FLOWRING_CHECK(table_ != nullptr);
    rte_hash_set_cmp_func(table_, [](const void* left, const void* right, std::size_t) {
      return is_same_flow(*static_cast<const FlowKey<Address>*>(left),
                          *static_cast<const FlowKey<Address>*>(right))
                 ? 0
                 : 1;
    });
    for (std::size_t index = 0; index < keys.size(); ++index) {
      FLOWRING_CHECK(rte_hash_add_key_with_hash_data(table_, &keys[index],
                                                     compute_hash(keys[index].key),
                                                     &records_[index]) == 0);
    }
  }
  DpdkTable(const DpdkTable&) = delete;
  DpdkTable& operator=(const DpdkTable&) = delete;
  ~DpdkTable() { rte_hash_free(table_); }

  static void prepare_trace(std::span<DpdkRequest<Address>> trace) {
    for (DpdkRequest<Address>& request : trace) {
      request.hash = compute_hash(request.key);
    }
  }

  static FlowHash compute_hash(const FlowKey<Address>& key) {
    return rte_hash_crc(&key, sizeof key, 0);
  }

  /// Returns the number of records updated. The size of `trace` is a multiple of the burst size.
  std::size_t update_records(std::span<const DpdkRequest<Address>> trace, std::uint32_t now_ms) {
    std::array<const void*, kBurstSize> keys;
    std::array<hash_sig_t, kBurstSize> hashes;
    std::array<std::array<void*, kBurstSize>, 2> found{};
    std::size_t hit_count = 0;
    for (std::size_t start = 0; start <= trace.size(); start += kBurstSize) {
      const std::size_t parity = start / kBurstSize % 2;
      if (start < trace.size()) {
        for (std::size_t index = 0; index < kBurstSize; ++index) {
          keys[index] = &trace[start + index];
          hashes[index] = trace[start + index].hash;
        }
        std::uint64_t hit_mask = 0;
        hit_count += rte_hash_lookup_with_hash_bulk_data(
            table_, keys.data(), hashes.data(), kBurstSize, &hit_mask, found[parity].data());
        for (const void* record : found[parity]) {
          prefetch_line(record);
        }
      }
      for (std::size_t index = 0; start != 0 && index < kBurstSize; ++index) {
        const DpdkRequest<Address>& request = trace[start - kBurstSize + index];
        prefetch_trace(request);
        update_steady_record(*static_cast<RecordValue*>(found[1 - parity][index]),
                             request.is_reversed(), request.sequence, now_ms);
      }
    }
    return hit_count;
  }

 private:
  static constexpr std::size_t kBurstSize = RTE_HASH_LOOKUP_BULK_MAX;

  std::pmr::vector<RecordValue> records_;
  rte_hash* table_;
};

}  // namespace flowring
