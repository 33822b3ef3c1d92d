#include "traffic/bridge/link_monitor.h"

#include <cstdio>
#include <stdexcept>

namespace flowring::bridge {

LinkMonitor::LinkMonitor(std::array<DeviceLink*, 2> links, bool propagates_state)
    : devices_{{{links[0], !propagates_state}, {links[1], !propagates_state}}},
      propagates_state_(propagates_state) {}

LinkMonitor::~LinkMonitor() {
  if (!propagates_state_) {
    return;
  }
  for (const Device& device : devices_) {
    try {
      device.link->set_enabled(false);
    } catch (const std::runtime_error& error) {
      std::fprintf(stderr, "warning: %s\n", error.what());
    }
  }
}

void LinkMonitor::update_links(bool is_cluster_reachable, TimePoint now) {
  for (Device& device : devices_) {
    device.has_carrier = device.link->has_carrier();
    if (device.has_carrier) {
      device.negotiation_deadline = now;
    }
  }
  for (std::size_t index = 0; propagates_state_ && index < devices_.size(); ++index) {
    Device& device = devices_[index];
    const Device& other = devices_[1 - index];
    // A disabled link never counts as failed, so two links cannot keep each other disabled.
    const bool has_other_failed =
        other.is_enabled && !other.has_carrier && now >= other.negotiation_deadline;
    const bool should_enable = is_cluster_reachable && !has_other_failed;
    if (should_enable != device.is_enabled) {
      device.link->set_enabled(should_enable);
      device.is_enabled = should_enable;
      device.negotiation_deadline = now + kNegotiationTimeout;
    }
  }
}

std::string_view LinkMonitor::get_state(std::size_t device_index) const {
  const Device& device = devices_[device_index];
  if (!device.is_enabled) {
    return "disabled";
  }
  return device.has_carrier ? "up" : "down";
}

}  // namespace flowring::bridge
