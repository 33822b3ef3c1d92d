#pragma once

#include <optional>
#include <vector>

#include "traffic/bridge/network_device.h"

struct rte_mempool;

namespace flowring::bridge::dpdk {

/// Throws std::system_error if `result` is a negated error number.
void check_result(int result, std::string_view operation);

/// One DPDK Ethernet port. Methods throw std::runtime_error. Not thread-safe.
class Port final : private DeviceLink {
 public:
  /// The most buffers that the device holds for one receive and one transmit queue.
  static constexpr std::size_t kBufferCountPerQueue = 8192;

  /// `specification` is a PCI address or a virtual device, each with optional driver arguments
  /// after a comma, or else a kernel device, which is opened through AF_XDP.
  explicit Port(const std::string& specification);
  ~Port() override;
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;

  bool is_pci_device() const { return is_pci_device_; }
  bool uses_af_xdp() const { return name_.starts_with("net_af_xdp"); }
  const std::optional<NetworkDevice>& get_kernel_device() const { return kernel_device_; }
  DeviceLink& get_link();

  /// Returns the argument with which rte_eal_init() probes this device.
  std::string make_eal_argument(std::size_t queue_count) const;

  /// Call after rte_eal_init(). Receive queue i takes its buffers from `pools`[i].
  void start_queues(std::span<rte_mempool* const> pools, std::uint32_t mtu);

  /// Valid after start_queues().
  std::uint16_t get_id() const { return id_; }

 private:
  const std::string& get_name() const override { return name_; }
  bool has_carrier() const override;
  std::string find_bypass() const override;
  void set_enabled(bool is_enabled) override;

  /// DPDK's name of the device.
  std::string name_;
  /// Empty, or starting with a comma.
  std::string driver_arguments_;
  bool is_pci_device_ = false;
  std::optional<NetworkDevice> kernel_device_;
  /// The kernel devices from which a virtual device receives.
  std::vector<NetworkDevice> source_devices_;
  bool is_open_ = false;
  std::uint16_t id_ = 0;
};

}  // namespace flowring::bridge::dpdk
