#include "traffic/bridge/dpdk/port_pair.h"

#include <linux/bpf.h>
#include <rte_eal.h>
#include <rte_errno.h>
#include <rte_ethdev.h>
#include <rte_mbuf.h>
#include <sched.h>

#include <stdexcept>

#include <fmt/format.h>

#include "transport/file_descriptor.h"

namespace flowring::bridge::dpdk {
namespace {

/// The Ethernet header, two VLAN tags and the CRC.
constexpr std::uint32_t kFrameOverhead = RTE_ETHER_HDR_LEN + 2 * RTE_VLAN_HLEN + RTE_ETHER_CRC_LEN;
/// An upper bound on the rte_mbuf, its padding and its entries in the pool.
constexpr std::size_t kBufferOverhead = 384;
/// For DPDK's own structures.
constexpr std::size_t kBaseMemoryMib = 64;

struct PoolSize {
  std::uint16_t data_room;
  std::size_t buffer_count;
};

PoolSize compute_pool_size(const BridgeOptions& options, std::size_t queue_count,
                           bool uses_af_xdp) {
  const std::uint32_t frame_size = options.dpdk.mtu + kFrameOverhead;
  // Many devices round the size of a buffer down to a multiple of 1 KiB. AF_XDP does not, but
  // reserves headroom of its own, and allows at most a page.
  const auto data_room = static_cast<std::uint16_t>(
      RTE_PKTMBUF_HEADROOM +
      std::max<std::uint32_t>((frame_size + 1023) / 1024 * 1024,
                              uses_af_xdp ? frame_size + XDP_PACKET_HEADROOM : 0));
  const std::size_t queues_per_thread =
      (queue_count + options.thread_count - 1) / options.thread_count;
  return {data_room, options.buffer_bytes / (sizeof(rte_mbuf) + data_room) +
                         2 * queues_per_thread * Port::kBufferCountPerQueue +
                         std::size_t{2} * RTE_MEMPOOL_CACHE_MAX_SIZE};
}

rte_mempool* create_pool(std::size_t thread_index, PoolSize size, bool has_pci_device) {
  // The AF_XDP driver assumes that there are no gaps between buffers, so they must cross pages.
  rte_mempool* pool =
      rte_mempool_create_empty(fmt::format("frames{}", thread_index).c_str(), size.buffer_count,
                               sizeof(rte_mbuf) + size.data_room, RTE_MEMPOOL_CACHE_MAX_SIZE,
                               sizeof(rte_pktmbuf_pool_private), rte_eth_dev_socket_id(0),
                               has_pci_device ? 0 : RTE_MEMPOOL_F_NO_IOVA_CONTIG);
  // A stack reuses the buffers that are in the CPU's cache; a ring would cycle through them all.
  if (pool == nullptr || rte_mempool_set_ops_byname(pool, "stack", nullptr) != 0) {
    throw std::runtime_error("cannot create a buffer pool, which needs librte-mempool-stack");
  }
  rte_pktmbuf_pool_init(pool, nullptr);
  check_result(
      rte_mempool_populate_default(pool),
      fmt::format("cannot allocate {} buffers for each thread; reserve more huge pages, or "
                  "lower --buffer-size",
                  size.buffer_count));
  rte_mempool_obj_iter(pool, rte_pktmbuf_init, nullptr);
  return pool;
}

void check_ports(Port& first, Port& second) {
  const auto& first_device = first.get_kernel_device();
  const auto& second_device = second.get_kernel_device();
  if (first_device && second_device) {
    check_device_pair(*first_device, *second_device);
  } else if (first.get_link().get_name() == second.get_link().get_name()) {
    throw std::invalid_argument(
        fmt::format("device '{}' is given twice", first.get_link().get_name()));
  } else if ((first_device || second_device) && (first.is_pci_device() || second.is_pci_device())) {
    throw std::invalid_argument("a PCI device and a kernel device cannot share their buffers");
  }
}

void initialize_eal(std::vector<std::string> arguments) {
  // rte_eal_init() pins this thread to its only lcore, and new threads would inherit that.
  cpu_set_t cpu_set{};
  check_system_call(::sched_getaffinity(0, sizeof cpu_set, &cpu_set), "sched_getaffinity");
  arguments.insert(arguments.begin(), {"flowring", fmt::format("--lcores=0@{}", ::sched_getcpu()),
                                       "--no-telemetry", "--log-level=warning"});
  std::vector<char*> pointers(arguments.size() + 1);
  std::transform(arguments.begin(), arguments.end(), pointers.begin(),
                 [](std::string& argument) { return argument.data(); });
  rte_openlog_stream(stderr);
  if (rte_eal_init(static_cast<int>(arguments.size()), pointers.data()) < 0) {
    throw std::runtime_error(fmt::format("DPDK does not start with the arguments {}",
                                         fmt::join(std::span(arguments).subspan(1), " ")));
  }
  check_system_call(::sched_setaffinity(0, sizeof cpu_set, &cpu_set), "sched_setaffinity");
}

}  // namespace

PortPair::PortPair(const BridgeOptions& options)
    : ports_{Port(options.device_names[0]), Port(options.device_names[1])} {
  auto& [first, second] = ports_;
  check_ports(first, second);
  const bool has_pci_device = first.is_pci_device() || second.is_pci_device();
  const std::size_t queue_count = options.dpdk.queue_count.value_or(options.thread_count);
  if (queue_count < options.thread_count) {
    throw std::invalid_argument(fmt::format("--queues={} must be at least --threads={}",
                                            queue_count, options.thread_count));
  }
  const PoolSize pool_size =
      compute_pool_size(options, queue_count, first.uses_af_xdp() || second.uses_af_xdp());

  std::vector arguments = {first.make_eal_argument(queue_count),
                           second.make_eal_argument(queue_count)};
  if (has_pci_device) {
    arguments.emplace_back("--in-memory");
  } else {
    // No device accesses the memory, so it needs no huge pages.
    const std::size_t memory_mib = kBaseMemoryMib + (options.thread_count * pool_size.buffer_count *
                                                         (pool_size.data_room + kBufferOverhead) >>
                                                     20U);
    arguments.insert(arguments.end(),
                     {"--no-pci", "--no-huge", "--no-shconf", "-m", std::to_string(memory_mib)});
  }
  arguments.insert(arguments.end(), options.dpdk.eal_arguments.begin(),
                   options.dpdk.eal_arguments.end());
  initialize_eal(std::move(arguments));

  for (std::size_t index = 0; index < queue_count; ++index) {
    pools_.push_back(index < options.thread_count ? create_pool(index, pool_size, has_pci_device)
                                                  : pools_[index % options.thread_count]);
  }
  for (Port& port : ports_) {
    port.start_queues(pools_, options.dpdk.mtu);
  }
}

void register_thread() {
  check_result(rte_thread_register() == 0 ? 0 : -rte_errno, "rte_thread_register");
}

}  // namespace flowring::bridge::dpdk
