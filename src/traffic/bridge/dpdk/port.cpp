#include "traffic/bridge/dpdk/port.h"

#include <net/if.h>
#include <rte_ethdev.h>
#include <rte_pci.h>

#include <sstream>
#include <system_error>
#include <utility>

#include <fmt/core.h>

#include "traffic/bridge/dpdk/hashed_fields.h"

namespace flowring::bridge::dpdk {
namespace {

constexpr std::uint16_t kDescriptorCount = Port::kBufferCountPerQueue / 2;

/// A fragment has no ports, so a hash of those would separate it from its connection's packets.
bool can_hash_only_addresses(const rte_eth_dev_info& info) {
  constexpr std::uint64_t kAddressFields = RTE_ETH_RSS_IPV4 | RTE_ETH_RSS_IPV6;
  return (info.flow_type_rss_offloads & kAddressFields) == kAddressFields ||
         !make_hash_rules(info.driver_name).empty();
}

bool install_hash_rule(std::uint16_t port_id, const HashRule& rule) {
  rte_flow_attr attributes{};
  attributes.ingress = 1;
  rte_flow_action_rss hash{};
  hash.types = rule.hashed_fields;
  const std::array<rte_flow_action, 2> actions = {
      {{RTE_FLOW_ACTION_TYPE_RSS, &hash}, {RTE_FLOW_ACTION_TYPE_END, nullptr}}};
  rte_flow_error error{};
  return rte_flow_create(port_id, &attributes, rule.pattern.data(), actions.data(), &error) !=
         nullptr;
}

std::runtime_error make_port_hash_error(std::string_view name, std::string_view remedy) {
  return std::runtime_error(fmt::format(
      "device '{}' cannot select its receive queue by the IP addresses alone, so several queues "
      "would reorder connections that have fragments: {}",
      name, remedy));
}

rte_eth_conf make_config(const rte_eth_dev_info& info, bool is_pci_device, std::size_t queue_count,
                         std::uint32_t mtu) {
  rte_eth_conf config{};
  config.rxmode.mtu = mtu;
  // With this offload, virtio delivers frames whose checksum has yet to be computed.
  if (is_pci_device && std::string_view(info.driver_name) != "net_virtio") {
    config.rxmode.offloads = info.rx_offload_capa & RTE_ETH_RX_OFFLOAD_CHECKSUM;
  }
  const std::uint64_t hashed_fields = select_hashed_fields(info.flow_type_rss_offloads);
  if (queue_count > 1 && hashed_fields != 0) {
    config.rxmode.mq_mode = RTE_ETH_MQ_RX_RSS;
    config.rx_adv_conf.rss_conf.rss_hf = hashed_fields;
  }
  return config;
}

/// Throws as NetworkDevice(), for each kernel device that `driver_arguments` name as an input.
std::vector<NetworkDevice> open_source_devices(const std::string& driver_arguments) {
  std::vector<NetworkDevice> devices;
  std::istringstream input(driver_arguments);
  for (std::string argument; std::getline(input, argument, ',');) {
    for (const std::string_view key : {"iface=", "rx_iface=", "rx_iface_in="}) {
      if (argument.starts_with(key)) {
        devices.emplace_back(argument.substr(key.size()));
      }
    }
  }
  return devices;
}

}  // namespace

void check_result(int result, std::string_view operation) {
  if (result < 0) {
    throw std::system_error(-result, std::generic_category(), std::string(operation));
  }
}

Port::Port(const std::string& specification)
    : name_(specification.substr(0, specification.find(','))),
      driver_arguments_(specification.substr(name_.size())) {
  if (rte_pci_addr address{}; rte_pci_addr_parse(name_.c_str(), &address) == 0) {
    std::array<char, PCI_PRI_STR_SIZE> name{};
    rte_pci_device_name(&address, name.data(), name.size());
    name_ = name.data();
    is_pci_device_ = true;
  } else if (!name_.starts_with("net_") || ::if_nametoindex(specification.c_str()) != 0) {
    driver_arguments_.clear();  // A kernel device's name may have a comma.
    name_ = fmt::format("net_af_xdp{}", kernel_device_.emplace(specification).get_index());
  } else if (uses_af_xdp() || name_.starts_with("net_pcap")) {
    source_devices_ = open_source_devices(driver_arguments_);
  }
  // In zero-copy mode, the kernel discards each buffer that crosses into a page without a
  // contiguous DMA address, until the queue has none left. See
  // journal/decisions/bridge-platform-limits.md.
  if (uses_af_xdp()) {
    driver_arguments_ += ",force_copy=1";
  }
}

Port::~Port() {
  if (is_open_) {
    rte_eth_dev_stop(id_);
    rte_eth_dev_close(id_);
  }
}

DeviceLink& Port::get_link() {
  return kernel_device_ ? *kernel_device_ : static_cast<DeviceLink&>(*this);
}

std::string Port::make_eal_argument(std::size_t queue_count) const {
  if (!kernel_device_) {
    return fmt::format("--{}={}{}", is_pci_device_ ? "allow" : "vdev", name_, driver_arguments_);
  }
  const std::size_t count = kernel_device_->read_channel_count();
  if (count > 1 && !kernel_device_->hash_only_addresses()) {
    throw make_port_hash_error(
        kernel_device_->get_name(),
        fmt::format("run 'ethtool -L {} combined 1' and use one thread, or omit --dpdk",
                    kernel_device_->get_name()));
  }
  // The frames of any other channel would go to the kernel.
  if (count != queue_count) {
    throw std::runtime_error(fmt::format(
        "device '{0}' has {1} receive channels: use --queues={1}, or run 'ethtool -L {0} combined "
        "{2}'",
        kernel_device_->get_name(), count, queue_count));
  }
  return fmt::format("--vdev={},iface={},queue_count={}{}", name_, kernel_device_->get_name(),
                     queue_count, driver_arguments_);
}

void Port::start_queues(std::span<rte_mempool* const> pools, std::uint32_t mtu) {
  const std::string& name = get_link().get_name();
  is_open_ = rte_eth_dev_get_port_by_name(name_.c_str(), &id_) == 0;
  if (!is_open_) {
    throw std::runtime_error(fmt::format(
        "DPDK cannot open device '{}': check its arguments, that its driver (librte-net-*) is "
        "installed, and that a PCI device other than a ConnectX is bound to vfio-pci",
        name));
  }
  if (kernel_device_) {
    if (std::cmp_greater(kernel_device_->get_mtu(), mtu)) {
      throw std::runtime_error(fmt::format("the MTU of device '{}' is {}, which exceeds --mtu={}",
                                           name, kernel_device_->get_mtu(), mtu));
    }
    // XDP cannot see a tag that the device has removed.
    kernel_device_->disable_features(
        {"rx-vlan-hw-parse", "rx-vlan-stag-hw-parse"},
        fmt::format("cannot turn off VLAN stripping of device '{}'", name));
  }
  const auto queue_count = static_cast<std::uint16_t>(pools.size());
  const std::string operation =
      kernel_device_
          ? fmt::format("cannot start AF_XDP, which requires CAP_SYS_ADMIN, on device '{}'", name)
          : fmt::format("cannot start device '{}' with --queues={} --mtu={}", name, queue_count,
                        mtu);
  rte_eth_dev_info info{};
  check_result(rte_eth_dev_info_get(id_, &info), operation);
  if (queue_count > 1 && is_pci_device_ && !can_hash_only_addresses(info)) {
    throw make_port_hash_error(name, "use --threads=1 --queues=1");
  }
  const rte_eth_conf config = make_config(info, is_pci_device_, queue_count, mtu);
  check_result(rte_eth_dev_configure(id_, queue_count, queue_count, &config), operation);
  std::uint16_t receive_count = kDescriptorCount;
  std::uint16_t transmit_count = kDescriptorCount;
  check_result(rte_eth_dev_adjust_nb_rx_tx_desc(id_, &receive_count, &transmit_count), operation);
  const auto node = static_cast<unsigned>(rte_eth_dev_socket_id(id_));
  for (std::uint16_t index = 0; index < queue_count; ++index) {
    check_result(rte_eth_rx_queue_setup(id_, index, receive_count, node, nullptr, pools[index]),
                 operation);
    check_result(rte_eth_tx_queue_setup(id_, index, transmit_count, node, nullptr), operation);
  }
  check_result(rte_eth_dev_start(id_), operation);
  for (const HashRule& rule : make_hash_rules(info.driver_name)) {
    if (queue_count > 1 && !install_hash_rule(id_, rule)) {
      throw make_port_hash_error(name, "use --threads=1 --queues=1");
    }
  }
  // A device without this operation has no address filter.
  if (const int result = rte_eth_promiscuous_enable(id_); result != -ENOTSUP) {
    check_result(result, fmt::format("cannot put device '{}' in promiscuous mode", name));
  }
}

bool Port::has_carrier() const {
  if (rte_eth_dev_is_removed(id_) != 0) {
    throw std::runtime_error(fmt::format("device '{}' no longer exists", name_));
  }
  rte_eth_link link{};
  return rte_eth_link_get_nowait(id_, &link) == 0 && link.link_status == RTE_ETH_LINK_UP;
}

std::string Port::find_bypass() const {
  for (const NetworkDevice& device : source_devices_) {
    if (std::string bypass = device.find_bypass(); !bypass.empty()) {
      return bypass;
    }
  }
  return "";
}

void Port::set_enabled(bool is_enabled) {
  check_result(is_enabled ? rte_eth_dev_set_link_up(id_) : rte_eth_dev_set_link_down(id_),
               fmt::format("cannot set device '{}' {}", name_, is_enabled ? "up" : "down"));
}

}  // namespace flowring::bridge::dpdk
