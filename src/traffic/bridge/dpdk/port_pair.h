#pragma once

#include "traffic/bridge/bridge_options.h"
#include "traffic/bridge/dpdk/port.h"

namespace flowring::bridge::dpdk {

/// Initializes DPDK, which a process can do once, with only the two devices of `options`, and
/// starts them. Queue i of both ports belongs to thread i modulo the thread count, and each thread
/// has its own buffer pool. The constructor throws std::exception.
class PortPair {
 public:
  explicit PortPair(const BridgeOptions& options);

  Port& get_port(std::size_t device_index) { return ports_[device_index]; }
  /// By queue index.
  std::span<rte_mempool* const> get_pools() const { return pools_; }

 private:
  std::array<Port, 2> ports_;
  std::vector<rte_mempool*> pools_;
};

/// Gives the calling thread its own cache in each pool.
void register_thread();

}  // namespace flowring::bridge::dpdk
