#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace flowring::bridge {

/// Returns whether frames with `outcome` are discarded although the policy may allow them.
constexpr bool is_loss_outcome(std::string_view outcome) {
  return outcome != "forwarded" && outcome != "dropped" && outcome != "rejected" &&
         outcome != "challenged" && outcome != "not_ip";
}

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
  /// "forwarding", "link_down", "disconnected" or "bypassed". A controller can replace it with
  /// "missing".
  std::string state;
  /// Empty in the state "forwarding".
  std::string failure_reason;
  std::uint64_t thread_count = 0;
  double uptime_seconds = 0;
  /// The time of all threads in cycles that had work.
  double busy_seconds = 0;
  std::uint64_t pending_frame_count = 0;
  std::array<DeviceReport, 2> devices;
  /// The lost frames of the last kRecentDuration, by outcome. Only a controller has them.
  std::map<std::string, std::uint64_t> recent_lost_counts = {};
};

}  // namespace flowring::bridge
