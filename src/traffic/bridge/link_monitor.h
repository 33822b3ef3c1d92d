#pragma once

#include <array>
#include <string_view>

#include "traffic/bridge/backend.h"

namespace flowring::bridge {

/// Follows the links of both devices. With `propagates_state`, it enables a link only while its
/// frames could be forwarded, so that the adjacent routers choose another path. Not thread-safe.
class LinkMonitor {
 public:
  /// A link that was just enabled has this long to negotiate before it counts as failed.
  static constexpr std::chrono::seconds kNegotiationTimeout{10};

  /// `links` must outlive the monitor.
  LinkMonitor(std::array<DeviceLink*, 2> links, bool propagates_state);
  /// With `propagates_state`, disables both links.
  ~LinkMonitor();
  LinkMonitor(const LinkMonitor&) = delete;
  LinkMonitor& operator=(const LinkMonitor&) = delete;

  /// Throws as the methods of DeviceLink.
  void update_links(bool is_cluster_reachable, TimePoint now);

  /// Returns the value of DeviceReport::link.
  std::string_view get_state(std::size_t device_index) const;

 private:
  struct Device {
    DeviceLink* link;
    bool is_enabled;
    bool has_carrier = false;
    TimePoint negotiation_deadline{};
  };

  std::array<Device, 2> devices_;
  bool propagates_state_;
};

}  // namespace flowring::bridge
