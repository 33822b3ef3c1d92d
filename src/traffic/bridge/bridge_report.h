#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

namespace flowring::bridge {

struct DeviceReport {
  std::string name;
  /// "up", "down", or "disabled" by link-state propagation.
  std::string link;
  /// The frames received on this device, by element of kOutcomeNames.
  std::map<std::string, std::uint64_t> frame_counts;
};

/// An element of `bridges` in `flowring status --json`.
struct BridgeReport {
  std::string name;
  std::string host;
  std::int64_t pid = 0;
  /// "socket" or "dpdk".
  std::string backend;
  /// "forwarding", "link_down" or "disconnected". A controller can replace it with "missing".
  std::string state;
  /// Empty in the state "forwarding".
  std::string failure_reason;
  std::uint64_t thread_count = 0;
  double uptime_seconds = 0;
  /// The time of all threads in cycles that had work.
  double busy_seconds = 0;
  std::uint64_t pending_frame_count = 0;
  std::array<DeviceReport, 2> devices;
};

}  // namespace flowring::bridge
