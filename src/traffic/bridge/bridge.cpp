#include "traffic/bridge/bridge.h"

#include <algorithm>
#include <deque>
#include <future>
#include <stdexcept>
#include <thread>

#include <fmt/core.h>

#include "traffic/bridge/forwarder.h"

namespace flowring::bridge {
namespace {

using DevicePair = std::array<NetworkDevice, 2>;

constexpr std::chrono::milliseconds kSupervisionInterval(50);

DevicePair find_devices(const BridgeOptions& options) {
  DevicePair devices = {find_network_device(options.device_names[0]),
                        find_network_device(options.device_names[1])};
  if (devices[0].index == devices[1].index) {
    throw std::invalid_argument(fmt::format("device '{}' is given twice", devices[0].name));
  }
  if (devices[0].mtu != devices[1].mtu) {
    fmt::print(stderr, "warning: the MTUs are {} and {}; frames beyond the smaller are discarded\n",
               devices[0].mtu, devices[1].mtu);
  }
  for (const NetworkDevice& device : devices) {
    if (device.has_ip_address) {
      fmt::print(stderr,
                 "warning: device '{}' has an IP address; the policy does not apply to packets "
                 "that this host receives or routes\n",
                 device.name);
    }
  }
  return devices;
}

/// Runs each forwarder on a thread. Forwarder i receives on device i % 2.
class ForwarderPool {
 public:
  ForwarderPool(const BridgeOptions& options, const DevicePair& devices) {
    std::array<std::optional<std::uint16_t>, 2> group_ids;
    for (std::size_t index = 0; index < 2 * options.thread_count; ++index) {
      const std::size_t side = index % 2;
      forwarders_.emplace_back(options, devices[side], devices[1 - side], index);
      if (options.thread_count > 1) {
        group_ids[side] = forwarders_.back().get_receiver().join_fanout_group(group_ids[side]);
      }
    }
  }
  ~ForwarderPool() { is_stopped_ = true; }

  void start_threads() {
    for (Forwarder& forwarder : forwarders_) {
      forwarder.get_receiver().start_receiving();
      threads_.push_back(std::async(std::launch::async, &Forwarder::forward_frames, &forwarder,
                                    std::cref(is_stopped_)));
    }
  }

  bool has_failed() const {
    return std::any_of(threads_.begin(), threads_.end(), [](const auto& thread) {
      return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
  }

  /// Rethrows the exception of a failed thread.
  std::array<FrameCounts, 2> stop_threads() {
    is_stopped_ = true;
    std::array<FrameCounts, 2> totals;
    for (std::size_t index = 0; index < threads_.size(); ++index) {
      const auto counts = threads_[index].get().counts;
      auto& total = totals[index % 2].counts;
      std::transform(counts.begin(), counts.end(), total.begin(), total.begin(), std::plus());
    }
    return totals;
  }

 private:
  std::deque<Forwarder> forwarders_;
  std::atomic<bool> is_stopped_ = false;
  /// Last, because destroying a future waits for its thread.
  std::vector<std::future<FrameCounts>> threads_;
};

}  // namespace

std::array<FrameCounts, 2> run_bridge(const BridgeOptions& options,
                                      const std::atomic<bool>& is_stopped) {
  check_classifier_options(options.classifier);
  const DevicePair devices = find_devices(options);
  ForwarderPool pool(options, devices);
  pool.start_threads();
  fmt::print(stderr, "bridging {} and {}\n", devices[0].name, devices[1].name);
  while (!is_stopped && !pool.has_failed()) {
    std::for_each(devices.begin(), devices.end(), check_device_exists);
    std::this_thread::sleep_for(kSupervisionInterval);
  }
  return pool.stop_threads();
}

}  // namespace flowring::bridge
